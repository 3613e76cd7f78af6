package dev.firth.server.ingest;

import dev.firth.wire.Ask;
import dev.firth.wire.Limits;
import dev.firth.wire.Share;
import dev.firth.wire.TableRef;

/**
 * Where a sender's last write went. A node must ask for room before it has read the next one, and
 * expects that to go the same way.
 *
 * @param spread see {@link Share#spread}
 * @param rowBytes the write's size once converted
 * @param sentBytes its size as it was sent
 */
public record Destination(
    TableRef table, int bucket, boolean spread, long rowBytes, long sentBytes) {
  public static Destination of(Share share, long sentBytes) {
    return new Destination(
        share.table(), share.bucket(), share.spread(), share.rows().remaining(), sentBytes);
  }

  /** The ask for so many more writes like it. The sizes are as they will be sent. */
  Ask ask(int writes, long bytes, long firstBytes, long waitedMs) {
    double growth = (double) rowBytes / Math.max(1, sentBytes);
    int first = Math.clamp((long) (firstBytes * growth), 1, Limits.WRITE_BYTES);
    long all = Math.max(first, (long) (bytes * growth));
    return new Ask(table, bucket, writes, all, first, waitedMs, spread);
  }
}
