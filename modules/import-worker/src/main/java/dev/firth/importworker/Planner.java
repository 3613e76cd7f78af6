package dev.firth.importworker;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.client.BulkImport;
import dev.firth.client.Catalog;
import dev.firth.client.FirthClient;
import dev.firth.client.ImportPlan;
import dev.firth.client.ImportStatus;
import dev.firth.importworker.input.BadRows;
import dev.firth.importworker.input.InputFile;
import dev.firth.importworker.input.Inputs;
import dev.firth.importworker.input.ObjectStores;
import dev.firth.importworker.input.Range;
import dev.firth.importworker.schema.Partitioning;
import dev.firth.importworker.schema.TypeText;
import dev.firth.importworker.schema.Widening;
import dev.firth.importworker.text.FileColumns;
import dev.firth.importworker.text.ReadOptions;
import dev.firth.rows.WriteRules;
import dev.firth.runtime.Json;
import dev.firth.tables.ImportTables;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.types.Type;

/**
 * Turns a job into an open import, or finds the one that an earlier run of the job made. A job
 * without an ID gets one from its table and places, so running the same command again resumes.
 */
public final class Planner {
  private static final int DIGEST_CHARS = 12;
  private static final int NAME_CHARS = 80;

  /** The most bytes that one machine reads ahead of the workers, in search of further fields. */
  private static final long SEARCHED_BYTES = 4L << 30;

  private static final String SEARCH_NOTE =
      "The sample lacked a field. All rows will be searched for fields";

  private final FirthClient client;
  private final Inputs inputs;
  private final Consumer<String> notes;
  private boolean thorough;

  /** Whether nobody will plan again if a worker meets a field that the sample lacked. */
  private boolean plansOnce;

  public Planner(FirthClient client, ObjectStores stores, Consumer<String> notes) {
    this.client = client;

    this.inputs = new Inputs(stores);
    this.notes = notes;
  }

  /**
   * The import to work on.
   *
   * @param leavesFiles whether it is an earlier run's, which may lack files that have come since
   */
  public record Planned(ImportStatus status, boolean leavesFiles) {}

  /** Nothing if the job is for new files, and there are none. */
  public Optional<Planned> plan(Job job) throws IOException {
    plansOnce = job.id() != null;
    return plan(job, find(job), false);
  }

  /**
   * As {@link #plan}, for a caller that does one import only. It fails if that would leave files.
   */
  public Optional<ImportStatus> planWhole(Job job) throws IOException {
    plansOnce = true;
    for (boolean mayWait = job.id() == null; ; mayWait = false) {
      List<InputFile> found = find(job);
      Optional<Planned> planned = plan(job, found, true);
      if (planned.isEmpty() || !planned.get().leavesFiles()) {
        return planned.map(Planned::status);
      }
      ImportStatus status = planned.get().status();
      BulkImport earlier = client.bulkImport(status.id());
      List<InputFile> left = leftBy(earlier, job, found);
      if (left.isEmpty()) {
        return Optional.of(status);
      }
      String problem =
          "Import %s, of an earlier run, lacks %d new file(s), such as %s"
              .formatted(status.id(), left.size(), left.getFirst().uri());
      if (!mayWait) {
        throw new FirthException(
            ErrorCode.CONFLICT,
            problem + ". Finish it or abort it, and then plan again, with a new --id or none");
      }
      notes.accept(problem + ". Waiting to see whether it ends");
      OpenRuns.await(earlier);
    }
  }

  /** Tells whether a new plan may get past what has stopped an import, and prepares for one. */
  public boolean mayPlanAgain(Job job, String id, FirthException failure) throws IOException {
    BulkImport bulk = client.bulkImport(id);
    if (job.id() != null) {
      return false;
    }
    if (failure.code() == ErrorCode.CONFLICT) {
      return bulk.status().state() == ImportStatus.State.OPEN && wasOvertaken(job, bulk);
    }
    if (thorough
        || !Readers.isForUnknownField(failure)
        || !takesNewFields(job, ExistingTable.find(client, job.table()))) {
      return false;
    }
    notes.accept("Aborted import %s. %s".formatted(bulk.abort().id(), SEARCH_NOTE));
    thorough = true;
    return true;
  }

  private static boolean takesNewFields(Job job, Optional<ExistingTable> table) {
    return table.map(ExistingTable::addsColumns).orElse(job.schema() == null);
  }

