package dev.firth.ids;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.store.Storage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites several packs as one, in which each bucket has one run of a kind. It works in rounds
 * that each read a bounded amount and write one part, so its memory does not depend on the packs'
 * size.
 */
final class Merge {
  /** One bucket's runs, and the blocks that have been made of them so far. */
  record Job(Runs bucket, List<SortedRun> inputs, List<Block> output) {
    boolean ofDigests() {
      return bucket instanceof HeldDigests;
    }
  }

  /** One object of the new pack, and the blocks that it has for each slice. */
  private record Output(PackPart part, List<List<Block>> blocks) {}

  private record Slice(Job job, IdKey from, @Nullable IdKey to, long bytes, int blockBytes) {}

  private final Loop loop;
  private final Storage storage;
  private final PackReader reader;
  private final Memory memory;

  private final String pack;
  private final List<Job> jobs;
  private final Queue<Slice> slices = new ArrayDeque<>();

  Merge(Loop loop, Storage storage, PackReader reader, Memory memory, String pack, List<Job> jobs) {

    this.loop = loop;
    this.storage = storage;
    this.reader = reader;
    this.memory = memory;
    this.pack = pack;
    this.jobs = jobs;
    jobs.forEach(this::slice);
  }

  CompletableFuture<Void> run() {
    return round(0)
        .whenComplete(
            (_, error) -> {
              for (Job job : jobs) {
                if (error != null || job.bucket().closed()) {
                  memory.discard(job.output());
                }
              }
            });
  }

  private void slice(Job job) {
    long runBytes = job.inputs().stream().mapToLong(SortedRun::storedBytes).sum();
    // A lookup of a digest reads a directory and a block, so neither should be much the larger.
    int blockBytes = memory.blockBytes(job.ofDigests() ? runBytes / 64 : runBytes);
    List<Block> blocks = new ArrayList<>();
    job.inputs().forEach(run -> blocks.addAll(run.blocks()));
    blocks.sort(Comparator.comparing(block -> block.first));
    IdKey from = IdKey.FIRST;
    long bytes = 0;
    for (Block block : blocks) {
      if (bytes >= memory.roundBytes() && block.first.compareTo(from) > 0) {
        slices.add(new Slice(job, from, block.first, bytes, blockBytes));
        from = block.first;
        bytes = 0;
      }
      bytes += block.dataAt.length();
    }
    slices.add(new Slice(job, from, null, bytes, blockBytes));
  }

  private CompletableFuture<Void> round(int number) {
    List<Slice> taken = new ArrayList<>();
    for (long bytes = 0; bytes < memory.roundBytes() && !slices.isEmpty(); ) {
      Slice slice = slices.remove();
      if (!slice.job().bucket().closed()) {
        taken.add(slice);
        bytes += slice.bytes();
      }
    }
    return Futures.map(
            taken,
            slice ->
                Futures.map(
                    slice.job().inputs(),
                    run -> slice.job().bucket().checked(run, () -> read(run, slice))))
        .thenCompose(read -> loop.background(() -> unite(number, taken, read)))
        .thenCompose(
            output -> {
              for (int i = 0; i < taken.size(); i++) {
                taken.get(i).job().output().addAll(output.blocks().get(i));
                memory.adopt(output.blocks().get(i));
              }
              PackPart part = output.part();
              memory.trim(loop.nowMs());
              return slices.isEmpty()
                  ? finish(part)
                  : storage.put(part.key(), part.bytes()).thenCompose(_ -> round(number + 1));
            });
  }

  private CompletableFuture<Cursor> read(SortedRun run, Slice slice) {
    int first = Math.max(0, run.floor(slice.from()));
    int end = slice.to() == null ? run.blocks().size() : run.floor(slice.to()) + 1;
    return Futures.map(
            run.blocks().subList(first, end),
            block ->
                block.data == null
                    ? reader.paged(run.keyOf(block), block.dataAt)
                    : completedFuture(block.data))
        .thenApply(BlockCursor::new);
  }

  private Output unite(int number, List<Slice> taken, List<List<Cursor>> inputs) {
    List<List<byte[]>> encoded = new ArrayList<>();
    for (int i = 0; i < taken.size(); i++) {
      Slice slice = taken.get(i);
      encoded.add(BlockEncoder.unite(inputs.get(i), slice.from(), slice.to(), slice.blockBytes()));
    }
    List<List<byte[]>> ofIds =
        IntStream.range(0, taken.size())
            .mapToObj(i -> taken.get(i).job().ofDigests() ? List.<byte[]>of() : encoded.get(i))
            .toList();
    PackPart part = new PackPart(pack, number, ofIds);
    List<List<Block>> blocks = new ArrayList<>();
    for (int i = 0; i < taken.size(); i++) {
      blocks.add(
          taken.get(i).job().ofDigests() ? part.addDigests(encoded.get(i)) : part.blocks().get(i));
    }
    return new Output(part, blocks);
  }

  private CompletableFuture<Void> finish(PackPart part) {
    List<Job> open = jobs.stream().filter(job -> !job.bucket().closed()).toList();
    if (open.isEmpty()) {
      return Futures.done();
    }
    List<SortedRun> runs = open.stream().map(job -> part.addDirectory(job.output())).toList();
    return storage
        .put(part.key(), part.bytes())
        .thenRun(
            () -> {
              for (int i = 0; i < open.size(); i++) {
                if (!open.get(i).bucket().closed()) {
                  open.get(i).bucket().merged(open.get(i).inputs(), runs.get(i));
                }
              }
              memory.trim(loop.nowMs());
            });
  }
}
