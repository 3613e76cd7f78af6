package dev.firth.importer;

import java.io.IOException;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Supplier;

/**
 * Lets a piece add to a file that an earlier piece of its part left small, so that many small
 * inputs become a few files of a useful size. Safe for any thread.
 */
final class OpenFiles implements AutoCloseable {
  /** A file with this many bytes of rows is not worth keeping open. */
  private static final long ENOUGH_ROW_BYTES = 32 << 20;

  /** An open file has buffers that grow by doubling, and dictionaries. */
  private static final int COPIES = 3;

  private static final int UPLOADS = 16;

  private record Open(FileSeries series, MemoryBudget.Reservation memory) implements AutoCloseable {
    @Override
    public void close() {
      series.close();
      memory.close();
    }
  }

  private final Supplier<FileSeries> newSeries;
  private final MemoryBudget memory;
  private final Deque<Open> idle = new ConcurrentLinkedDeque<>();

  /** Nobody may wait for this memory, since a file can hold it until its part ends. */
  OpenFiles(Supplier<FileSeries> newSeries, MemoryBudget memory) {
    this.newSeries = newSeries;
    this.memory = memory;
  }

  /** If this fails, the rows of other pieces are lost with it, so the whole attempt must fail. */
  void add(Parallel.Action<FileSeries> piece) throws IOException {
    Open earlier = idle.pollFirst();
    FileSeries series = earlier == null ? newSeries.get() : earlier.series();
    Optional<MemoryBudget.Reservation> room = Optional.empty();
    try {
      try (var _ = earlier == null ? null : earlier.memory()) {
        piece.accept(series);
      }
      if (series.rowBytes() < ENOUGH_ROW_BYTES) {
        room = memory.tryReserve(COPIES * series.rowBytes());
      }
      if (room.isEmpty()) {
        series.finishFile();
      }
    } finally {
      room.ifPresentOrElse(held -> idle.addFirst(new Open(series, held)), series::close);
    }
  }

  /** Passes on every open file, once all pieces are done. */
  void finish() throws IOException {
    Parallel.each(List.copyOf(idle), UPLOADS, open -> open.series().finishFile());
  }

  @Override
  public void close() {
    idle.forEach(Open::close);
    idle.clear();
  }
}