  /** Only a new plan can tell whether a command that came between had the same rows. */
  private boolean wasOvertaken(Job job, BulkImport bulk) throws IOException {
    Predicate<List<InputFile>> had =
        some -> new LoadedInputs(client, job.table(), some).anyLoaded();
    if (job.load().mode() != Load.Mode.PLAIN) {
      return job.load().mode() == Load.Mode.NEW_FILES && had.test(pinnedTo(bulk));
    }
    // Nothing is aborted unless the new plan would get further.
    if (!had.test(pinnedTo(bulk))
        || had.test(new NewFiles(client, plainReaders(job), job).all(find(job)))) {
      return false;
    }
    notes.accept(
        "Aborted import %s. Texts that begin as its own have come".formatted(bulk.abort().id()));
    return true;
  }

  private static List<InputFile> pinnedTo(BulkImport bulk) {
    return List.copyOf(new PinnedFiles(bulk).files().values());
  }

  /** The files that neither the table nor this import has. */
  private List<InputFile> leftBy(BulkImport bulk, Job job, List<InputFile> found)
      throws IOException {
    Set<String> pinned = pinnedBy(bulk, job, found).files().keySet();
    return newFiles(job, new LoadedInputs(client, job.table(), found), _ -> {}).stream()
        .filter(file -> !pinned.contains(file.uri()))
        .toList();
  }

  private List<InputFile> find(Job job) throws IOException {
    TableName.parse(job.table());
    return job.load().mode() == Load.Mode.NEW_FILES
        ? inputs.findAny(job.places(), job.folders(), notes)
        : inputs.find(job.places(), job.folders(), notes);
  }

  private Optional<Planned> plan(Job job, List<InputFile> files, boolean whole) throws IOException {
    Optional<ImportStatus> named = Optional.ofNullable(job.id()).flatMap(this::status);
    if (named.isPresent()) {
      ImportStatus resumed = resume(named.get(), job, files);
      boolean leavesFiles =
          job.load().mode() == Load.Mode.NEW_FILES
              && resumed.state() == ImportStatus.State.OPEN
              && !leftBy(client.bulkImport(resumed.id()), job, files).isEmpty();
      return Optional.of(new Planned(resumed, leavesFiles));
    }
    return job.load().recurs()
        ? planNext(job, files, whole)
        : Optional.of(openOrResume(defaultId(job), job, files));
  }

  /**
   * Finds the open run of a job that recurs, or plans the next, numbered by its table's imports.
   */
  private Optional<Planned> planNext(Job job, List<InputFile> found, boolean whole)
      throws IOException {
    boolean onlyNew = job.load().mode() == Load.Mode.NEW_FILES;
    LoadedInputs had = new LoadedInputs(client, job.table(), onlyNew ? found : List.of());
    List<InputFile> files = onlyNew ? newFiles(job, had, notes) : found;
    String kind = "-" + job.load().mode().name().toLowerCase(Locale.ROOT).replace('_', '-') + ".";
    String series = defaultId(job) + kind;
    OpenRuns runs = new OpenRuns(client, job, settings(job), found, notes);
    for (String id : had.openImports()) {
      BulkImport earlier = client.bulkImport(id);
      boolean same =
          job.id() == null
              && (id.startsWith(series) || (onlyNew && id.contains(kind) && runs.covers(earlier)));
      if (!same) {
        runs.freeTableOf(earlier);
      } else if (runs.keep(earlier, whole ? files : List.of())) {
        return Optional.of(new Planned(resume(earlier.status(), job, found), onlyNew));
      }
    }
    return files.isEmpty()
        ? Optional.empty()
        : Optional.of(openOrResume(series + had.imports(), job, files));
  }

  private List<InputFile> newFiles(Job job, LoadedInputs had, Consumer<String> notes)
      throws IOException {
    return new NewFiles(client, plainReaders(job), job).among(had, notes);
  }

  private Readers plainReaders(Job job) {
    return new Readers(inputs, job.read(), _ -> {});
  }

