package dev.firth.cli.table;

import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** Reads several pieces at once, in bounded memory, and passes their output on in order. */
final class ReadAhead {
  /** Even on one core, several hide the store's latency. */
  private static final int MOST_PIECES = Math.max(16, Runtime.getRuntime().availableProcessors());

  /** A piece's output may be this many times its size before it waits for its turn. */
  private static final int EXPANSION = 8;

  private static final long MOST_BYTES =
      Math.min(256 << 20, Runtime.getRuntime().maxMemory() / (6 * EXPANSION));

  interface Sink {
    void add(byte[] output) throws InterruptedException;
  }

  interface Reader<T> {
    void read(T piece, Sink sink) throws InterruptedException;
  }

  private ReadAhead() {}

  /** Goes on until the consumer declines. A piece's failure is thrown in its turn. */
  static <T> void run(
      List<T> pieces, ToLongFunction<T> size, Reader<T> reader, Predicate<byte[]> wantsMore) {
    Queue<T> waiting = new ArrayDeque<>(pieces);
    Queue<Reading> started = new ArrayDeque<>();
    long bytes = 0;
    try {
      // The first piece starts alone, since it often has all the rows that are wanted.
      for (int most = 1; !waiting.isEmpty() || !started.isEmpty(); most = MOST_PIECES) {
        while (!waiting.isEmpty() && started.size() < most && bytes < MOST_BYTES) {
          T piece = waiting.remove();
          started.add(new Reading(piece, size.applyAsLong(piece), reader));
          bytes += size.applyAsLong(piece);
        }
        byte[] output = started.element().take();
        if (output.length == 0) {
          bytes -= started.remove().size;
        } else if (!wantsMore.test(output)) {
          return;
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new UncheckedIOException(new InterruptedIOException("Stopped"));
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    } finally {
      started.forEach(reading -> reading.task.cancel(true));
    }
  }

  private static final class Reading implements Sink {
    final long size;
    final FutureTask<?> task;
    private final int capacity;
    private final Semaphore room;

    /** It ends with an empty array. */
    private final BlockingQueue<byte[]> outputs = new LinkedBlockingQueue<>();

    <T> Reading(T piece, long size, Reader<T> reader) {
      this.size = size;
      capacity = EXPANSION * Math.clamp(size, 1, BlockFile.BLOCK_BYTES);
      room = new Semaphore(capacity);
      task =
          new FutureTask<>(
              () -> {
                try {
                  reader.read(piece, this);
                  return piece;
                } finally {
                  outputs.add(new byte[0]);
                }
              });
      Thread.startVirtualThread(task);
    }

    @Override
    public void add(byte[] output) throws InterruptedException {
      if (output.length > 0) {
        room.acquire(Math.min(capacity, output.length));
        outputs.add(output);
      }
    }

    byte[] take() throws InterruptedException, ExecutionException {
      byte[] output = outputs.take();
      room.release(Math.min(capacity, output.length));
      if (output.length == 0) {
        task.get();
      }
      return output;
    }
  }
}
