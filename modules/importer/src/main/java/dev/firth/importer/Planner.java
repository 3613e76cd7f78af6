package dev.firth.importer;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.client.BulkImport;
import dev.firth.client.Catalog;
import dev.firth.client.FirthClient;
import dev.firth.client.ImportPlan;
import dev.firth.client.ImportStatus;
import dev.firth.importer.input.InputFile;
import dev.firth.importer.input.Inputs;
import dev.firth.importer.input.ObjectStores;
import dev.firth.importer.input.Range;
import dev.firth.importer.schema.Partitioning;
import dev.firth.importer.schema.TypeText;
import dev.firth.importer.text.ReadOptions;
import dev.firth.rows.StreamLayout;
import dev.firth.runtime.Json;
import dev.firth.tables.ImportTables;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.jspecify.annotations.Nullable;

/**
 * Turns a job into an open import, or finds the one that an earlier run of the job made. A job
 * without an ID gets one from its table and places, so running the same command again resumes.
 */
public final class Planner {
  private static final int DIGEST_CHARS = 12;
  private static final int NAME_CHARS = 80;

  private final FirthClient client;
  private final Inputs inputs;
  private final Consumer<String> notes;

  public Planner(FirthClient client, ObjectStores stores, Consumer<String> notes) {
    this.client = client;
    this.inputs = new Inputs(stores);
    this.notes = notes;
  }

  public ImportStatus plan(Job job) throws IOException {
    TableName.parse(job.table());
    List<InputFile> files = inputs.find(job.places(), job.folders(), notes);
    if (job.id() != null) {
      Optional<ImportStatus> earlier = unlessMissing(client.bulkImport(job.id())::status);
      return earlier.isPresent() ? resume(earlier.get(), job, files) : open(job.id(), job, files);
    }
    // An aborted import is not resumed. The next number takes its place.
    for (int number = 1; ; number++) {
      String id = defaultId(job) + (number == 1 ? "" : "-" + number);
      Optional<ImportStatus> earlier = unlessMissing(client.bulkImport(id)::status);
      if (earlier.isEmpty()) {
        return open(id, job, files);
      } else if (!isVoid(earlier.get())) {
        return resume(earlier.get(), job, files);
      }
    }
  }

  /** Commits an import, whoever planned it. */
  public static ImportStatus commit(BulkImport bulk, boolean append) {
    if (append) {
      return bulk.commitAppending();
    }
    return JobOptions.isOfEarlierRelease(bulk.status())
        ? bulk.commitWithoutAppend()
        : bulk.commit();
  }

  /** Aborted, or committed into a table that has since been dropped. */
  private static boolean isVoid(ImportStatus status) {
    return status.state() == ImportStatus.State.ABORTED || !status.json().has("schema");
  }

  private ImportStatus open(String id, Job job, List<InputFile> files) throws IOException {
    int count = requireNonNullElse(job.parts(), Parts.suggested(files));
    if (count < 1 || count > Parts.MAX_PARTS) {
      throw new IllegalArgumentException("--parts must be from 1 to " + Parts.MAX_PARTS);
    }
    long bytes = files.stream().mapToLong(InputFile::size).sum();
    Optional<Schema> existing =
        unlessMissing(() -> SchemaParser.fromJson(client.catalog().schema(job.table())));
    Readers readers = new Readers(inputs, job.read(), _ -> {});
    Target target = target(job, existing, files, count, readers);
    ReadOptions read = target.inferred() ? job.read().forInferredColumns() : job.read();
    JobOptions options =
        new JobOptions(
            JobOptions.FORMAT,
            read,
            job.split(),
            settings(job),
            bytes,
            JobOptions.columnsToPin(read, existing),
            target.units(),
            existing.map(Schema::schemaId).orElse(null),
            readers.spellings().inexact());
    List<JsonNode> parts =
        Parts.split(files, count, job.split()).stream()
            .map(Json.MAPPER::<JsonNode>valueToTree)
            .toList();
    ImportPlan plan =
        target
            .plan()
            .withInputs(parts)
            .withOptions(Json.MAPPER.valueToTree(options))
            .withFingerprint(fingerprint(files));
    return client
        .bulkImport(id)
        .plan(job.expectedRows() == null ? plan : plan.withExpectedRows(job.expectedRows()));
  }

  private record Target(ImportPlan plan, Units units, boolean inferred) {}

  private Target target(
      Job job, Optional<Schema> existing, List<InputFile> files, int parts, Readers readers)
      throws IOException {
    SplitFrames.requireIndexInColumns(files, readers);
    if (existing.isPresent()) {
      if (job.schema() != null || !job.partitionBy().isEmpty() || !job.properties().isEmpty()) {
        throw new FirthException(
            ErrorCode.CONFLICT,
            "Table %s exists. Leave out the options that describe a new one"
                .formatted(job.table()));
      }
      if (!job.append()) {
        requireNoEarlierImport(job.table());
      }
      readers.tryOut(files, existing.get());
      ImportPlan into = ImportPlan.into(job.table(), parts);
      return new Target(
          job.append() ? into.withAppend() : into.withoutAppend(),
          Units.of(existing.get(), files, readers),
          wasInferred(job.table()));
    }
    Schema schema =
        job.schema() == null
            ? readers.infer(files)
            : SchemaParser.fromJson(Catalog.schemaOf(job.schema()));
    PartitionSpec spec = Partitioning.parse(schema, job.partitionBy());
    readers.tryOut(files, schema);
    Units units = Units.of(schema, files, readers);
    Map<String, String> properties = new TreeMap<>(job.properties());
    boolean inferred = job.schema() == null && readers.guessesTypes(files);
    if (inferred) {
      properties.putIfAbsent(ImportTables.INFERRED_PROPERTY, "true");
    }
    if (job.schema() == null) {
      notes.accept("Columns: " + TypeText.fields(schema.asStruct()));
    }
    return new Target(
        ImportPlan.creating(job.table(), parts, SchemaParser.toJson(units.notedIn(schema)))
            .withPartitionSpec(PartitionSpecParser.toJson(spec))
            .withProperties(properties),
        units,
        inferred);
  }