  /** An import that cannot be resumed leaves its place to the next number. */
  private Planned openOrResume(String firstId, Job job, List<InputFile> files) throws IOException {
    if (job.id() != null) {
      return new Planned(open(job.id(), job, files), false);
    }
    for (int number = 1; ; number++) {
      String id = firstId + (number == 1 ? "" : "-" + number);
      Optional<ImportStatus> earlier;
      try {
        earlier = status(id);
      } catch (FirthException e) {
        // It is not open, and such a job goes by its table's state and not by a closed import's.
        if (job.load().recurs()
            && e.code() == ErrorCode.INTERNAL
            && !new LoadedInputs(client, job.table(), List.of()).openImports().contains(id)) {
          continue;
        }
        throw e;
      }
      if (earlier.isEmpty()) {
        try {
          return new Planned(open(id, job, files), false);
        } catch (FirthException e) {
          // Should that plan yet be opened, it is as when two runs race, which such a job survives.
          if (!(e.code() == ErrorCode.CONFLICT && job.load().recurs() && wasNeverOpened(id))) {
            throw e;
          }
        }
      } else if (job.load().recurs()
          ? earlier.get().state() == ImportStatus.State.OPEN
          : !isVoid(earlier.get())) {
        return new Planned(
            resume(earlier.get(), job, files), job.load().mode() == Load.Mode.NEW_FILES);
      }
    }
  }

  /** Whether a run stored a plan under this ID, and got no further. */
  private boolean wasNeverOpened(String id) {
    return status(id).isEmpty() && unlessMissing(client.bulkImport(id)::inputs).isPresent();
  }

  private Optional<ImportStatus> status(String id) {
    return unlessMissing(client.bulkImport(id)::status);
  }

  /** Commits an import, whoever planned it. */
  public static ImportStatus commit(BulkImport bulk, boolean append, boolean discardStreamedRows) {
    if (discardStreamedRows) {
      return bulk.commitDiscardingStreamedRows();
    }
    if (append) {
      return bulk.commitAppending();
    }
    return JobOptions.isOfEarlierRelease(bulk.status())
        ? bulk.commitWithoutAppend()
        : bulk.commit();
  }

  /** Aborted, or committed into a table that has since been dropped or renamed. */
  private static boolean isVoid(ImportStatus status) {
    return status.state() == ImportStatus.State.ABORTED || !status.json().has("schema");
  }

