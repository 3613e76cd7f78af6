package dev.firth.ids;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.runtime.MemoryUse;
import dev.firth.store.Storage;
import dev.firth.wire.TableRef;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Write IDs as sorted runs on the store, with their filters in memory. One for an incarnation. */
public final class StoredWriteIds implements WriteIds, AutoCloseable {
  /** A new ID may look at the filter of every run of IDs, so those are kept few. */
  private static final int ID_FAN_IN = 4;

  /** Digests are seldom read and take more bytes, so they are rewritten less often. */
  private static final int DIGEST_FAN_IN = 8;

  /** An heir's packs begin at least this far apart, and the tables in between share the next. */
  private static final long EXTENSION_GAP_MS = 40;

  /** What a pack holds for one cut. It has one run of digests, or none if that would be empty. */
  private record Added(
      SortedRun run, IdSnapshot.Details details, List<IdSnapshot.Digests> digests) {}

  private record Built(String key, byte[] bytes, List<Added> runs) {}

  /** The cuts of several calls of {@link #extend}, which go into one pack. */
  private record Extension(List<HeldIds.Cut> cuts, CompletableFuture<List<IdSnapshot>> stored) {}

  private final Loop loop;
  private final Storage storage;
  private final String incarnation;
  private final Supplier<CompletableFuture<Boolean>> live;
  private final Memory memory;
  private final PackReader reader;
  private final DigestReader digestReader;
  private final MergePolicy idPolicy;
  private final MergePolicy digestPolicy;
  private final List<HeldIds> held = new ArrayList<>();
  private final NavigableSet<Long> unsettled = new TreeSet<>();
  private @Nullable Extension nextExtension;
  private long nextExtensionMs = Long.MIN_VALUE;
  private long packs;
  private boolean closed;

  /** For an incarnation that nothing can replace. */
  public StoredWriteIds(Loop loop, Storage storage, String incarnation, long budgetBytes) {
    this(loop, storage, incarnation, budgetBytes, () -> completedFuture(true));
  }

  /**
   * {@code live} tells, by a read that begins then, whether the incarnation has yet to be frozen.
   */
  public StoredWriteIds(
      Loop loop,
      Storage storage,
      String incarnation,
      long budgetBytes,
      Supplier<CompletableFuture<Boolean>> live) {
    this.live = live;
    this.loop = loop;
    this.storage = storage;
    this.incarnation = incarnation;
    this.memory = new Memory(budgetBytes);
    loop.heap().watch(MemoryUse.WRITE_IDS, memory::used);
    loop.heap().add(memory);
    this.reader = new PackReader(loop, storage, budgetBytes / 4);
    this.digestReader = new DigestReader(loop, reader, budgetBytes / 16);
    this.idPolicy = new MergePolicy(memory.roundBytes() / 32, ID_FAN_IN);
    this.digestPolicy = new MergePolicy(memory.roundBytes() / 32, DIGEST_FAN_IN);
  }

