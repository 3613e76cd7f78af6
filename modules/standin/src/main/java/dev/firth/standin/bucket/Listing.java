package dev.firth.standin.bucket;

import dev.firth.standin.disk.Disk;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A request for up to {@code limit} items that sort after a key. With a delimiter, the keys that
 * have it beyond the prefix are rolled up into folders.
 */
public record Listing(String prefix, String delimiter, String after, int limit) {
  /** An object or, with no ETag, a folder. */
  public record Item(String key, long size, @Nullable String etag, long modifiedMs) {}

  /** The answer of one process, or of all. */
  public record Page(List<Item> items) {}

  /** Combines the pages of several processes, which may each hold keys of the same folder. */
  public Page merge(List<Page> pages) {
    TreeMap<String, Item> all = new TreeMap<>(Disk.ORDER);
    pages.forEach(page -> page.items().forEach(item -> all.put(item.key(), item)));
    return new Page(all.values().stream().limit(limit).toList());
  }
}
