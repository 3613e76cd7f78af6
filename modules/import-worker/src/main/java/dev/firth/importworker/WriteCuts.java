package dev.firth.importworker;

import dev.firth.rowformat.Field;
import dev.firth.rows.TextRows;
import java.nio.ByteBuffer;
import java.util.function.Predicate;

/**
 * Says, after each row, whether a write is full. It weighs the values and not their encoding, so
 * the same files are cut at the same rows after columns have been added, moved or widened.
 *
 * <p>The cuts decide which rows a write ID names. Other weights would need other IDs.
 */
final class WriteCuts implements Predicate<TextRows>, RowWalk {
  private static final int WRITE_BYTES = 1 << 20;

  /** Keeps a write's rows, and so its partitions, under 10,000. */
  private static final int ROW_WEIGHT = 128;

  private long weight;

  @Override
  public boolean test(TextRows rows) {
    ByteBuffer last = rows.lastRow();
    // A pipe's rows are also passed on when it runs dry.
    weight = last.position() == 0 ? 0 : weight;
    weight += ROW_WEIGHT;
    walk(rows.row(), last, last.position());
    return weight >= WRITE_BYTES;
  }

  @Override
  public void leaf(Field field, ByteBuffer row, int from, int to) {
    weight += Math.max(Long.BYTES, to - from);
  }

  @Override
  public void collection(int items) {
    weight += 1L + items;
  }
}
