package dev.firth.tables;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.firth.tables.iceberg.Definition;
import dev.firth.tables.iceberg.Metadata;
import dev.firth.tables.manifest.Manifest;
import dev.firth.tables.manifest.ManifestLayout;
import dev.firth.tables.rules.ImportedColumns;
import dev.firth.tables.rules.NewTable;
import dev.firth.tables.rules.Undone;
import dev.firth.wire.TableName;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.jspecify.annotations.Nullable;

/**
 * What imports need of tables. Used on the loop.
 *
 * <p>Each change takes its turn at the table's committer, can be repeated, and answers with a head
 * that was on the store during the call. The caller judges by that head's marks.
 */
public interface ImportTables {
  /** The most imports that one table can have open or not yet cleared. */
  int MAX_MARKS = 256;

  /** The property that names the import which created a table. */
  String CREATED_BY_PROPERTY = "firth.created-by-import";

  /**
   * A table has this property, as "true", if an import inferred all its columns. Otherwise it lists
   * the field IDs of those that imports have added.
   */
  String INFERRED_PROPERTY = ImportedColumns.INFERRED_PROPERTY;

  /** Lists the fields that inputs have had, but never with a value. */
  String EMPTY_FIELDS_PROPERTY = ImportedColumns.EMPTY_FIELDS_PROPERTY;

  /** Lists the field IDs of the columns that release 0.6.0 made strings because they were empty. */
  String UNTYPED_PROPERTY = "firth.untyped-columns";

  /** An ID with a question mark is left out, since an import has brought text for that column. */
  static List<Integer> untypedColumns(Map<String, String> properties) {
    return fieldIds(properties.getOrDefault(UNTYPED_PROPERTY, ""));
  }

  static List<Integer> fieldIds(String property) {
    return Stream.of(property.split(","))
        .map(String::strip)
        .filter(id -> id.matches("\\d{1,9}"))
        .map(Integer::valueOf)
        .toList();
  }

  /** Reads the head of a name from the store, after this call. */
  CompletableFuture<Target> read(TableName name);

  /**
   * As {@link #read}, for a list: without the table's definition, which may be large, and with
   * nothing if this one head cannot be read.
   */
  CompletableFuture<Optional<Map<String, Mark>>> marks(TableName name);

  CompletableFuture<Boolean> hasNamespace(TableName name);

  /** Fails with INVALID if no table could be made so, whether or not the name is free. */
  CompletableFuture<Void> checkNew(TableName name, NewTable table);

  /**
   * Marks an import open, unless it has a mark already or any mark has been cleared since {@code
   * seen} was read. In the last case the answer has no mark for it: read the plan, and call again.
   *
   * @param create reserves the name for a table that readers see once the import commits. Fails
   *     with CONFLICT if the name is taken or reserved. A missing namespace is created. When null,
   *     fails with NOT_FOUND unless the table exists.
   */
  CompletableFuture<Target> open(Target seen, String id, @Nullable NewTable create);

  /**
   * If the import is open, adds the manifests in one version and marks it committed. Fails with
   * CONFLICT, and leaves it open, if a part no longer fits the table or the terms are not met.
   */
  CompletableFuture<Target> commit(TableName name, String id, List<Part> parts, Terms terms);

  /** If the import is open, marks it aborted and frees a name that it reserved. */
  CompletableFuture<Target> abort(TableName name, String id);

  /** Removes the mark of a closed import, once its outcome is stored elsewhere. */
  CompletableFuture<Target> clear(TableName name, String id);

  /**
   * Writes a manifest of new files, all of one partition spec, under a key never used before.
   *
   * @param snapshotId the ID that the import's snapshot will have: positive, random, and the same
   *     for all its parts
   * @param byName whether any of the files lacks field IDs
   */
  CompletableFuture<Part> writeManifest(
      Definition table, String key, long snapshotId, List<DataFile> files, boolean byName);

  /**
   * Writes a part's manifest again under a new key, or answers with nothing if it is gone.
   *
   * @param moved the new keys of some of its files, by their old ones
   */
  CompletableFuture<Optional<Part>> copyManifest(Part part, String key, Map<String, String> moved);

