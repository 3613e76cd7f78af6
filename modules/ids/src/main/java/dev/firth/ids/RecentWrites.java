package dev.firth.ids;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What {@link Memory} keeps of one bucket's latest stored writes. */
final class RecentWrites {
  private final List<Batch> batches = new ArrayList<>();
  private final List<DigestTable> digestTables = new ArrayList<>();
  private long forgottenBelow;

  /** An earlier owner took the writes below this offset. */
  RecentWrites(long firstOffset) {
    forgottenBelow = firstOffset;
  }

  List<Batch> batches() {
    return batches;
  }

  List<DigestTable> digestTables() {
    return digestTables;
  }

  /** See {@link BucketIds#forgottenBelow}. */
  long forgottenBelow() {
    return forgottenBelow;
  }

  void forget(Batch batch) {
    batches.remove(batch);
    forgottenBelow = Math.max(forgottenBelow, batch.endOffset());
  }

  /** The digest of a write whose batch has been evicted, if that is still known. */
  @Nullable Digest digest(IdKey key) {
    for (DigestTable table : digestTables) {
      if (table.find(key) instanceof Digest found) {
        return found;
      }
    }
    return null;
  }

  void clear() {
    batches.clear();
    digestTables.clear();
  }
}
