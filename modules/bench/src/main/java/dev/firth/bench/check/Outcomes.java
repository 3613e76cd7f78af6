package dev.firth.bench.check;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Some of one table's outcomes, packed, since a run has many millions. */
public record Outcomes(int table, PackedLongs records) {
  private static final int WIDTH = 7;
  private static final int PER_CHUNK = 4096;
  private static final List<Outcome.Result> RESULTS = List.of(Outcome.Result.values());

  public void forEach(Consumer<Outcome> action) {
    long[] packed = records.unpack();
    for (int at = 0; at < packed.length; at += WIDTH) {
      long small = packed[at + 5];
      long sizes = packed[at + 6];
      action.accept(
          new Outcome(
              RESULTS.get((int) (small & 3)),
              packed[at],
              (small & 4) != 0,
              packed[at + 1],
              packed[at + 2],
              (int) (sizes >>> 32),
              (int) small >>> 3,
              (int) sizes,
              packed[at + 3],
              packed[at + 4],
              (int) (small >>> 32)));
    }
  }

  /** Gathers a table's outcomes from any thread. */
  public static final class Log {
    private final int table;
    private final List<Outcomes> full = new ArrayList<>();
    private final LongArrayList open = new LongArrayList();

    public Log(int table) {
      this.table = table;
    }

    public synchronized void add(Outcome o) {
      open.add(o.write());
      open.add(o.sent());
      open.add(o.answered());
      open.add(o.offset());
      open.add(o.epoch());
      int flags = (o.bucket() << 3) | (o.resend() ? 4 : 0) | RESULTS.indexOf(o.result());
      open.add(((long) o.owner() << 32) | flags);
      open.add(((long) o.userBytes() << 32) | o.rows());
      if (open.size() == WIDTH * PER_CHUNK) {
        closeChunk();
      }
    }

    /** Removes and returns all that was added. */
    public synchronized List<Outcomes> drain() {
      closeChunk();
      List<Outcomes> chunks = List.copyOf(full);
      full.clear();
      return chunks;
    }

    private void closeChunk() {
      if (!open.isEmpty()) {
        full.add(new Outcomes(table, PackedLongs.of(open.toLongArray(), WIDTH)));
        open.clear();
      }
    }
  }
}
