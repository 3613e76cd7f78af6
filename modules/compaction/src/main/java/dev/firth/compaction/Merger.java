package dev.firth.compaction;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.parquet.Merge;
import dev.firth.parquet.StoredFile;
import dev.firth.rows.EncodedFile;
import dev.firth.rows.ParquetMerger;
import dev.firth.rows.StreamLayout;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Gate;
import dev.firth.runtime.MemoryUse;
import dev.firth.tables.TableFiles;
import dev.firth.tables.TableFiles.NewFile;
import dev.firth.tables.follow.RemovedFiles;
import dev.firth.tables.iceberg.DataKey;
import dev.firth.tables.iceberg.Definition;
import dev.firth.tables.rules.StreamRules;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.PartitionSpec;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads small files and uploads merged ones, for all of a node's tables, in bounded memory. */
public final class Merger {
  private static final Logger LOG = LoggerFactory.getLogger(Merger.class);

  /** Rows that compress well reach this, once decoded, long before their file is large. */
  private static final long FULL_PLAIN_BYTES = 512 << 20;

  /** A merge holds a decoded row group of each input, and takes no more inputs beyond this. */
  private static final long DECODED_BYTES = 48 << 20;

  /** What it takes, for each row of a group, to leave some of them out. */
  private static final long OMITTING_ROW_BYTES = 32;

  /** Rows' times are held as read, as merged, and twice while the file is finished. */
  private static final int TIME_COPIES = 4;

  /**
   * Merged files wait for their upload in direct memory, of which a node has as much as of heap.
   * They may take this much of it, so a node of under 2 GB makes smaller ones.
   */
  private static final long MEMORY_BYTES =
      MemoryUse.MERGED_FILES.limit(Runtime.getRuntime().maxMemory());

  /** A merge of many inputs that reads little ahead needs a request for each row group. */
  private static final long AHEAD_BYTES = Math.clamp(MEMORY_BYTES / 4, Merge.AHEAD_BYTES, 64 << 20);

  /** A file that holds the rows of others. */
  record Merged(List<SmallFile> inputs, NewFile output) {}

