package dev.firth.server.ingest;

import dev.firth.wire.Ask;
import dev.firth.wire.Limits;
import dev.firth.wire.TableRef;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * How a sender's last write fell among a table's buckets. A node must ask for room before it has
 * read the next one, and expects that to fall the same way.
 *
 * @param bytesByBucket the rows that each bucket got
 * @param sentBytes the write's size as it was sent
 */
public record Spread(TableRef table, Map<Integer, Integer> bytesByBucket, long sentBytes) {
  public static Spread of(Write write, long sentBytes) {
    Map<Integer, Integer> bytes = HashMap.newHashMap(write.parts().size());
    write.parts().forEach(part -> bytes.put(part.bucket(), part.bytes().remaining()));
    return new Spread(write.target().table().ref(), bytes, Math.max(1, sentBytes));
  }

  /** The asks for so many more writes like it. The sizes are as they will be sent. */
  List<Ask> asks(int writes, long bytes, long firstBytes, long waitedMs) {
    List<Ask> asks = new ArrayList<>(bytesByBucket.size());
    bytesByBucket.forEach(
        (bucket, own) -> {
          double part = (double) own / sentBytes;
          int first = Math.clamp((long) (firstBytes * part), 1, Limits.WRITE_BYTES);
          long all = Math.max(first, (long) (bytes * part));
          asks.add(new Ask(table, bucket, writes, all, first, waitedMs));
        });
    return asks;
  }
}