  private boolean wasInferred(String table) {
    return metadata(client, table)
        .path("properties")
        .path(ImportTables.INFERRED_PROPERTY)
        .asBoolean();
  }

  static JsonNode metadata(FirthClient client, String table) {
    return client
        .api()
        .get(Catalog.pathOf(TableName.parse(table)) + "?snapshots=refs")
        .path("metadata");
  }

  /**
   * A job that is run again under another ID or from another path would double its table. Tables
   * from before nodes named their imports are told by having versions, but no streams to make them.
   * This saves the work of an import that its commit would refuse.
   */
  private void requireNoEarlierImport(String table) {
    JsonNode metadata = metadata(client, table);
    JsonNode properties = metadata.path("properties");
    JsonNode creator = properties.path(ImportTables.CREATED_BY_PROPERTY);
    if (creator.isTextual()
        || (!properties.has(StreamLayout.KEY_PROPERTY) && !metadata.path("snapshots").isEmpty())) {
      throw new FirthException(
          ErrorCode.CONFLICT,
          "Table %s %s. To add these rows to those that it has, give --append. To replace them, drop the table first"
              .formatted(
                  table,
                  creator.isTextual()
                      ? "was made by import " + creator.asText()
                      : "has been loaded before"));
    }
  }

  private ImportStatus resume(ImportStatus earlier, Job job, List<InputFile> files) {
    if (earlier.state() == ImportStatus.State.COMMITTED && isVoid(earlier)) {
      throw new FirthException(
          ErrorCode.CONFLICT,
          "Import %s was committed into a table that has since been dropped. Give a new --id, or none"
              .formatted(earlier.id()));
    }
    String difference =
        JobOptions.of(earlier).settings().equals(settings(job))
            ? difference(client.bulkImport(earlier.id()), files)
            : "Its table or its options differ";
    if (difference != null) {
      String remedy =
          earlier.state() == ImportStatus.State.OPEN
              ? "To start afresh, first run: firth import abort " + earlier.id()
              : "To add all of these inputs to the table, also those that it has, give a new --id and --append. To replace its rows, drop the table first";
      throw new FirthException(
          ErrorCode.CONFLICT,
          "This is not the job that import %s planned. %s. %s"
              .formatted(earlier.id(), difference, remedy));
    }
    notes.accept(
        earlier.state() == ImportStatus.State.OPEN
            ? "Resuming import %s, which lacks %d of its %d parts"
                .formatted(earlier.id(), earlier.missing().size(), earlier.parts())
            : "Import %s is already closed, and nothing is added".formatted(earlier.id()));
    return earlier;
  }

  /** The first way in which the files are not those that the plan pinned. */
  private static @Nullable String difference(BulkImport earlier, List<InputFile> files) {
    Map<String, InputFile> pinned = new TreeMap<>();
    Arrays.stream(Json.MAPPER.convertValue(earlier.inputs(), Range[][].class))
        .flatMap(Arrays::stream)
        .forEach(range -> pinned.put(range.file().uri(), range.file()));
    for (InputFile file : files) {
      InputFile then = pinned.remove(file.uri());
      if (then == null || !then.isStill(file)) {
        return "Input " + file.uri() + (then == null ? " is new" : " has changed");
      }
    }
    return pinned.keySet().stream()
        .findFirst()
        .map(uri -> "Input " + uri + " is gone")
        .orElse(null);
  }

  /** The same versions of the same files are the same rows, however they are split or read. */
  private static String fingerprint(List<InputFile> files) {
    List<InputFile> sorted = files.stream().sorted(Comparator.comparing(InputFile::uri)).toList();
    return UUID.nameUUIDFromBytes(Json.write(sorted)).toString();
  }

  private static String settings(Job job) {
    return digest(
        Arrays.asList(
            job.table(),
            job.schema(),
            job.partitionBy(),
            new TreeMap<>(job.properties()),
            job.expectedRows(),
            job.split(),
            job.read()));
  }

  private static String defaultId(Job job) {
    String name = job.table().replaceAll("[^\\w.]|^\\.", "_");
    List<String> places = job.places().stream().map(Inputs::absolute).sorted().distinct().toList();
    return name.substring(0, Math.min(name.length(), NAME_CHARS))
        + "-"
        + digest(List.of(job.table(), places));
  }

  private static String digest(Object value) {
    String hex = UUID.nameUUIDFromBytes(Json.write(value)).toString().replace("-", "");
    return hex.substring(0, DIGEST_CHARS);
  }

  static <T> Optional<T> unlessMissing(Supplier<T> call) {
    try {
      return Optional.of(call.get());
    } catch (FirthException e) {
      if (e.code() == ErrorCode.NOT_FOUND) {
        return Optional.empty();
      }
      throw e;
    }
  }
}
