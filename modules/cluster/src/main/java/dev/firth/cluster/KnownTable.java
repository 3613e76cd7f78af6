package dev.firth.cluster;

import dev.firth.rows.StreamLayout;
import dev.firth.tables.StreamTable;
import dev.firth.wire.TableRef;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.apache.iceberg.PartitionSpec;
import org.jspecify.annotations.Nullable;

/**
 * The newest description that this node has of one streaming table. Its schemas are held only while
 * the {@link SchemaRoom} allows. All else stays, so a table without them still hears of revisions.
 */
public final class KnownTable {
  /** Why a table without its schemas takes no writes. */
  public static final String NO_ROOM =
      "the columns of the tables that are being written fill the node's memory for schemas";

  /** A write that has been converted may still be on its way to its owner for so long. */
  private static final long IN_USE_MS = 10_000;

  /** What owns the table's buckets here. */
  public interface Owner {
    /** Whether any share that it has taken on is neither refused nor committed. */
    boolean needsSchemas();

    /** Lets go of all that it has compiled from the schemas. */
    void forgetSchemas();
  }

  private final LongSupplier clock;
  private final SchemaRoom room;
  private final Consumer<KnownTable> onChange;
  private @Nullable Owner owner;
  private StreamTable latest;
  private boolean hasSchemas;
  private long schemaBytes;
  private int columns;
  private long learnedMs;
  private long usedMs;
  private int streams;
  private boolean dropped;

  /**
   * {@code onChange} hears of a new revision, of more buckets, of the schemas being given up, and
   * of the drop.
   */
  KnownTable(
      StreamTable first, LongSupplier clock, SchemaRoom room, Consumer<KnownTable> onChange) {
    this.latest = first;
    this.clock = clock;
    this.room = room;
    this.onChange = onChange;
    this.usedMs = clock.getAsLong() - IN_USE_MS;
    take(first);
  }

  public TableRef ref() {
    return latest.ref();
  }

  public int buckets() {
    return latest.layout().buckets();
  }

  /**
   * See {@link StreamLayout#columns}. Every share asks, so it is counted once for each revision.
   */
  public int columns() {
    return columns;
  }

  /** The whole description. Only for a table that {@link #hasSchemas}. */
  public StreamTable current() {
    if (!hasSchemas) {
      throw new IllegalStateException("The schemas of " + this + " are not in memory");
    }
    return latest;
  }

  /** The description, whose layout may have no schemas and no specs. */
  public StreamTable outline() {
    return latest;
  }

  public boolean hasSchemas() {
    return hasSchemas;
  }

  /** Whether it has its schemas, or would keep those of the next head. */
  public boolean hasRoom() {
    return hasSchemas || room.canTake(schemaBytes);
  }

  /** Notes a write, for which the schemas stay for a while. */
  public void use() {
    usedMs = clock.getAsLong();
  }

  /** Keeps the schemas for a stream, until the result is run. */
  Runnable keep() {
    streams++;
    return () -> streams--;
  }

  /** An earlier incarnation's owner has been closed by now. */
  public void ownedBy(Owner next) {
    owner = next;
  }

  public int revision() {
    return latest.layout().revision();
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
        room.release(this);
        forgetCompiled();
      }
    } else if (head.get().layout().revision() >= revision()
        && head.get().layout().buckets() >= buckets()) {
      boolean changed = !head.get().hasLayoutOf(latest);
      take(head.get());
      if (changed && !dropped) {
        onChange.accept(this);
      }
    }
  }

  long usedMs() {
    return usedMs;
  }

  boolean isIdle() {
    return clock.getAsLong() - usedMs >= IN_USE_MS
        && streams == 0
        && (owner == null || !owner.needsSchemas());
  }

  void giveUpSchemas() {
    hasSchemas = false;
    latest = withoutSchemas(latest);
    room.release(this);
    forgetCompiled();
    onChange.accept(this);
  }

  private void forgetCompiled() {
    if (owner != null) {
      owner.forgetSchemas();
    }
  }

  private void take(StreamTable head) {
    learnedMs = clock.getAsLong();
    StreamLayout layout = head.layout();
    if (hasSchemas && head.hasLayoutOf(latest) && hasSameParts(layout, latest.layout())) {
      // What has been compiled holds the old copy, and a head that was parsed anew brings another.
      latest = head.with(latest.layout());
      return;
    }
    schemaBytes = StreamLayout.memoryBytes(layout.schemas().values());
    columns = layout.schemas().containsKey(layout.schemaId()) ? layout.columns() : 0;
    hasSchemas = hasSchemas || (!dropped && room.clear(schemaBytes));
    latest = hasSchemas ? head : withoutSchemas(head);
    if (hasSchemas && !dropped) {
      room.count(this, schemaBytes);
    }
  }

  private static boolean hasSameParts(StreamLayout one, StreamLayout other) {
    return one.schemaId() == other.schemaId()
        && one.spec().specId() == other.spec().specId()
        && one.schemas().keySet().equals(other.schemas().keySet())
        && one.specs().keySet().equals(other.specs().keySet());
  }

  private static StreamTable withoutSchemas(StreamTable table) {
    StreamLayout all = table.layout();
    return table.with(
        new StreamLayout(
            Map.of(),
            all.schemaId(),
            PartitionSpec.unpartitioned(),
            all.keyFieldId(),
            all.buckets(),
            Map.of(),
            all.revision()));
  }

  @Override
  public String toString() {
    return ref().toString();
  }
}
