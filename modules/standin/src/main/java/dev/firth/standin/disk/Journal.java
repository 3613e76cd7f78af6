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
 * which is harmless because the new file repeats them all. So copies have the odd numbers.
 *
 * <p>Frames are numbered without a gap, and a copy gives its number only in its last frame. So
 * whatever is lost shows as a gap, or as an end before the last frame that was confirmed.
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
  private long tailEnd;
  private long changesOnDisk;
  private volatile long sequence;
  private CompletableFuture<?> compaction = Futures.done();

  /** Fills the index from the files, which must reach the frame that was last confirmed. */
  Journal(
      Path folder, long confirmed, BodyFiles bodies, Map<String, Entry> index, Executor blocking)
      throws IOException {
    this.folder = folder;
    this.index = index;
    this.blocking = blocking;
    Map<String, Entry> replayed = new HashMap<>();
    List<Long> numbers = Files.isDirectory(folder) ? numbers(folder) : List.of();
    if (numbers.isEmpty()) {
      throw new IOException("The journal is missing from " + folder);
    }
    long lastCopy = numbers.stream().filter(Journal::isCopy).reduce(0L, Math::max);
    for (long number : numbers) {
      if (number >= lastCopy) {
        replay(number, bodies, replayed);
      }
    }
    if (isCopy(tailNumber) || sequence < confirmed) {
      throw new IOException(
          "%s is damaged: it ends at change %d, and had reached %d"
              .formatted(folder, sequence, confirmed));
    }
    // Past its first frame, only a folder of 0.2.0 has no record of what was confirmed.
    if (confirmed == 0 && sequence > 0 && tailEnd < Files.size(file(tailNumber))) {
      throw new IOException(
          ("%s is damaged, or a power loss or a full disk has cut its last write short. Nothing records which. "
                  + "Restore it, or to go on without that write, truncate it to %d bytes")
              .formatted(file(tailNumber), tailEnd));
    }
    // In order, each insertion walks the path of the last, which is still in the cache.
    replayed.entrySet().parallelStream()
        .sorted(Map.Entry.comparingByKey())
        .forEachOrdered(live -> index.put(live.getKey(), live.getValue()));
    tail = open(tailNumber);
    // After a kill, the last frame may be only in memory, and reads are about to rely on it.
    dropTornEnd();
  }

  /** Makes an empty journal, so that one with no file is known to be damaged. */
  static void create(Path folder) throws IOException {
    DurableFiles.createDirectories(folder);
    if (numbers(folder).isEmpty()) {
      DurableFiles.replace(folder.resolve("0"), new byte[0]);
    }
  }

  /** How many batches this disk has ever taken. */
  long sequence() {
    return sequence;
  }

  /** If this fails, a restart may or may not find the changes, until {@link #dropTornEnd}. */
  void append(List<Change> changes) throws IOException {
    long next = sequence + 1;
    DurableFiles.writeFully(tail, new Frame(next, changes).encode());
    tail.force(false);
    tailEnd = tail.size();
    sequence = next;
    changesOnDisk += changes.size();
  }

  /** Removes what an append that failed, or that a crash cut short, has left. */
  void dropTornEnd() throws IOException {
    tail.truncate(tailEnd).force(true);
  }

  /** Call only when the index holds all that was appended. */
  void maybeCompact() throws IOException {
    if (changesOnDisk < MIN_CHANGES_TO_COMPACT + 2L * index.size() || !compaction.isDone()) {
      return;
    }
    long copyNumber = tailNumber + 1;
    long copied = sequence;
    FileChannel full = tail;
    tail = open(tailNumber + 2);
    tailNumber += 2;
    tailEnd = 0;
    changesOnDisk = index.size();
    compaction = CompletableFuture.runAsync(() -> compact(copyNumber, copied), blocking);
    full.close();
  }

  @Override
  public void close() throws IOException {
    compaction.join();
    tail.close();
  }

  private void compact(long number, long copied) {
    try {
      Path draft = Files.write(folder.resolve("draft"), new byte[0]);
      copyIndex(draft, copied);
      DurableFiles.publish(draft, file(number));
      for (long old : numbers(folder)) {
        if (old < number) {
          Files.delete(file(old));
        }
      }
    } catch (IOException e) {
      LOG.warn("Could not compact {}", folder, e);
    }
  }

  private void copyIndex(Path draft, long copied) throws IOException {
    try (FileChannel out = FileChannel.open(draft, StandardOpenOption.WRITE)) {
      List<Change> batch = new ArrayList<>();
      for (Map.Entry<String, Entry> live : index.entrySet()) {
        batch.add(new Change(live.getKey(), live.getValue()));
        if (batch.size() == CHANGES_PER_FRAME) {
          DurableFiles.writeFully(out, new Frame(0, batch).encode());
          batch.clear();
        }
      }
      DurableFiles.writeFully(out, new Frame(copied, batch).encode());
    }
  }

  private void replay(long number, BodyFiles bodies, Map<String, Entry> into) throws IOException {
    Path file = file(number);
    tailNumber = number;
    tailEnd =
        Frame.readAll(
            file,
            bodies,
            frame -> {
              if (!isCopy(number) && frame.sequence() > sequence + 1) {
                throw new IOException(
                    "%s is damaged: changes are missing between %d and %d"
                        .formatted(folder, sequence, frame.sequence()));
              }
              sequence = Math.max(sequence, frame.sequence());
              changesOnDisk += frame.changes().size();
              for (Change change : frame.changes()) {
                into.compute(change.name(), (_, _) -> change.entry());
              }
            });
    // A copy was whole before it got its name, so it has no torn end.
    if (isCopy(number) && (tailEnd == 0 || tailEnd < Files.size(file))) {
      throw new IOException(file + " is damaged at byte " + tailEnd);
    }
  }

  private static boolean isCopy(long number) {
    return number % 2 == 1;
  }

  private FileChannel open(long number) throws IOException {
    Files.write(file(number), new byte[0], StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    DurableFiles.sync(folder);
    return FileChannel.open(file(number), StandardOpenOption.APPEND);
  }

  private static List<Long> numbers(Path folder) throws IOException {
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
