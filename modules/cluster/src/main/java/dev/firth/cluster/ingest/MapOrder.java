package dev.firth.cluster.ingest;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.rows.RowSchema;
import dev.firth.rows.Spellings;
import dev.firth.rows.StreamLayout;
import dev.firth.runtime.Gate;
import dev.firth.runtime.Loop;
import dev.firth.wire.Share;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.jspecify.annotations.Nullable;

/**
 * Puts the maps in one table's shares in order before they are logged, so that a checksum does not
 * depend on the order in which they came.
 */
final class MapOrder {
  /** A share up to this size takes a few milliseconds at worst, and is sorted on the loop. */
  private static final int SMALL_BYTES = 32 << 10;

  /** A sort takes up to six times its share's bytes while it runs. */
  private static final int SORTED_AT_ONCE_BYTES = 8 << 20;

  private final Gate sorts;
  private final Map<Integer, Optional<Spellings>> bySchema = new HashMap<>();
  private final IdentityHashMap<ByteBuffer, CompletableFuture<ByteBuffer>> aside =
      new IdentityHashMap<>();
  private int revision;

  /** All of a node's tables take turns at one gate from {@link #newGate}. */
  MapOrder(Gate sorts) {
    this.sorts = sorts;
  }

  static Gate newGate() {
    return new Gate(SORTED_AT_ONCE_BYTES);
  }

  /**
   * Whether the share may be sorted off the loop. It must then be on the heap, and be forgotten.
   */
  boolean maySortAside(Share share, StreamLayout layout) {
    return share.rows().remaining() > SMALL_BYTES
        && (!layout.schemas().containsKey(share.schemaId())
            || spellingsFor(layout, share.schemaId()) != null);
  }

  /** The share with its maps sorted. A large one that has any is sorted once, off the loop. */
  CompletableFuture<Share> sorted(Share share, StreamLayout layout, Loop loop) {
    Spellings spellings = spellingsFor(layout, share.schemaId());
    ByteBuffer rows = share.rows();
    if (spellings == null) {
      return completedFuture(share);
    } else if (rows.remaining() <= SMALL_BYTES) {
      return completedFuture(share.with(spellings.withSortedMaps(rows)));
    }
    return aside
        .computeIfAbsent(
            rows,
            _ ->
                sorts.run(rows.remaining(), () -> loop.serve(() -> spellings.withSortedMaps(rows))))
        .thenApply(share::with);
  }

  /** The share has its answer. */
  void forget(Share share) {
    aside.remove(share.rows());
  }

  void forgetSchemas() {
    bySchema.clear();
  }

  private @Nullable Spellings spellingsFor(StreamLayout layout, int schemaId) {
    if (revision != layout.revision()) {
      revision = layout.revision();
      bySchema.clear();
    }
    if (bySchema.get(schemaId) instanceof Optional<Spellings> known) {
      return known.orElse(null);
    }
    Schema schema = layout.schemas().get(schemaId);
    if (schema == null) {
      return null;
    }
    boolean hasMaps = TypeUtil.find(schema, Type::isMapType) != null;
    Spellings spellings = hasMaps ? new Spellings(RowSchema.of(layout, schemaId)) : null;
    bySchema.put(schemaId, Optional.ofNullable(spellings));
    return spellings;
  }
}
