package dev.firth.upkeep;

import dev.firth.rows.EncodedFile;
import dev.firth.rows.ParquetMerger;
import dev.firth.rows.StreamLayout;
import dev.firth.rows.parquet.StoredFile;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Gate;
import dev.firth.store.Blob;
import dev.firth.tables.DataKey;
import dev.firth.tables.Definition;
import dev.firth.tables.TableFiles.NewFile;
import dev.firth.tables.rules.StreamRules;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.iceberg.DataFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads small files and uploads merged ones, for all of a node's tables, in bounded memory. */
final class Merger {
  private static final Logger LOG = LoggerFactory.getLogger(Merger.class);

  /** Rows that compress well reach this, once decoded, long before their file is large. */
  private static final long FULL_PLAIN_BYTES = 40 << 20;

  private static final long MEMORY_BYTES = 3 * Tiers.MERGE_BYTES;

  /** At 125 ms each, these read 2,000 tiny files a second, about what half a core can merge. */
  private static final int READS_AT_ONCE = 256;

  /** A read counts once more for each so many bytes, which leaves the link to the writes. */
  private static final int READ_BYTES = 32 << 10;

  private static final int MOST_PER_READ = 8;

  /** A file that holds the rows of others. */
  record Merged(List<SmallFile> inputs, NewFile output) {}

  /**
   * One table's compaction, as far as it has got.
   *
   * @param keys every key that an upload was started for
   */
  record Job(
      Definition table,
      String incarnation,
      List<String> keys,
      List<Merged> merged,
      List<SmallFile> unreadable) {
    Job(Definition table, String incarnation) {
      this(table, incarnation, new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    }
  }

  private record Input(SmallFile file, StoredFile stored) {}

  private final Context context;
  private final ByteBufAllocator allocator;
  private final Gate memory = new Gate(MEMORY_BYTES);
  private final Gate surveyed = new Gate(2 * Slice.FILES);
  private final Gate reads = new Gate(READS_AT_ONCE);

  Merger(Context context, ByteBufAllocator allocator) {
    this.context = context;
    this.allocator = allocator;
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

  /** Adds what comes of the merge to the job: a file for each schema that its inputs are in. */
  private CompletableFuture<Void> run(Job job, Tiers.Merge merge) {
    return memory.run(
        merge.weight(),
        () ->
            Futures.map(merge.files(), this::read)
                .thenCompose(blobs -> context.loop().background(() -> open(merge.files(), blobs)))
                .thenCompose(
                    inputs -> {
                      Set<String> opened =
                          inputs.stream()
                              .map(input -> input.file.uri())
                              .collect(Collectors.toSet());
                      merge.files().stream()
                          .filter(file -> !opened.contains(file.uri()))
                          .forEach(job.unreadable::add);
                      return Futures.each(batches(inputs), batch -> write(job, batch));
                    }));
  }

  private CompletableFuture<Optional<Blob>> read(SmallFile file) {
    String key = context.storage().key(file.uri()).orElseThrow();
    long weight = Math.min(MOST_PER_READ, 1 + file.bytes() / READ_BYTES);
    return reads.run(weight, () -> context.storage().getRange(key, 0, (int) file.bytes()));
  }

  private static List<Input> open(List<SmallFile> files, List<Optional<Blob>> blobs) {
    List<Input> inputs = new ArrayList<>();
    for (int i = 0; i < files.size(); i++) {
      SmallFile file = files.get(i);
      try {
        Blob blob = blobs.get(i).orElseThrow(() -> new IllegalArgumentException("It is missing"));
        StoredFile stored = new StoredFile(blob.bytes());
        if (stored.rows() != file.live().file().recordCount()) {
          throw new IllegalArgumentException("Its rows are not as many as its manifest says");
        }
        inputs.add(new Input(file, stored));
      } catch (IllegalArgumentException unreadable) {
        LOG.warn("Cannot compact {}: {}", file.uri(), unreadable.getMessage());
      }
    }
    return inputs;
  }

  /** A file alone in its schema stays as it is, unless it should be marked as full. */
  private static List<List<Input>> batches(List<Input> inputs) {
    List<List<Input>> batches = new ArrayList<>();
    List<Input> left = inputs;
    while (!left.isEmpty()) {
      List<Input> batch = new ArrayList<>();
      List<Input> others = new ArrayList<>();
      long plainBytes = 0;
      for (Input input : left) {
        boolean fits =
            plainBytes < FULL_PLAIN_BYTES && input.stored.hasSchemaOf(left.getFirst().stored);
        (fits ? batch : others).add(input);
        plainBytes += fits ? input.stored.plainBytes() : 0;
      }
      if (batch.size() > 1 || isFull(batch)) {
        batches.add(batch);
      }
      left = others;
    }
    return batches;
  }

  private static boolean isFull(List<Input> batch) {
    return batch.stream().mapToLong(input -> input.stored.plainBytes()).sum() >= FULL_PLAIN_BYTES;
  }

  private CompletableFuture<Void> write(Job job, List<Input> batch) {
    List<SmallFile> inputs = batch.stream().map(Input::file).toList();
    return context
        .loop()
        .background(() -> merge(job.table, batch))
        .thenCompose(
            merged -> {
              if (merged.isEmpty()) {
                job.unreadable.addAll(inputs);
                return Futures.done();
              }
              return upload(job, merged.get(), isFull(batch))
                  .thenAccept(output -> job.merged.add(new Merged(inputs, output)));
            });
  }

  private Optional<EncodedFile> merge(Definition table, List<Input> batch) {
    DataFile first = batch.getFirst().file.live().file();
    StreamLayout layout = StreamRules.layout(table).in(table.spec(first.specId()));
    try {
      List<StoredFile> files = batch.stream().map(Input::stored).toList();
      return Optional.of(ParquetMerger.merge(layout, first.partition(), files, allocator));
    } catch (RuntimeException damaged) {
      LOG.warn("Cannot compact {} and {} more files", first.location(), batch.size() - 1, damaged);
      return Optional.empty();
    }
  }

  private CompletableFuture<NewFile> upload(Job job, EncodedFile file, boolean full) {
    String key = DataKey.fresh(job.table.dataPrefix(), context.loop(), job.incarnation, full);
    String uri = context.storage().uri(key);
    job.keys.add(key);
    return context
        .storage()
        .put(key, file.bytes())
        .whenComplete((_, _) -> file.bytes().release())
        .thenCompose(_ -> context.loop().background(() -> NewFile.of(file.spec(), file.at(uri))));
  }
}