  /**
   * A manifest that waits for its commit, and the size of its files. It can be stored as JSON.
   *
   * @param layout lets a commit read one header for all the manifests that are alike. Null in the
   *     parts of earlier releases.
   */
  record Part(Manifest manifest, long bytes, boolean byName, ManifestLayout.@Nullable Ref layout) {
    public boolean ofEarlierRelease() {
      return layout == null;
    }
  }

  /**
   * What a commit asks of its table, and does beyond adding its parts.
   *
   * @param loadedFiles null to leave the table's record of loaded files as it is
   * @param replace null to keep the table's rows
   */
  record Terms(Into into, @Nullable RecordSwap loadedFiles, @Nullable Replace replace) {
    public static final Terms APPEND = new Terms(Into.ANY_TABLE, null, null);
  }

  /** Which tables a commit may add to. */
  enum Into {
    ANY_TABLE,
    /** One that no import has made. */
    CREATED_TABLE,
    /** One that no import has made or loaded, and that has no rows unless it takes streams. */
    UNLOADED_TABLE
  }

  /** Puts a record of loaded files in the place of the one that it was checked against. */
  record RecordSwap(Imported from, String to) {}

  /**
   * Which rows an import takes the place of.
   *
   * @param partitions whether only those of the partitions that it has rows in
   * @param discardsStreamed whether streamed rows may be among them
   */
  record Replace(boolean partitions, boolean discardsStreamed) {}

  /**
   * What imports have done to a table.
   *
   * @param count how many have committed, apart from those of releases up to 0.3.0
   * @param loadedFiles the key of the record of their files; null until one has named any
   * @param rolledBack whether the table has been rolled back or forward since that record was made
   * @param undone the versions whose imports no longer count; releases up to 0.4.0 noted none
   * @param picks for each cherry-pick of an undone version, that version
   */
  record Imported(
      long count,
      @Nullable String loadedFiles,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean rolledBack,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Undone> undone,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<Long, Long> picks) {
    public static final Imported NONE = new Imported(0, null, false, List.of(), Map.of());

    public Imported {
      undone = Objects.requireNonNullElse(undone, List.of());
      picks = Objects.requireNonNullElse(picks, Map.of());
    }

    /** Whether a check of files against the other would have had the same result. */
    public boolean hasRecordOf(Imported other) {
      return Objects.equals(loadedFiles, other.loadedFiles)
          && rolledBack == other.rolledBack
          && undone.equals(other.undone);
    }

    /** After one more import, which may have stored a record. */
    public Imported next(@Nullable RecordSwap swap) {
      return swap == null
          ? new Imported(count + 1, loadedFiles, rolledBack, undone, picks)
          : new Imported(count + 1, swap.to(), false, undone, picks);
    }

    /** After an engine's commit. */
    public Imported after(Metadata before, Metadata after) {
      Map<Long, Long> picked = Undone.picks(picks, undone, before, after);
      List<Undone> now = Undone.after(undone, picked, before, after);
      return new Imported(
          count, loadedFiles, now.equals(undone) ? rolledBack : loadedFiles != null, now, picked);
    }
  }

  /**
   * A head, as imports see it. Marks outlive a drop, which aborts the open ones.
   *
   * @param table null while the name is free
   * @param reserved whether readers do not see the table yet
   * @param cleared how many marks have ever been cleared under this name
   */
  record Target(
      TableName name,
      @Nullable Definition table,
      boolean reserved,
      Map<String, Mark> marks,
      long cleared,
      Imported imported) {}

  /**
   * Where an import stands.
   *
   * @param table the table that it was opened on
   * @param version the sequence number of its version, once it has committed
   * @param replacedRows the rows of the files that this version took away
   * @param manifests a {@link #digestOf digest} of the parts that it committed; null up to 0.4.0
   */
  record Mark(
      State state,
      UUID table,
      long version,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long replacedRows,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String manifests) {
    public Mark(State state, UUID table, long version) {
      this(state, table, version, 0, null);
    }

    /** It goes by the manifests' own names, which stay the same wherever the store is. */
    public static String digestOf(List<Part> parts) {
      List<String> names =
          parts.stream()
              .map(part -> part.manifest().uri().replaceFirst(".*/", ""))
              .sorted()
              .toList();
      return UUID.nameUUIDFromBytes(String.join("/", names).getBytes(UTF_8)).toString();
    }
  }

  /** The states of a mark. Only an open one changes. */
  enum State {
    OPEN,
    COMMITTED,
    ABORTED
  }
}
