package dev.firth.standin.disk;

import dev.firth.runtime.Futures;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The index on disk: numbered files of frames, replayed in order.
 *
 * <p>To compact, the journal skips a number and goes on in a new file, while another thread copies
 * the live index into the skipped one. That copy may catch some later changes and miss others,
 * which is harmless because the new file repeats them all.
 */
final class Journal implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Journal.class);
  private static final int MIN_CHANGES_TO_COMPACT = 50_000;
  private static final int CHANGES_PER_FRAME = 10_000;

  private final Path folder;
  private final Map<String, Entry> index;
  private final Executor blocking;
  private FileChannel tail;
  private long tailNumber;
  private long changesOnDisk;
  private volatile long sequence;
  private CompletableFuture<?> compaction = Futures.done();

  /** Fills the index from the files. */
  Journal(Path folder, BodyFiles bodies, Map<String, Entry> index, Executor blocking)
      throws IOException {
    this.folder = folder;
    this.index = index;
    this.blocking = blocking;
    DurableFiles.createDirectories(folder);
    Map<String, Entry> replayed = new HashMap<>();
    long end = 0;
    for (long number : numbers()) {
      if (end > 0 && end < Files.size(file(tailNumber))) {
        throw new IOException(file(tailNumber) + " is damaged at byte " + end);
      }
      end = Frame.readAll(file(number), bodies, frame -> replay(frame, replayed));
      tailNumber = number;
    }
    // In order, each insertion walks the path of the last, which is still in the cache.
    replayed.entrySet().parallelStream()
        .sorted(Map.Entry.comparingByKey())
        .forEachOrdered(live -> index.put(live.getKey(), live.getValue()));
    tail = openTail();
    // After a kill, the last frame may be only in memory, and reads are about to rely on it.
    tail.truncate(end).force(true);
  }

  /** How many batches this disk has ever taken. */
  long sequence() {
    return sequence;
  }

  void append(List<Change> changes) throws IOException {
    long next = sequence + 1;
    DurableFiles.writeFully(tail, new Frame(next, changes).encode());
    tail.force(false);
    sequence = next;
    changesOnDisk += changes.size();
  }

  /** Call only when the index holds all that was appended. */
  void maybeCompact() throws IOException {
    if (changesOnDisk < MIN_CHANGES_TO_COMPACT + 2L * index.size() || !compaction.isDone()) {
      return;
    }
    tail.close();
    long copyNumber = tailNumber + 1;
    tailNumber += 2;
    tail = openTail();
    changesOnDisk = index.size();
    compaction = CompletableFuture.runAsync(() -> compact(copyNumber), blocking);
  }

  @Override
  public void close() throws IOException {
    compaction.join();
    tail.close();
  }

  private void compact(long number) {
    try {
      Path draft = Files.write(folder.resolve("draft"), new byte[0]);
      copyIndex(draft);
      DurableFiles.publish(draft, file(number));
      // Oldest first: an old file without its successors would bring deleted objects back.
      for (long old : numbers()) {
        if (old < number) {
          Files.delete(file(old));
          DurableFiles.sync(folder);
        }
      }
    } catch (IOException e) {
      LOG.warn("Could not compact {}", folder, e);
    }
  }

  private void copyIndex(Path draft) throws IOException {
    try (FileChannel out = FileChannel.open(draft, StandardOpenOption.WRITE)) {
      List<Change> batch = new ArrayList<>();
      for (Map.Entry<String, Entry> live : index.entrySet()) {
        batch.add(new Change(live.getKey(), live.getValue()));
        if (batch.size() == CHANGES_PER_FRAME) {
          DurableFiles.writeFully(out, new Frame(sequence, batch).encode());
          batch.clear();
        }
      }
      DurableFiles.writeFully(out, new Frame(sequence, batch).encode());
    }
  }

  private void replay(Frame frame, Map<String, Entry> into) {
    sequence = Math.max(sequence, frame.sequence());
    changesOnDisk += frame.changes().size();
    frame.changes().forEach(change -> into.compute(change.name(), (_, _) -> change.entry()));
  }

  private FileChannel openTail() throws IOException {
    FileChannel channel =
        FileChannel.open(file(tailNumber), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    DurableFiles.sync(folder);
    return channel;
  }

  private List<Long> numbers() throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.matches("\\d+"))
          .map(Long::valueOf)
          .sorted()
          .toList();
    }
  }

  private Path file(long number) {
    return folder.resolve(Long.toString(number));
  }
}
