package dev.firth.ids;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.store.Storage;
import dev.firth.wire.TableRef;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Write IDs as sorted runs on the store, with their filters in memory. One for an incarnation. */
public final class StoredWriteIds implements WriteIds, AutoCloseable {
  /** What a pack holds for one cut. */
  private record Added(SortedRun run, IdSnapshot.Details details) {}

  private record Built(String key, byte[] bytes, List<Added> runs) {}

  private final Loop loop;
  private final Storage storage;
  private final String incarnation;
  private final Memory memory;
  private final PackReader reader;
  private final MergePolicy policy;
  private final List<HeldIds> held = new ArrayList<>();
  private final NavigableSet<Long> unsettled = new TreeSet<>();
  private long packs;
  private boolean closed;

  public StoredWriteIds(Loop loop, Storage storage, String incarnation, long budgetBytes) {
    this.loop = loop;
    this.storage = storage;
    this.incarnation = incarnation;
    this.memory = new Memory(budgetBytes);
    this.reader = new PackReader(loop, storage, budgetBytes / 4);
    this.policy = new MergePolicy(memory.roundBytes() / 32);
  }

  @Override
  public CompletableFuture<BucketIds> open(TableRef table, int bucket, IdSnapshot snapshot) {
    return Futures.map(snapshot.runs(), this::readDirectory)
        .thenCompose(
            runs -> {
              HeldIds ids = new HeldIds(loop, reader, memory, snapshot, runs);
              return Futures.each(runs, run -> Futures.each(run.blocks(), b -> readFilter(run, b)))
                  .whenComplete(
                      (_, error) -> {
                        if (error == null) {
                          held.add(ids);
                        } else {
                          ids.close();
                        }
                      })
                  .thenApply(_ -> ids);
            });
  }

  @Override
  public CompletableFuture<List<IdSnapshot>> checkpoint(List<BucketIds> buckets) {
    List<HeldIds> open = buckets.stream().map(HeldIds.class::cast).toList();
    List<HeldIds.Cut> cuts = open.stream().map(HeldIds::cut).toList();
    return store(
        cuts,
        runs -> {
          Iterator<Added> next = runs.iterator();
          for (int i = 0; i < cuts.size(); i++) {
            if (!cuts.get(i).batches().isEmpty()) {
              Added added = next.next();
              open.get(i).stored(cuts.get(i), added.run(), added.details());
            }
          }
          memory.trim(loop.nowMs());
          maybeMerge();
          return snapshots(cuts, runs);
        });
  }

  @Override
  public CompletableFuture<List<IdSnapshot>> extend(List<Tail> tails) {
    return loop.compute(() -> tails.stream().map(StoredWriteIds::cut).toList())
        .thenCompose(cuts -> store(cuts, runs -> snapshots(cuts, runs)));
  }

  @Override
  public long settledPacks() {
    return unsettled.isEmpty() ? packs : unsettled.first();
  }

  /** The memory that counts against the budget. */
  public long usedBytes() {
    return memory.used();
  }

  /** Closes every bucket, and starts no more merges. */
  @Override
  public void close() {
    closed = true;
    held.forEach(HeldIds::close);
    held.clear();
  }

  private CompletableFuture<SortedRun> readDirectory(IdSnapshot.Run name) {
    return reader
        .paged(name.key(), name.position(), Math.toIntExact(name.length()))
        .thenApply(directory -> SortedRun.parse(name, directory));
  }

  private CompletableFuture<Void> readFilter(SortedRun run, Block block) {
    int bytes = block.filterAt.length();
    if (!memory.reserve(bytes)) {
      return Futures.done();
    }
    return reader
        .paged(run.keyOf(block), block.filterAt)
        .whenComplete((_, _) -> memory.pin(-bytes))
        .thenAccept(
            filter -> {
              memory.cacheFilter(block, filter);
              memory.trim(loop.nowMs());
            });
  }

