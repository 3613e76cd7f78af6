package dev.firth.ids;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * Looks digests up on the store. Old IDs mostly come back as a writer's whole sequence, whose
 * digests lie side by side, so what was read is shared while in flight and briefly after.
 */
final class DigestReader {
  /** Bounds the requests, and the memory, that a flood of old IDs can take. */
  private static final int MAX_READS = 64;

  private static final long KEEP_MS = 5_000;

  private final Loop loop;
  private final PackReader packs;
  private final long maxKeptBytes;
  private final Map<IdSnapshot.Run, CompletableFuture<SortedRun>> directories = new HashMap<>();
  private final Map<IdSnapshot.Run, CompletableFuture<byte[]>> blocks = new HashMap<>();
  private final Queue<CompletableFuture<Void>> waiting = new ArrayDeque<>();
  private int reads;
  private long keptBytes;

  DigestReader(Loop loop, PackReader packs, long maxKeptBytes) {
    this.loop = loop;
    this.packs = packs;
    this.maxKeptBytes = maxKeptBytes;
  }

  CompletableFuture<List<Digest>> find(IdSnapshot.Run name, IdKey id) {
    return shared(directories, name, bytes -> SortedRun.parse(name, bytes), SortedRun::heapBytes)
        .thenCompose(run -> find(run, id));
  }

  private CompletableFuture<List<Digest>> find(SortedRun run, IdKey id) {
    IdKey first = DigestKeys.first(id);
    IdKey last = DigestKeys.last(id);
    return Futures.map(
            run.blocks().subList(Math.max(0, run.floor(first)), run.floor(last) + 1),
            block -> block(run, block).thenApply(data -> search(data, first, last)))
        .thenApply(numbers -> DigestKeys.decode(numbers.stream().flatMap(List::stream).toList()));
  }

  private CompletableFuture<byte[]> block(SortedRun run, Block block) {
    String key = run.keyOf(block);
    Extent at = block.dataAt;
    IdSnapshot.Run range = new IdSnapshot.Run(key, at.position(), at.length());
    return shared(blocks, range, bytes -> at.verify(key, bytes), bytes -> bytes.length);
  }

  /** The numbers of the block's keys between two that differ only in their numbers. */
  private static List<Long> search(byte[] block, IdKey first, IdKey last) {
    List<Long> found = new ArrayList<>();
    for (Cursor at = BlockCursor.near(block, first);
        at.next() && new IdKey(at.high, at.low, at.first).compareTo(last) <= 0; ) {
      if (at.high == first.high() && at.low == first.low()) {
        long from = Math.max(at.first, first.number());
        for (long i = 0; i <= Math.min(at.last, last.number()) - from; i++) {
          found.add(from + i);
        }
      }
    }
    return found;
  }

  private <T> CompletableFuture<T> shared(
      Map<IdSnapshot.Run, CompletableFuture<T>> known,
      IdSnapshot.Run range,
      Function<byte[], T> parser,
      ToLongFunction<T> size) {
    CompletableFuture<T> read = known.get(range);
    if (read == null) {
      read =
          turn()
              .thenCompose(
                  _ -> packs.range(range.key(), range.position(), Math.toIntExact(range.length())))
              .whenComplete((_, _) -> endTurn())
              .thenApply(parser);
      known.put(range, read);
      Futures.on(
          read,
          value -> keep(size.applyAsLong(value), () -> known.remove(range)),
          _ -> known.remove(range));
    }
    return read;
  }

  private CompletableFuture<Void> turn() {
    if (reads < MAX_READS) {
      reads++;
      return Futures.done();
    }
    CompletableFuture<Void> turn = new CompletableFuture<>();
    waiting.add(turn);
    return turn;
  }

  private void endTurn() {
    CompletableFuture<Void> next = waiting.poll();
    if (next == null) {
      reads--;
    } else {
      loop.execute(() -> next.complete(null));
    }
  }

  private void keep(long bytes, Runnable forget) {
    if (keptBytes + bytes > maxKeptBytes) {
      forget.run();
      return;
    }
    keptBytes += bytes;
    loop.schedule(
        KEEP_MS,
        () -> {
          forget.run();
          keptBytes -= bytes;
        });
  }
}
