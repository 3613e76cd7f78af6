package dev.firth.tables;

import dev.firth.tables.iceberg.Definition;
import dev.firth.tables.manifest.DeleteEntry;
import dev.firth.tables.manifest.Entries;
import dev.firth.tables.manifest.Manifest;
import dev.firth.tables.rules.UpkeepRules;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collector;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;

/** What compaction, retention and the search for orphans need of tables. Used on the loop. */
public interface TableFiles {
  /** Reads the table's current version from the store, after this call. */
  CompletableFuture<Optional<Version>> current(TableName name);

  /**
   * Collects the live data files of one of a version's manifests, off the loop. A file takes
   * kilobytes with its metrics, so keep only what is needed. Manifests never change.
   */
  <A, T> CompletableFuture<T> read(
      Version version, Manifest manifest, Collector<LiveFile, A, T> collector);

  /**
   * The statistics of those of some manifests that are large, by URI. Only a manifest that no node
   * has read before is read for this.
   */
  CompletableFuture<Map<String, ManifestStats>> stats(Version version, List<Manifest> manifests);

  /**
   * Replaces files by others that hold the same rows or, when {@code added} is empty, drops them.
   * Answers false if a removed file has left the table or may have had rows deleted, or if the
   * writer is frozen. The added files are then discarded. After a failure they may be in the table.
   *
   * @param writer the incarnation that wrote the added files
   */
  CompletableFuture<Boolean> rewrite(
      TableRef table, List<LiveFile> removed, List<NewFile> added, String writer);

  /**
   * As {@link #rewrite}, for copies that lack the rows which these delete files hide. Answers false
   * unless exactly those may still apply. The ones that name no other file leave the table too.
   */
  CompletableFuture<Boolean> applyDeletes(
      TableRef table,
      List<LiveFile> removed,
      List<NewFile> added,
      String writer,
      Set<String> deleteUris);

  /** As {@link #rewrite}, for files that lack some rows. It does not wait for engines. */
  CompletableFuture<Boolean> erase(
      TableRef table, List<LiveFile> removed, List<NewFile> added, String writer, Erased erased);

  /** The entries of a version's delete manifests, also those of files that have been removed. */
  CompletableFuture<List<DeleteEntry>> deletes(Version version);

  /**
   * Copies some of a version's manifests without the entries of removed files, and of delete files
   * that apply to no data file. It looks only at those up to the erasure's sequence number, and
   * answers false if there are none.
   */
  CompletableFuture<Boolean> dropDeadEntries(Version version, Erased erased);

  /**
   * Drops files whose rows are all past a limit on their age. Answers false if one has left the
   * table, or if the table's properties no longer allow it when the change is committed.
   */
  CompletableFuture<Boolean> ageOut(TableRef table, List<LiveFile> files, UpkeepRules.Limit limit);

  /**
   * Merges manifests in a version of their own, for a table that has no flushes to carry a merge.
   * Answers whether it did. It never follows an outside engine's commit: that engine may be about
   * to build on its own version, and not all of them retry.
   */
  CompletableFuture<Boolean> mergeManifests(TableName name);

  /**
   * Stops every rewrite that is under way, and then deletes, after the grace period, those of the
   * keys that no retained version reaches. Nobody may still be able to commit them in any other
   * way: their writer is frozen, and the head has passed all that it flushed.
   */
  CompletableFuture<Void> discard(TableRef table, List<String> keys);

  /**
   * One version of a table.
   *
   * @param sequence the table's last number, which may be a branch's
   * @param mainSequence this version's own
   * @param committed each bucket's committed offset; empty if the table takes no streams
   * @param manifests those that list data files
   * @param held whether rewrites wait for an engine's statement
   * @param erasures those under way, by ID
   */
  record Version(
      Definition table,
      long sequence,
      long mainSequence,
      List<Long> committed,
      List<Manifest> manifests,
      long lastDeleteSequence,
      boolean held,
      List<Manifest> deleteManifests,
      Map<String, ErasureMark> erasures,
      List<String> openImports) {}

  /**
   * What an erasure has left out of some files.
   *
   * @param sequence the version that it read, whose delete files it has applied
   * @param fences those in its mark at that version
   */
  record Erased(String id, long rows, long sequence, long fences) {
    public boolean isAllowedBy(Map<String, ErasureMark> marks) {
      return marks.get(id) instanceof ErasureMark mark && mark.fences() == fences;
    }
  }

  /**
   * A data file in a version.
   *
   * @param manifest the one that it was read from
   */
  record LiveFile(DataFile file, long sequence, Manifest manifest) {
    /** All that a rewrite needs, in a tenth of the memory. */
    public LiveFile withoutMetrics() {
      return new LiveFile(file.copyWithoutStats(), sequence, manifest);
    }
  }

  /** A file that a rewrite adds, with its manifest entry already encoded. */
  record NewFile(String uri, Entries entry) {
    public static NewFile of(PartitionSpec spec, DataFile file) {
      return new NewFile(file.location(), Entries.of(spec, List.of(file)));
    }

    public long bytes() {
      return entry.bytes();
    }
  }
}
