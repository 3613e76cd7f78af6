package dev.firth.cluster;

import dev.firth.rows.StreamLayout;
import dev.firth.tables.StreamTable;
import dev.firth.wire.TableRef;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** The newest description that this node has of one streaming table. */
public final class KnownTable {
  /** A table with fewer buckets is taken to be quiet, and starts on one node. */
  public static final int SPREAD_FROM_BUCKETS = StreamTable.SPREAD_FROM_BUCKETS;

  private final LongSupplier clock;
  private final Consumer<KnownTable> onChange;
  private StreamTable current;
  private long learnedMs;
  private boolean dropped;
  private int countedSchemaId = -1;
  private int columns;

  /** {@code onChange} hears of a new revision, of more buckets, and of the drop. */
  KnownTable(StreamTable first, LongSupplier clock, Consumer<KnownTable> onChange) {
    this.current = first;
    this.clock = clock;
    this.learnedMs = clock.getAsLong();
    this.onChange = onChange;
  }

  public TableRef ref() {
    return current.ref();
  }

  public int buckets() {
    return current.layout().buckets();
  }

  /** See {@link StreamLayout#columns}. Every share asks, so it is counted once for each schema. */
  public int columns() {
    StreamLayout layout = current.layout();
    if (countedSchemaId != layout.schemaId()) {
      countedSchemaId = layout.schemaId();
      columns = layout.schemas().containsKey(countedSchemaId) ? layout.columns() : 0;
    }
    return columns;
  }

  public StreamTable current() {
    return current;
  }

  public int revision() {
    return current.layout().revision();
  }

  /** How long ago this node last saw a head of the table. */
  public long ageMs() {
    return clock.getAsLong() - learnedMs;
  }

  public boolean dropped() {
    return dropped;
  }

  /**
   * Takes in what a head said. Answers arrive in any order, and a flush must know every schema that
   * a write was checked against, so one with an earlier revision or fewer buckets is ignored.
   */
  public void learn(Optional<StreamTable> head) {
    if (head.isEmpty()) {
      if (!dropped) {
        dropped = true;
        onChange.accept(this);
      }
    } else if (head.get().layout().revision() >= revision()
        && head.get().layout().buckets() >= buckets()) {
      boolean changed = !head.get().hasLayoutOf(current);
      current = head.get();
      learnedMs = clock.getAsLong();
      if (changed && !dropped) {
        onChange.accept(this);
      }
    }
  }

  @Override
  public String toString() {
    return ref().toString();
  }
}