  private ImportStatus open(String id, Job job, List<InputFile> found) throws IOException {
    Optional<ExistingTable> table = ExistingTable.find(client, job.table());
    if (job.load().mode() == Load.Mode.PLAIN) {
      table.ifPresent(ExistingTable::requireNoEarlierImport);
    }
    List<InputFile> files =
        job.load().mode() == Load.Mode.NEW_FILES
            ? found
            : new NewFiles(client, plainReaders(job), job).all(found);
    int count = requireNonNullElse(job.parts(), Parts.suggested(files));
    if (count < 1 || count > Parts.MAX_PARTS) {
      throw new IllegalArgumentException("--parts must be from 1 to " + Parts.MAX_PARTS);
    }
    long bytes = files.stream().mapToLong(InputFile::size).sum();
    Readers readers =
        plainReaders(job).settingAside(new BadRows(requireNonNullElse(job.maxBadRows(), 0L)));
    SplitFrames.requireIndexInColumns(files, readers);
    Target target =
        table.isPresent()
            ? into(table.get(), job, files, count, readers)
            : creating(job, files, count, readers);
    List<List<Range>> ranges = Parts.split(files, count, job.split());
    if (plansOnce
        && !thorough
        && bytes <= SEARCHED_BYTES
        && takesNewFields(job, table)
        && Parallel.map(
                ranges.stream().flatMap(List::stream).toList(),
                Runtime.getRuntime().availableProcessors(),
                one -> readers.with(target.read()).findsUnknownField(one, target.schema()))
            .contains(true)) {
      notes.accept(SEARCH_NOTE);
      thorough = true;
      return open(id, job, found);
    }
    readers.unusedSkips().forEach(notes);
    ReadOptions read = target.read();
    Optional<Schema> existing = table.map(_ -> target.schema());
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
            readers.spellings().inexact(),
            digestOf(job, files));
    List<JsonNode> parts = new PinnedFiles(ranges).json();
    ImportPlan plan = target.plan().withInputs(parts).withOptions(Json.MAPPER.valueToTree(options));
    return allowBadRows(
        job,
        client
            .bulkImport(id)
            .plan(job.expectedRows() == null ? plan : plan.withExpectedRows(job.expectedRows())));
  }

  /** The number is no part of the plan, so that a job that has stopped can be given one. */
  private ImportStatus allowBadRows(Job job, ImportStatus status) {
    if (job.maxBadRows() == null || status.state() != ImportStatus.State.OPEN) {
      return status;
    }
    BulkImport bulk = client.bulkImport(status.id());
    try {
      return bulk.allowBadRows(job.maxBadRows());
    } catch (FirthException e) {
      // Another run of the job may have committed the import meanwhile.
      ImportStatus now = e.code() == ErrorCode.CONFLICT ? bulk.status() : status;
      if (now.state() != ImportStatus.State.COMMITTED) {
        throw e;
      }
      return now;
    }
  }

  /** With the options that the job's rows are read under, and the table's columns. */
  private record Target(ImportPlan plan, Units units, ReadOptions read, Schema schema) {}

  private Target into(ExistingTable found, Job job, List<InputFile> files, int parts, Readers plain)
      throws IOException {
    found.requireAsDescribed(job);
    UntypedColumns.requireOnlyText(found, files, plain.with(found.tell(job.read())));
    AddedColumns.addTo(client, found, files, new Inference(plain, thorough), notes);
    ExistingTable table = ExistingTable.load(client, job.table());
    Readers readers = plain.with(table.tell(job.read()));
    readers.tryOut(files, table.schema());
    return new Target(
        job.load().state(ImportPlan.into(job.table(), parts), table.takesStreams()),
        Units.of(table.schema(), files, readers),
        readers.options().underInferredProperty(table.property(ImportTables.INFERRED_PROPERTY)),
        table.schema());
  }

  private Target creating(Job job, List<InputFile> files, int parts, Readers plain)
      throws IOException {
    ReadOptions given =
        job.read().underNanosProperty(job.properties().getOrDefault(WriteRules.NANOS, ""));
    Inference inference = new Inference(plain.with(given), thorough);
    Type row = job.schema() == null ? inference.of(files) : Widening.NOTHING;
    Schema schema =
        job.schema() == null
            ? inference.finish(row)
            : SchemaParser.fromJson(Catalog.schemaOf(job.schema()));
    EmptyFields empty = EmptyFields.parse("").and(row, List.of());
    empty.after().keySet().forEach(path -> notes.accept(FileColumns.noteOnEmpty(path)));
    Readers readers = plain.with(empty.tell(given, schema));
    PartitionSpec spec = Partitioning.parse(schema, job.partitionBy());
    if (job.load().mode() == Load.Mode.REPLACE_PARTITIONS && spec.isUnpartitioned()) {
      throw new IllegalArgumentException(
          "--replace-partitions needs --partition-by for a new table");
    }
    readers.tryOut(files, schema);
    Units units = Units.of(schema, files, readers);
    Map<String, String> properties = new TreeMap<>(job.properties());
    boolean inferred = job.schema() == null && readers.guessesTypes(files);
    if (inferred) {
      properties.putIfAbsent(ImportTables.INFERRED_PROPERTY, "true");
    }
    if (!empty.after().isEmpty()) {
      properties.put(EmptyFields.PROPERTY, empty.property());
    }
    if (job.schema() == null) {
      notes.accept("Columns: " + TypeText.fields(schema.asStruct()));
    }
    return new Target(
        ImportPlan.creating(job.table(), parts, SchemaParser.toJson(units.notedIn(schema)))
            .withPartitionSpec(PartitionSpecParser.toJson(spec))
            .withProperties(properties),
        units,
        readers.options().underInferredProperty(String.valueOf(inferred)),
        schema);
  }

  /**
   * After an erasure, only the plan's digest and the table can tell whether a closed import has had
   * these files.
   */
  private PinnedFiles pinnedBy(BulkImport bulk, Job job, List<InputFile> files) {
    try {
      return new PinnedFiles(bulk);
    } catch (FirthException e) {
      if (e.code() != ErrorCode.NOT_FOUND || bulk.status().state() == ImportStatus.State.OPEN) {
        throw e;
      }
      if (job.load().mode() != Load.Mode.NEW_FILES) {
        requireSameDigest(bulk.status(), job, files);
      }
      LoadedInputs had = new LoadedInputs(client, job.table(), files);
      return PinnedFiles.whole(
          had.loaded().stream().filter(file -> !had.changed().contains(file)).toList());
    }
  }

  /** That the table has had some files does not show that they once replaced its rows. */
  private static void requireSameDigest(ImportStatus closed, Job job, List<InputFile> files) {
    String planned = JobOptions.of(closed).files();
    if (planned == null ? job.load().replaces() : !planned.equals(digestOf(job, files))) {
      throw anotherJob(
          closed,
          "An erasure has removed its list of inputs, and these are not known to be the same");
    }
  }

  /**
   * Only a replacement goes by versions. Another job's files may have been mended since its plan,
   * and to run that again under a new ID would double its rows.
   */
  private static String digestOf(Job job, List<InputFile> files) {
    return digest(
        files.stream()
            .map(
                file ->
                    digest(
                        job.load().replaces()
                            ? Arrays.asList(file.uri(), file.size(), file.modifiedMs(), file.etag())
                            : file.uri()))
            .sorted()
            .toList());
  }

  private ImportStatus resume(ImportStatus earlier, Job job, List<InputFile> files)
      throws IOException {
    if (earlier.state() == ImportStatus.State.COMMITTED && isVoid(earlier)) {
      throw new FirthException(
          ErrorCode.CONFLICT,
          "Import %s was committed into a table that has since been dropped or renamed. Give a new --id, or none"
              .formatted(earlier.id()));
    }
    if (!JobOptions.of(earlier).settings().equals(settings(job))) {
      throw anotherJob(earlier, "Its table or its options differ");
    }
    BulkImport bulk = client.bulkImport(earlier.id());
    PinnedFiles pinned = pinnedBy(bulk, job, files);
    Set<Integer> missing =
        earlier.state() == ImportStatus.State.OPEN ? Set.copyOf(earlier.missing()) : Set.of();
    Optional<String> difference =
        pinned.difference(files, missing, job.load().mode() == Load.Mode.NEW_FILES);
    if (difference.isPresent()) {
      throw anotherJob(earlier, difference.get());
    }
    if (job.id() != null
        && job.load().mode() == Load.Mode.NEW_FILES
        && earlier.state() == ImportStatus.State.COMMITTED) {
      // A nightly job with a fixed ID would otherwise succeed for ever, and load nothing.
      List<InputFile> left = leftBy(bulk, job, files);
      if (!left.isEmpty()) {
        throw new FirthException(
            ErrorCode.CONFLICT,
            "Import %s has committed, and cannot take %d new file(s), such as %s. Give a new --id, or none"
                .formatted(earlier.id(), left.size(), left.getFirst().uri()));
      }
    }
    List<InputFile> mended =
        Fingerprint.of(pinned.changed(files), plainReaders(job)).stream()
            .map(one -> one.knownBy(one.moved(true)))
            .toList();
    if (!mended.isEmpty()) {
      bulk.amendInputs(pinned.with(mended).json());
      notes.accept(
          "%d input(s) of missing parts have changed, and are read as they are now, starting with %s"
              .formatted(mended.size(), mended.getFirst().uri()));
    }
    notes.accept(
        earlier.state() == ImportStatus.State.OPEN
            ? "Resuming import %s, which lacks %d of its %d parts"
                .formatted(earlier.id(), earlier.missing().size(), earlier.parts())
            : "Import %s is already closed, and nothing is added. To load its inputs again, as after a rollback, give a new --id and --append or --replace"
                .formatted(earlier.id()));
    return allowBadRows(job, earlier);
  }

  private static FirthException anotherJob(ImportStatus earlier, String difference) {
    String remedy =
        earlier.state() == ImportStatus.State.OPEN
            ? "To start afresh, first run: firth import abort " + earlier.id()
            : "To load only the files that the table has not had, give --new-files, or to replace its rows, --replace; with either, give a new --id or none. To add all of these inputs once more, give a new --id and --append";
    return new FirthException(
        ErrorCode.CONFLICT,
        "This is not the job that import %s planned. %s. %s"
            .formatted(earlier.id(), difference, remedy));
  }

  private static String settings(Job job) {
    String digest =
        digest(
            Arrays.asList(
                job.table(),
                job.schema(),
                job.partitionBy(),
                new TreeMap<>(job.properties()),
                job.expectedRows(),
                job.split(),
                job.read()));
    return job.load().recurs() ? digest + " " + job.load().mode() : digest;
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