  /** Writes one pack, with a run for each cut that has batches. */
  private <T> CompletableFuture<T> store(List<HeldIds.Cut> cuts, Function<List<Added>, T> use) {
    List<HeldIds.Cut> changed = cuts.stream().filter(cut -> !cut.batches().isEmpty()).toList();
    if (changed.isEmpty()) {
      return completedFuture(use.apply(List.of()));
    }
    int blockBytes = memory.blockBytes(0);
    long wallMs = loop.wallMs();
    return withNewPack(
        pack ->
            loop.compute(() -> build(pack, changed, blockBytes, wallMs))
                .thenCompose(
                    built ->
                        storage
                            .put(built.key(), built.bytes())
                            .thenApply(_ -> use.apply(built.runs()))));
  }

  private <T> CompletableFuture<T> withNewPack(Function<String, CompletableFuture<T>> work) {
    long number = packs++;
    unsettled.add(number);
    return work.apply(Packs.name(incarnation, number))
        .whenComplete((_, _) -> unsettled.remove(number));
  }

  private static Built build(String pack, List<HeldIds.Cut> cuts, int blockBytes, long wallMs) {
    List<List<byte[]>> encoded = new ArrayList<>();
    for (HeldIds.Cut cut : cuts) {
      List<Cursor> sorted = cut.batches().stream().map(Batch::sorted).toList();
      encoded.add(BlockEncoder.unite(sorted, IdKey.FIRST, null, blockBytes));
    }
    PackPart part = new PackPart(pack, 0, encoded);
    List<SortedRun> runs = part.blocks().stream().map(part::addDirectory).toList();
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    out.writeBytes(part.bytes());
    List<Added> added = new ArrayList<>();
    for (int i = 0; i < cuts.size(); i++) {
      byte[] bytes = Batch.encode(cuts.get(i).batches());
      int checksum = Extent.checksum(bytes, bytes.length);
      added.add(
          new Added(
              runs.get(i),
              new IdSnapshot.Details(part.key(), out.size(), bytes.length, checksum, wallMs)));
      out.writeBytes(bytes);
    }
    return new Built(part.key(), out.toByteArray(), added);
  }

  private static List<IdSnapshot> snapshots(List<HeldIds.Cut> cuts, List<Added> added) {
    Iterator<Added> next = added.iterator();
    List<IdSnapshot> snapshots = new ArrayList<>(cuts.size());
    for (HeldIds.Cut cut : cuts) {
      List<IdSnapshot.Run> runs = new ArrayList<>(cut.stored());
      List<IdSnapshot.Details> recent = new ArrayList<>(cut.recent());
      if (!cut.batches().isEmpty()) {
        Added latest = next.next();
        runs.add(latest.run().name());
        recent.add(latest.details());
      }
      snapshots.add(new IdSnapshot(cut.through(), runs, recent));
    }
    return snapshots;
  }

  private static HeldIds.Cut cut(Tail tail) {
    Batch batch = new Batch(tail.writes().size());
    long through = tail.snapshot().through();
    for (Logged logged : tail.writes()) {
      if (logged.write().offset() != through) {
        throw new IllegalStateException(
            "The write IDs of %s bucket %d end at offset %d, but its log goes on at %d"
                .formatted(tail.table(), tail.bucket(), through, logged.write().offset()));
      }
      batch.add(IdKey.of(logged.id()), logged.write());
      through += logged.write().rowCount();
    }
    return new HeldIds.Cut(
        through,
        tail.snapshot().runs(),
        tail.snapshot().recent(),
        batch.size() == 0 ? List.of() : List.of(batch));
  }

  private void maybeMerge() {
    if (closed) {
      return;
    }
    held.removeIf(HeldIds::closed);
    for (MergePolicy.Choice choice : policy.choose(held)) {
      Futures.logFailure(
          withNewPack(pack -> new Merge(loop, storage, reader, memory, pack, choice.jobs()).run())
              .whenComplete((_, _) -> policy.ended(choice))
              .thenRun(this::maybeMerge),
          "Merging write IDs");
    }
  }
}
