package dev.firth.client;

import static java.util.Objects.requireNonNull;

import dev.firth.client.schema.Snapshot;
import dev.firth.wire.FirthException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Checks and encodes the rows of one write as they come, and keeps a copy of their values in case
 * the table changes before the write is answered. For one thread.
 */
public final class RowsBuilder {
  /** What a copied value takes in memory besides its own bytes. */
  private static final int VALUE_BYTES = 48;

  record Values(List<Object> rows, long bytes) implements Rows.Source {
    /** See {@link Snapshot#asText}. */
    Values asText() {
      return new Values(
          rows.stream().map(row -> requireNonNull(Snapshot.asText(row))).toList(), bytes);
    }

    @Override
    public Rows encode(TableLayout layout) {
      return RowsEncoder.of(layout, rows).build(this);
    }
  }

  private final TableLayout first;
  private final List<Object> rows = new ArrayList<>();
  private RowsEncoder encoder;

  public RowsBuilder(TableLayout layout) {
    first = layout;
    encoder = new RowsEncoder(layout);
  }

  /**
   * Adds a row: a {@link Map} from column names to values, or a record. Before refusing one, it
   * asks whether the table has changed. A row that is refused leaves the builder as it was.
   */
  public RowsBuilder add(Object row) {
    addCopy(Snapshot.ofRow(row));
    return this;
  }

  void addCopy(Object copy) {
    try {
      encoder.add(copy);
    } catch (FirthException misfit) {
      TableLayout latest = misfit.code().isMisfit() ? first.latest() : encoder.layout;
      if (latest.hasColumnsOf(encoder.layout)) {
        throw misfit;
      }
      RowsEncoder again = RowsEncoder.of(latest, rows);
      again.add(copy);
      encoder = again;
    }
    rows.add(copy);
  }

  /** The size of the rows so far, to decide when to send them. */
  public int bytes() {
    return encoder.bytes();
  }

  public Rows build() {
    long values = (long) rows.size() * encoder.layout.columns().size();
    return encoder.build(new Values(List.copyOf(rows), bytes() + values * VALUE_BYTES));
  }
}
