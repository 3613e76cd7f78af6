package dev.firth.standin.bucket;

import dev.firth.standin.disk.Batch;
import dev.firth.standin.disk.Disk;
import dev.firth.standin.disk.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The objects that this process holds. */
public final class Bucket {
  private static final String OBJECTS = "o/";

  /** Follows a folder's name to sort after all its keys: no valid text starts with it. */
  private static final char PAST_ALL = Character.MAX_LOW_SURROGATE;

  private final Disk disk;
  private final Consumer<String> onRewrite;

  /**
   * @param onRewrite told of each key whose bytes a write with no condition changed
   */
  public Bucket(Disk disk, Consumer<String> onRewrite) {
    this.disk = disk;
    this.onRewrite = onRewrite;
  }

  /** The caller releases the entry. */
  public Entry open(String key) {
    return find(key).orElseThrow(S3Error::noSuchKey);
  }

  /** As {@link #open}, for an object that may be missing. */
  public Optional<Entry> find(String key) {
    return disk.open(OBJECTS + key);
  }

  public CompletableFuture<Void> put(String key, Entry entry, Condition condition) {
    return disk.commit(batch -> put(batch, key, entry, condition));
  }

  public CompletableFuture<Void> delete(List<String> keys) {
    return disk.commit(batch -> keys.forEach(key -> batch.remove(OBJECTS + key)));
  }

  public Listing.Page list(Listing listing) {
    NavigableMap<String, Entry> index = disk.view();
    String prefix = OBJECTS + listing.prefix();
    String after = OBJECTS + listing.after();
    List<Listing.Item> items = new ArrayList<>();
    Map.Entry<String, Entry> next =
        Disk.ORDER.compare(prefix, after) > 0
            ? index.ceilingEntry(prefix)
            : index.higherEntry(after);
    while (next != null && next.getKey().startsWith(prefix) && items.size() < listing.limit()) {
      String key = next.getKey().substring(OBJECTS.length());
      int cut =
          listing.delimiter().isEmpty()
              ? -1
              : key.indexOf(listing.delimiter(), listing.prefix().length());
      if (cut < 0) {
        Entry entry = next.getValue();
        items.add(new Listing.Item(key, entry.size(), entry.etag(), entry.modifiedMs()));
        next = index.higherEntry(next.getKey());
      } else {
        String folder = key.substring(0, cut + listing.delimiter().length());
        if (Disk.ORDER.compare(folder, listing.after()) > 0) {
          items.add(new Listing.Item(folder, 0, null, 0));
        }
        next = index.higherEntry(OBJECTS + folder + PAST_ALL);
      }
    }
    return new Listing.Page(items);
  }

  void put(Batch batch, String key, Entry entry, Condition condition) {
    Entry current = batch.get(OBJECTS + key);
    condition.checkWrite(current);
    if (current != null && !condition.isPresent() && !current.etag().equals(entry.etag())) {
      onRewrite.accept(key);
    }
    batch.put(OBJECTS + key, entry);
  }
}
