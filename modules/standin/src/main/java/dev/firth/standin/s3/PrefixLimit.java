package dev.firth.standin.s3;

import dev.firth.store.s3.Layout;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * S3's limit on writes a second to one prefix, where a prefix is a key up to its last slash. When a
 * prefix is spread over the processes, each allows its share.
 */
public final class PrefixLimit {
  private final int writesPerSecond;
  private final Layout layout;
  private final Map<String, Integer> writes = new HashMap<>();
  private long second;

  /** Zero is no limit. */
  public PrefixLimit(int writesPerSecond, Layout layout) {
    this.writesPerSecond = writesPerSecond;
    this.layout = layout;
  }

  boolean allowsWrite(String key) {
    if (writesPerSecond == 0) {
      return true;
    }
    String prefix = key.substring(0, key.lastIndexOf('/') + 1);
    int sharers = layout.holderOfAll(prefix).isPresent() ? 1 : layout.endpoints().size();
    return count(prefix) <= Math.ceilDiv(writesPerSecond, sharers);
  }

  private synchronized int count(String prefix) {
    long now = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime());
    if (now != second) {
      second = now;
      writes.clear();
    }
    return writes.merge(prefix, 1, Integer::sum);
  }
}
