package dev.firth.cluster.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Futures;
import dev.firth.store.Blob;
import dev.firth.store.DamagedException;
import dev.firth.store.Storage;
import java.util.HexFormat;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Tells from the index of any log's segment whether a table has a part in it. */
public final class SegmentSearch {
  private SegmentSearch() {}

  /** True also of a segment that is damaged or gone, since nothing is known of it. */
  public static CompletableFuture<Boolean> mayHaveRows(Storage storage, String key, UUID table) {
    return storage
        .getRange(key, 0, Segment.HEADER_BYTES)
        .thenCompose(
            header ->
                header.isEmpty()
                    ? completedFuture(header)
                    : storage.getRange(key, 0, Segment.frontBytes(key, header.get().bytes())))
        .thenApply(front -> front.isEmpty() || hasPart(key, front.get(), table))
        .exceptionallyCompose(Futures.catching(DamagedException.class, _ -> completedFuture(true)));
  }

  private static boolean hasPart(String key, Blob front, UUID table) {
    long slot = HexFormat.fromHexDigitsToLong(key.substring(key.lastIndexOf('/') + 1));
    return Segment.decode(key, slot, front).parts().stream()
        .anyMatch(part -> part.table().uuid().equals(table));
  }
}
