package dev.firth.importworker;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.client.Catalog;
import dev.firth.client.FirthClient;
import dev.firth.importworker.input.ObjectStores;
import dev.firth.importworker.schema.Member;
import dev.firth.runtime.Json;
import dev.firth.tables.ImportTables;
import dev.firth.wire.TableName;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.ManifestReader;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.UpdateRequirement;
import org.apache.iceberg.UpdateRequirements;
import org.apache.iceberg.UpdateSchema;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.rest.requests.UpdateTableRequestParser;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/** The changes that a job makes to its table's columns before it plans, in one commit. */
final class TableChange {
  private final FirthClient client;
  private final ExistingTable table;
  private final FileIO io;
  private final TableMetadata base;
  private TableMetadata changed;

  TableChange(FirthClient client, ObjectStores stores, ExistingTable table) {
    this.client = client;
    this.table = table;
    this.io = new Manifests(stores);
    this.base = TableMetadataParser.fromJson(table.metadata());
    this.changed = base;
  }

  static TableChange of(FirthClient client, ObjectStores stores, String name) {
    return new TableChange(client, stores, new ExistingTable(name, Planner.metadata(client, name)));
  }

  TableMetadata metadata() {
    return base;
  }

  /** With the changes so far. */
  Schema schema() {
    return changed.schema();
  }

  /** Why the column cannot be dropped without the loss of a value, if so. */
  Optional<String> obstacleToReplacing(Member column) throws IOException {
    int id = column.field().fieldId();
    Map<Integer, Integer> parents = TypeUtil.indexParents(base.schema().asStruct());
    if (table.takesStreams()) {
      return Optional.of("the table takes streams, whose latest rows may hold text in it");
    } else if (base.specs().stream().anyMatch(spec -> !spec.getFieldsBySourceId(id).isEmpty())) {
      return Optional.of("the table is partitioned by it");
    }
    for (Integer outer = parents.get(id); outer != null; outer = parents.get(outer)) {
      if (!base.schema().findType(outer).isStructType()) {
        return Optional.of("it lies in a list or a map");
      }
    }
    return hasOnlyNulls(column)
        ? Optional.empty()
        : Optional.of("some rows may hold text in it, such as NA");
  }

  /** Whether the manifests of every branch and tag show so. */
  boolean hasOnlyNulls(Member column) throws IOException {
    int id = column.field().fieldId();
    // Where writers count every column, a file without the count is older than the column.
    boolean allCounted =
        base.lastColumnId() <= TableProperties.METRICS_MAX_INFERRED_COLUMN_DEFAULTS_DEFAULT
            && base.properties().keySet().stream()
                .noneMatch(key -> key.startsWith("write.metadata.metrics"));
    for (SnapshotRef ref : base.refs().values()) {
      for (ManifestFile manifest : base.snapshot(ref.snapshotId()).dataManifests(io)) {
        try (ManifestReader<DataFile> files = ManifestFiles.read(manifest, io, base.specsById())) {
          for (DataFile file : files) {
            Map<Integer, Long> nulls = file.nullValueCounts();
            long ifAbsent =
                allCounted && file.valueCounts() != null && !file.valueCounts().containsKey(id)
                    ? file.recordCount()
                    : 0;
            if (nulls == null
                || nulls.isEmpty()
                || nulls.getOrDefault(id, ifAbsent) != file.recordCount()) {
              return false;
            }
          }
        }
      }
    }
    return true;
  }

  /** Puts an empty column of another type in its place. Iceberg cannot change a string's type. */
  void replace(Member column, Type type) {
    Schema schema = changed.schema();
    NestedField field = column.field();
    Integer outer = TypeUtil.indexParents(schema.asStruct()).get(field.fieldId());
    List<NestedField> siblings =
        outer == null ? schema.columns() : schema.findType(outer).asStructType().fields();
    int next = siblings.indexOf(field) + 1;
    update(
        update -> {
          String parent = outer == null ? null : schema.findColumnName(outer);
          update.deleteColumn(column.path()).addColumn(parent, field.name(), type, field.doc());
          if (next < siblings.size()) {
            update.moveBefore(column.path(), schema.findColumnName(siblings.get(next).fieldId()));
          }
        });
  }

  void update(Consumer<UpdateSchema> change) {
    UpdateSchema update =
        new BaseTable(new StaticTableOperations(changed, io, null), table.name()).updateSchema();
    change.accept(update);
    changed = changed.updateSchema(update.apply());
  }

  /** Notes that the new columns' types are guesses, so that later values are not bent to fit. */
  void noteNewColumnsAsInferred() {
    String before = base.property(ImportTables.INFERRED_PROPERTY, "");
    if (!Boolean.parseBoolean(before) && changed.lastColumnId() > base.lastColumnId()) {
      Stream<Integer> added =
          IntStream.rangeClosed(base.lastColumnId() + 1, changed.lastColumnId()).boxed();
      set(
          ImportTables.INFERRED_PROPERTY,
          Stream.concat(ImportTables.fieldIds(before).stream(), added)
              .map(String::valueOf)
              .collect(Collectors.joining(",")));
    }
  }

  boolean takesStreams() {
    return table.takesStreams();
  }

  /** Null removes the property. */
  void set(String property, @Nullable String value) {
    TableMetadata.Builder next = TableMetadata.buildFrom(changed);
    changed =
        (value == null
                ? next.removeProperties(Set.of(property))
                : next.setProperties(Map.of(property, value)))
            .build();
  }

  /** It fails if the table's rows have changed, since they may now have values in any column. */
  void commitIfSameRows() {
    List<UpdateRequirement> required = new ArrayList<>();
    if (base.currentSnapshot() == null) {
      required.add(new UpdateRequirement.AssertRefSnapshotID(SnapshotRef.MAIN_BRANCH, null));
    }
    base.refs()
        .forEach(
            (name, ref) ->
                required.add(new UpdateRequirement.AssertRefSnapshotID(name, ref.snapshotId())));
    commit(required);
  }

  void commit(List<UpdateRequirement> conditions) {
    List<MetadataUpdate> updates = changed.changes();
    List<UpdateRequirement> required =
        new ArrayList<>(UpdateRequirements.forUpdateTable(base, updates));
    required.addAll(conditions);
    String request = UpdateTableRequestParser.toJson(new UpdateTableRequest(required, updates));
    // The call is repeated after a silence, and the ID keeps it from being made twice.
    String path = Catalog.pathOf(TableName.parse(table.name())) + "?commitId=" + UUID.randomUUID();
    client.api().call("POST", path, Json.read(request.getBytes(UTF_8), JsonNode.class));
  }

  /** Lets Iceberg's library read manifests with the job's own access to the store. */
  @SuppressWarnings("serial")
  private record Manifests(ObjectStores stores) implements FileIO {
    @Override
    public InputFile newInputFile(String path) {
      try {
        return new InMemoryInputFile(path, stores.get(path));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public OutputFile newOutputFile(String path) {
      throw new UnsupportedOperationException("Manifests are only read");
    }

    @Override
    public void deleteFile(String path) {
      throw new UnsupportedOperationException("Manifests are only read");
    }
  }
}
