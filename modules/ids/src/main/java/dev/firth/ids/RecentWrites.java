package dev.firth.ids;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What {@link Memory} keeps of one bucket's latest stored writes. */
record RecentWrites(List<Batch> batches, List<DigestTable> digestTables) {
  RecentWrites() {
    this(new ArrayList<>(), new ArrayList<>());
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
