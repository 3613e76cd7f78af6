package dev.firth.store;

import org.jspecify.annotations.Nullable;

/**
 * One page of a search for the old versions of objects that a versioned bucket keeps.
 *
 * @param firstReplacedMs the earliest time at which one of the page's old versions was overwritten
 *     or deleted, or {@link Long#MAX_VALUE} if it has none
 * @param next null after the last page
 */
public record VersionPage(long firstReplacedMs, @Nullable Cursor next) {
  public static final VersionPage NONE = new VersionPage(Long.MAX_VALUE, null);

  /**
   * The entry after which a search goes on, and when it replaced the next, or 0 if that is unknown.
   */
  public record Cursor(String key, String versionId, long modifiedMs) {}
}
