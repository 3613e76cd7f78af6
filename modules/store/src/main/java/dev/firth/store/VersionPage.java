package dev.firth.store;

import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One page of a search for the old versions of objects that a versioned bucket keeps.
 *
 * @param firstReplacedMs the earliest time at which one of the page's old versions was overwritten
 *     or deleted, or {@link Long#MAX_VALUE} if it has none
 * @param undated by key, when the old versions were written whose replacement has no sure time.
 *     While versioning is suspended, each put or delete renews the entry that replaced them.
 * @param next null after the last page
 */
public record VersionPage(long firstReplacedMs, Map<String, Long> undated, @Nullable Cursor next) {
  public static final VersionPage NONE = new VersionPage(Long.MAX_VALUE, Map.of(), null);

  /**
   * The entry after which a search goes on, and when that entry was written.
   *
   * @param renewable whether it may have taken the place of an earlier put or delete
   */
  public record Cursor(String key, String versionId, long modifiedMs, boolean renewable) {}

  /** Whether an old version was replaced by this time or, for some keys, may have been. */
  public boolean hasAnyFrom(long storeMs, Predicate<String> evenInDoubt) {
    return firstReplacedMs <= storeMs
        || undated.entrySet().stream()
            .anyMatch(one -> one.getValue() <= storeMs && evenInDoubt.test(one.getKey()));
  }
}