  @Override
  public CompletableFuture<BucketIds> open(
      TableRef table, int bucket, IdSnapshot snapshot, CompletableFuture<Void> allowed) {
    return Futures.map(snapshot.runs(), this::readDirectory)
        .thenCompose(
            runs -> {
              PackDamage damage = new PackDamage(storage.damage(), table.name(), live);
              HeldDigests digests = new HeldDigests(digestReader, damage, snapshot.digests());
              HeldIds ids = new HeldIds(loop, reader, memory, snapshot, runs, digests);
              return readFilters(runs, this::keepFilter)
                  .thenCompose(_ -> allowed)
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
  public CompletableFuture<Void> readAhead(List<IdSnapshot.Run> runs) {
    reader.keepPages();
    return Futures.map(runs, this::readDirectory)
        .thenCompose(read -> readFilters(read, (_, _) -> {}));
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
              open.get(i).stored(cuts.get(i), added.run(), added.details(), added.digests());
            }
          }
          memory.trim(loop.nowMs());
          maybeMerge();
          return snapshots(cuts, runs);
        });
  }

  @Override
  public CompletableFuture<List<IdSnapshot>> checkpointAhead(List<Forecast> forecasts) {
    List<HeldIds.Cut> cuts =
        forecasts.stream()
            .map(it -> ((HeldIds) it.bucket()).cut().followedBy(it.writes()))
            .toList();
    return store(cuts, runs -> snapshots(cuts, runs));
  }

  @Override
  public CompletableFuture<List<IdSnapshot>> extend(List<Tail> tails) {
    return loop.compute(() -> tails.stream().map(StoredWriteIds::cut).toList())
        .thenCompose(this::storeTogether);
  }

  private CompletableFuture<List<IdSnapshot>> storeTogether(List<HeldIds.Cut> cuts) {
    if (cuts.stream().allMatch(cut -> cut.batches().isEmpty())) {
      return completedFuture(snapshots(cuts, List.of()));
    }
    if (nextExtension == null) {
      long nowMs = loop.nowMs();
      if (nowMs >= nextExtensionMs) {
        return storeExtension(cuts);
      }
      List<HeldIds.Cut> all = new ArrayList<>();
      nextExtension =
          new Extension(
              all, loop.sleep(nextExtensionMs - nowMs).thenCompose(_ -> storeExtension(all)));
    }
    int from = nextExtension.cuts().size();
    nextExtension.cuts().addAll(cuts);
    return nextExtension.stored().thenApply(all -> all.subList(from, from + cuts.size()));
  }

  private CompletableFuture<List<IdSnapshot>> storeExtension(List<HeldIds.Cut> cuts) {
    nextExtension = null;
    nextExtensionMs = loop.nowMs() + EXTENSION_GAP_MS;
    return store(cuts, runs -> snapshots(cuts, runs));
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

  /** Reads as many filters as fit in memory. */
  private CompletableFuture<Void> readFilters(List<SortedRun> runs, BiConsumer<Block, byte[]> use) {
    return Futures.each(runs, run -> Futures.each(run.blocks(), b -> readFilter(run, b, use)));
  }

  private CompletableFuture<Void> readFilter(
      SortedRun run, Block block, BiConsumer<Block, byte[]> use) {
    int bytes = block.filterAt.length();
    if (!memory.reserve(bytes)) {
      return Futures.done();
    }
    return reader
        .paged(run.keyOf(block), block.filterAt)
        .whenComplete((_, _) -> memory.pin(-bytes))
        .thenAccept(filter -> use.accept(block, filter));
  }

  private void keepFilter(Block block, byte[] filter) {
    memory.cacheFilter(block, filter);
    memory.trim(loop.nowMs());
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
    List<List<byte[]>> encodedDigests = new ArrayList<>();
    for (HeldIds.Cut cut : cuts) {
      List<Cursor> ids = new ArrayList<>();
      List<Cursor> digests = new ArrayList<>();
      for (Batch batch : cut.batches()) {
        int[] order = batch.order();
        ids.add(batch.ids(order));
        digests.add(batch.digests(order));
      }
      encoded.add(BlockEncoder.unite(ids, IdKey.FIRST, null, blockBytes));
      encodedDigests.add(BlockEncoder.unite(digests, IdKey.FIRST, null, blockBytes));
    }
    PackPart part = new PackPart(pack, 0, encoded);
    List<List<IdSnapshot.Digests>> digestRuns =
        IntStream.range(0, cuts.size())
            .mapToObj(i -> addDigests(part, encodedDigests.get(i)))
            .toList();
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
              new IdSnapshot.Details(part.key(), out.size(), bytes.length, checksum, wallMs, 0),
              digestRuns.get(i)));
      out.writeBytes(bytes);
    }
    return new Built(part.key(), out.toByteArray(), added);
  }

  private static List<IdSnapshot.Digests> addDigests(PackPart part, List<byte[]> blocks) {
    if (blocks.isEmpty()) {
      return List.of();
    }
    SortedRun run = part.addDirectory(part.addDigests(blocks));
    return List.of(new IdSnapshot.Digests(run.name(), run.storedBytes(), 0));
  }

  private static List<IdSnapshot> snapshots(List<HeldIds.Cut> cuts, List<Added> added) {
    Iterator<Added> next = added.iterator();
    List<IdSnapshot> snapshots = new ArrayList<>(cuts.size());
    for (HeldIds.Cut cut : cuts) {
      List<IdSnapshot.Run> runs = new ArrayList<>(cut.stored());
      List<IdSnapshot.Details> recent = new ArrayList<>(cut.recent());
      List<IdSnapshot.Digests> digests = new ArrayList<>(cut.digests());
      if (!cut.batches().isEmpty()) {
        Added latest = next.next();
        runs.add(latest.run().name());
        recent.add(latest.details());
        digests.addAll(latest.digests());
      }
      snapshots.add(
          new IdSnapshot(cut.through(), runs, recent, digests, cut.sha256Only(), cut.homed()));
    }
    return snapshots;
  }

  private static HeldIds.Cut cut(Tail tail) {
    long through = tail.snapshot().through();
    for (Logged logged : tail.writes()) {
      if (logged.write().offset() != through) {
        throw new IllegalStateException(
            "The write IDs of %s bucket %d end at offset %d, but its log goes on at %d"
                .formatted(tail.table(), tail.bucket(), through, logged.write().offset()));
      }
      through += logged.write().rowCount();
    }
    return new HeldIds.Cut(
            tail.snapshot().through(),
            tail.snapshot().runs(),
            tail.snapshot().recent(),
            tail.snapshot().digests(),
            tail.snapshot().sha256Only(),
            tail.snapshot().homed()
                && tail.writes().stream()
                    .noneMatch(logged -> logged.write().digest() == Digest.NONE),
            List.of())
        .followedBy(tail.writes());
  }

  private void maybeMerge() {
    if (closed) {
      return;
    }
    held.removeIf(HeldIds::closed);
    List<MergePolicy.Choice> chosen = new ArrayList<>(idPolicy.choose(held));
    chosen.addAll(digestPolicy.choose(held.stream().map(HeldIds::digests).toList()));
    // The smallest runs of both kinds go into one pack, which spares a quiet node a put each time.
    merge(chosen.stream().filter(choice -> choice.tier() == 0).toList());
    chosen.stream().filter(choice -> choice.tier() > 0).forEach(choice -> merge(List.of(choice)));
  }

  private void merge(List<MergePolicy.Choice> choices) {
    if (choices.isEmpty()) {
      return;
    }
    List<Merge.Job> all = choices.stream().flatMap(choice -> choice.jobs().stream()).toList();
    Futures.logFailure(
        Futures.map(all, this::withDirectories)
            .thenCompose(
                jobs ->
                    withNewPack(pack -> new Merge(loop, storage, reader, memory, pack, jobs).run()))
            .whenComplete((_, _) -> choices.forEach(choice -> choice.end().run()))
            .thenRun(this::maybeMerge)
            .exceptionallyCompose(this::failUnlessReplaced),
        "Merging write IDs");
  }

  /** The packs of an incarnation that has been taken over are collected, and that is no fault. */
  private CompletableFuture<Void> failUnlessReplaced(Throwable error) {
    return closed
        ? Futures.done()
        : live.get().thenCompose(is -> is ? CompletableFuture.failedFuture(error) : Futures.done());
  }

  private CompletableFuture<Merge.Job> withDirectories(Merge.Job job) {
    return job.ofDigests()
        ? Futures.map(
                job.inputs(), run -> job.bucket().checked(run, () -> readDirectory(run.name())))
            .thenApply(inputs -> new Merge.Job(job.bucket(), inputs, job.output()))
        : completedFuture(job);
  }
}
