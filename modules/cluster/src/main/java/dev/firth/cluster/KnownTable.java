package dev.firth.cluster;

import dev.firth.rows.StreamLayout;
import dev.firth.tables.StreamTable;
import dev.firth.wire.TableRef;
import java.util.Optional;
import java.util.function.Consumer;

/** The newest description that this node has of one streaming table. */
public final class KnownTable {
  /** A table with fewer buckets is taken to be quiet, and starts on one node. */
  public static final int SPREAD_FROM_BUCKETS = StreamTable.SPREAD_FROM_BUCKETS;

  private final Consumer<KnownTable> onDrop;
  private StreamTable current;
  private boolean dropped;
  private int countedSchemaId = -1;
  private int columns;

  KnownTable(StreamTable first, Consumer<KnownTable> onDrop) {
    this.current = first;
    this.onDrop = onDrop;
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

  public boolean dropped() {
    return dropped;
  }

  /**
   * Takes in what a head said. Answers arrive in any order, and a flush must know every schema that
   * a write was checked against, so one with fewer schemas or buckets is ignored.
   */
  public void learn(Optional<StreamTable> head) {
    if (head.isEmpty()) {
      if (!dropped) {
        dropped = true;
        onDrop.accept(this);
      }
    } else if (head.get().layout().schemas().size() >= current.layout().schemas().size()
        && head.get().layout().buckets() >= buckets()) {
      current = head.get();
    }
  }

  @Override
  public String toString() {
    return ref().toString();
  }
}
