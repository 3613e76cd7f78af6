package dev.firth.rows;

import dev.firth.rowformat.Field;
import dev.firth.rowformat.LoggedRows;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the schema in which each of a flush's shares is written. That is the current one, unless
 * the columns that were added since would give the share too many nulls. A share was checked under
 * its own schema, so only that one is sure to fit in a node's memory and time.
 *
 * <p>Followers join the files whose offsets interleave, and need those to have one schema. So each
 * <i>stretch</i> of a bucket's offsets gets files of its own. For one thread.
 */
final class Stretches {
  /** As many as one row may have values. They take about as long as one more wide file does. */
  private static final long MOST_ADDED_NULLS = 1 << 23;

  /** The shares that come so many changes of schema after their bucket's first. */
  record Stretch(int number, int schemaId) {}

  private final StreamLayout layout;
  private final Stretch usual;
  private @Nullable Field current;

  /** By schema, how many columns each of its rows, and each item of its collections, now lacks. */
  private final Map<Integer, Map<Field, Integer>> lacking = new HashMap<>();

  private int bucket = -1;
  private Stretch last;

  Stretches(StreamLayout layout) {
    this.layout = layout;
    this.usual = new Stretch(0, layout.schemaId());
    this.last = usual;
  }

  /** Each bucket's shares must come together, and in order. */
  Stretch next(LoggedRows share, Field source) {
    boolean follows = share.bucket() == bucket;
    bucket = share.bucket();
    if (follows && share.schemaId() == last.schemaId) {
      return last;
    }
    boolean own = share.schemaId() != layout.schemaId() && gainsTooMany(share, source);
    int schemaId = own ? layout.firstStreaming(share.schemaId()).schemaId() : layout.schemaId();
    if (!follows) {
      last = own ? new Stretch(0, schemaId) : usual;
    } else if (schemaId != last.schemaId) {
      last = new Stretch(last.number + 1, schemaId);
    }
    return last;
  }

  private boolean gainsTooMany(LoggedRows share, Field source) {
    Map<Field, Integer> columns = lacking.get(share.schemaId());
    if (columns == null) {
      if (current == null) {
        current = layout.row(layout.schemaId());
      }
      columns = new HashMap<>();
      findLacking(source, current, columns);
      lacking.put(share.schemaId(), columns);
    }
    Map<Field, Integer> weights = columns;
    long perRow = weights.getOrDefault(source, 0);
    // No row or item has less than a bit, or lacks more than the row does.
    return perRow * Byte.SIZE * share.bytes().remaining() > MOST_ADDED_NULLS
        && perRow * share.rowCount()
                + NestedValues.weigh(source, share.bytes(), field -> weights.getOrDefault(field, 0))
            > MOST_ADDED_NULLS;
  }

  /** Notes, for a field and each one under it, how many of the target's columns it lacks. */
  private static int findLacking(Field source, Field target, Map<Field, Integer> into) {
    Map<Integer, Field> children = HashMap.newHashMap(source.children.length);
    for (Field child : source.children) {
      children.put(child.id, child);
    }
    int columns = 0;
    for (Field child : target.children) {
      Field known = children.get(child.id);
      columns += known == null ? child.leaves : findLacking(known, child, into);
    }
    if (columns > 0) {
      into.put(source, columns);
    }
    return columns;
  }
}