  /**
   * One table's compaction, as far as it has got.
   *
   * @param keys every key that an upload was started for
   */
  public record Job(
      Definition table,
      String incarnation,
      List<String> keys,
      List<Merged> merged,
      List<SmallFile> unreadable) {
    public Job(Definition table, String incarnation) {
      this(table, incarnation, new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    }
  }

  private record Input(DataFile file, StoredFile stored, BitSet omitted) {}

  /** Inputs that become one file. */
  private static final class Batch {
    final List<Input> inputs = new ArrayList<>();
    long storedBytes;
    long storedGroupBytes;
    long plainBytes;
    long decodedBytes;

    boolean takes(Input input) {
      return inputs.isEmpty()
          || (!isFull()
              && decodedBytes < DECODED_BYTES
              && input.stored.placesOf(inputs.getFirst().stored).isPresent()
              // Many narrow rows would gain too many nulls from a wide file.
              && input.stored.plainBytesAmong(leaves()) - input.stored.plainBytes()
                  < fullPlainBytes()
              && input.stored.groupBytesAmong(leaves()) - input.stored.groupBytes()
                  < DECODED_BYTES);
    }

    void add(Input input) {
      inputs.add(input);
      storedBytes += input.file.fileSizeInBytes();
      storedGroupBytes += input.stored.storedGroupBytes();
      plainBytes += input.stored.plainBytesAmong(leaves());
      decodedBytes +=
          input.stored.groupBytesAmong(leaves()) + TIME_COPIES * input.stored.timeBytes();
    }

    long fullPlainBytes() {
      return Math.min(FULL_PLAIN_BYTES, Merge.mostPlainBytes(leaves()));
    }

    int leaves() {
      return inputs.getFirst().stored.leaves();
    }

    /** At least a row group of each input is read ahead. */
    long heapBytes() {
      Input first = inputs.getFirst();
      return decodedBytes
          + (first.omitted.isEmpty() ? 0 : OMITTING_ROW_BYTES * first.stored.groupRows())
          + Math.max(storedGroupBytes, Math.min(storedBytes, AHEAD_BYTES))
          + Merge.outputBytes(leaves(), plainBytes);
    }

    /** Whether its file should never be merged again, however few bytes it has. */
    boolean isFull() {
      return storedBytes >= MEMORY_BYTES
          || plainBytes >= fullPlainBytes()
          || (inputs.size() == 1 && decodedBytes >= DECODED_BYTES);
    }
  }

  private final Context context;
  private final ByteBufAllocator allocator;
  private final Gate memory = new Gate(MEMORY_BYTES);
  private final Gate surveyed = new Gate(2 * Slice.FILES);
  private final Gate decoding;
  private final MergeReads reads;

  public Merger(Context context, ByteBufAllocator allocator) {
    this.context = context;
    this.allocator = allocator;
    this.decoding = new Gate(MemoryUse.MERGES.limit(context.loop().heap().heapBytes()));
    this.reads = new MergeReads(context);
  }

  /** Runs a round that holds so many files' entries. A small one waits for no other. */
  <T> CompletableFuture<T> holding(long files, Supplier<CompletableFuture<T>> round) {
    return files <= Survey.REMEMBERED_FILES ? round.get() : surveyed.run(files, round);
  }

  /** A job queues only as many merges as can run at once, so that tables take turns. */
  CompletableFuture<Void> run(Job job, List<Tiers.Merge> merges) {
    Gate turn = new Gate(MEMORY_BYTES);
    return Futures.each(merges, merge -> turn.run(merge.weight(), () -> run(job, merge)));
  }

  /** Uploads a copy of a file that lacks the rows at some positions, but not at all of them. */
  public CompletableFuture<NewFile> copyWithout(
      Job job, TableFiles.LiveFile live, StoredFile stored, BitSet omitted) {
    SmallFile file = SmallFile.of(live, 0);
    Batch batch = new Batch();
    batch.add(new Input(file.live().file(), stored, omitted));
    boolean full =
        DataKey.parse(context.storage().uri(job.table.dataPrefix()), file.uri())
            .map(DataKey::full)
            .orElse(true);
    return memory.run(
        file.bytes(),
        () ->
            merge(job, batch)
                .thenCompose(
                    copy ->
                        upload(
                            job,
                            copy.orElseThrow(
                                () -> new ObstacleException(file.uri() + " is damaged")),
                            full)));
  }

  /** As {@link #copyWithout}, for a copy that no manifest will list. Answers with its size. */
  public CompletableFuture<Long> copyTo(
      String key, Definition table, RemovedFiles.File file, StoredFile stored, BitSet omitted) {
    PartitionSpec none = PartitionSpec.unpartitioned();
    DataFile data =
        DataFiles.builder(none)
            .withPath(file.uri())
            .withFileSizeInBytes(file.bytes())
            .withRecordCount(stored.rows())
            .build();
    Batch batch = new Batch();
    batch.add(new Input(data, stored, omitted));
    return memory.run(
        file.bytes(),
        () ->
            merge(StreamRules.layout(table).in(none), batch)
                .thenCompose(
                    found -> {
                      ByteBuf copy =
                          found
                              .orElseThrow(() -> new ObstacleException(file.uri() + " is damaged"))
                              .bytes();
                      long bytes = copy.readableBytes();
                      return context
                          .storage()
                          .put(key, copy)
                          .whenComplete((_, _) -> copy.release())
                          .thenApply(_ -> bytes);
                    }));
  }

  /** Adds what comes of the merge to the job: a file for each schema that no other includes. */
  private CompletableFuture<Void> run(Job job, Tiers.Merge merge) {
    return memory.run(
        merge.weight(),
        () ->
            Futures.map(merge.files(), file -> reads.tail(file.uri(), file.bytes()))
                .thenCompose(tails -> context.loop().background(() -> open(merge.files(), tails)))
                .thenCompose(
                    inputs -> {
                      Set<String> opened =
                          inputs.stream()
                              .map(input -> input.file.location())
                              .collect(Collectors.toSet());
                      merge.files().stream()
                          .filter(file -> !opened.contains(file.uri()))
                          .forEach(job.unreadable::add);
                      Gate inTurn = new Gate(1);
                      return Futures.each(
                          batches(inputs), batch -> inTurn.run(1, () -> write(job, merge, batch)));
                    }));
  }

  private static List<Input> open(List<SmallFile> files, List<byte[]> tails) {
    List<Input> inputs = new ArrayList<>();
    for (int i = 0; i < files.size(); i++) {
      SmallFile file = files.get(i);
      try {
        if (tails.get(i).length == 0) {
          throw new IllegalArgumentException("It is missing, or not as long as its manifest says");
        }
        StoredFile stored = new StoredFile(tails.get(i), file.bytes());
        if (stored.rows() != file.live().file().recordCount()) {
          throw new IllegalArgumentException("Its rows are not as many as its manifest says");
        }
        inputs.add(new Input(file.live().file(), stored, new BitSet()));
      } catch (IllegalArgumentException unreadable) {
        LOG.warn("Cannot compact {}: {}", file.uri(), unreadable.getMessage());
      }
    }
    return inputs;
  }

  /** A file alone in its schema stays as it is, unless it should be marked as full. */
  private static List<Batch> batches(List<Input> inputs) {
    List<Batch> batches = new ArrayList<>();
    Comparator<Input> widestFirst = Comparator.comparingInt(input -> -input.stored.leaves());
    for (Input input : inputs.stream().sorted(widestFirst).toList()) {
      Batch batch = batches.stream().filter(b -> b.takes(input)).findFirst().orElseGet(Batch::new);
      if (batch.inputs.isEmpty()) {
        batches.add(batch);
      }
      batch.add(input);
    }
    batches.removeIf(batch -> batch.inputs.size() == 1 && !batch.isFull());
    return batches;
  }

  private CompletableFuture<Void> write(Job job, Tiers.Merge merge, Batch batch) {
    Set<String> uris =
        batch.inputs.stream().map(input -> input.file.location()).collect(Collectors.toSet());
    List<SmallFile> inputs =
        merge.files().stream().filter(file -> uris.contains(file.uri())).toList();
    return merge(job, batch)
        .exceptionallyCompose(
            Futures.catching(
                ObstacleException.class,
                tooLarge -> {
                  LOG.warn("Cannot compact {} files: {}", inputs.size(), tooLarge.getMessage());
                  return completedFuture(Optional.<EncodedFile>empty());
                }))
        .thenCompose(
            merged -> {
              if (merged.isEmpty()) {
                job.unreadable.addAll(inputs);
                return Futures.done();
              }
              return upload(job, merged.get(), batch.isFull())
                  .thenAccept(output -> job.merged.add(new Merged(inputs, output)));
            });
  }

  private CompletableFuture<Optional<EncodedFile>> merge(Job job, Batch batch) {
    PartitionSpec spec = job.table.specWithItsColumns(batch.inputs.getFirst().file.specId());
    return merge(StreamRules.layout(job.table).in(spec), batch);
  }

  private CompletableFuture<Optional<EncodedFile>> merge(StreamLayout layout, Batch batch) {
    long heapBytes = batch.heapBytes();
    if (heapBytes > context.loop().heap().largestWorkBytes()) {
      return CompletableFuture.failedFuture(
          new ObstacleException(
              "Copying %s takes %d MiB of heap, which is more than this node can spare. Give the nodes more --memory"
                  .formatted(batch.inputs.getFirst().file.location(), heapBytes >> 20)));
    }
    return decoding.run(
        heapBytes,
        () ->
            context
                .loop()
                .heap()
                .runWhenRoom(
                    context.loop(),
                    MemoryUse.MERGES,
                    heapBytes,
                    () -> merge(layout, batch.inputs)));
  }

  /** Answers with nothing if an input is damaged, and fails if the store does. */
  private CompletableFuture<Optional<EncodedFile>> merge(StreamLayout layout, List<Input> inputs) {
    DataFile first = inputs.getFirst().file;
    List<StoredFile> files = inputs.stream().map(Input::stored).toList();
    return decode(
            () -> {
              Merge merge = ParquetMerger.begin(layout, files, allocator);
              for (int i = 0; i < inputs.size(); i++) {
                merge.omit(i, inputs.get(i).omitted);
              }
              return merge;
            })
        .thenCompose(
            merge ->
                runToEnd(merge, inputs)
                    .thenCompose(
                        _ -> decode(() -> ParquetMerger.finish(merge, layout, first.partition())))
                    .whenComplete((_, _) -> merge.close()))
        .thenApply(Optional::of)
        .exceptionallyCompose(
            Futures.catching(
                UnreadableException.class,
                damaged -> {
                  LOG.warn(
                      "Cannot compact {} and {} more files",
                      first.location(),
                      inputs.size() - 1,
                      damaged.getCause());
                  return completedFuture(Optional.empty());
                }));
  }

  private CompletableFuture<Void> runToEnd(Merge merge, List<Input> inputs) {
    List<Merge.Read> wanted = merge.wanted(AHEAD_BYTES);
    return Futures.map(
            wanted,
            read -> {
              DataFile file = inputs.get(read.input()).file;
              return reads.range(
                  file.location(), file.fileSizeInBytes(), read.position(), read.length());
            })
        .thenCompose(
            ranges ->
                decode(
                    () -> {
                      for (int i = 0; i < wanted.size(); i++) {
                        merge.supply(wanted.get(i), ranges.get(i));
                      }
                      return merge.advance();
                    }))
        .thenCompose(ended -> ended ? Futures.done() : runToEnd(merge, inputs));
  }

  /** Runs a step of a merge off the loop. Whatever it throws is put down to its inputs. */
  private <T> CompletableFuture<T> decode(Supplier<T> step) {
    return context
        .loop()
        .background(
            () -> {
              try {
                return step.get();
              } catch (RuntimeException damaged) {
                throw new UnreadableException(damaged);
              }
            });
  }

  private static final class UnreadableException extends RuntimeException {
    private static final long serialVersionUID = 1;

    UnreadableException(RuntimeException cause) {
      super(cause);
    }
  }

  private CompletableFuture<NewFile> upload(Job job, EncodedFile file, boolean full) {
    String key =
        context
            .storage()
            .quickName(
                () -> DataKey.fresh(job.table.dataPrefix(), context.loop(), job.incarnation, full));
    String uri = context.storage().uri(key);
    job.keys.add(key);
    return context
        .storage()
        .put(key, file.bytes())
        .whenComplete((_, _) -> file.bytes().release())
        .thenCompose(_ -> context.loop().background(() -> NewFile.of(file.spec(), file.at(uri))));
  }
}
