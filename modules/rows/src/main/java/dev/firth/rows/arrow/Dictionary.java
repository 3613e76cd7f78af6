package dev.firth.rows.arrow;

import dev.firth.rows.format.BadValue;
import dev.firth.rows.format.Bytes;
import dev.firth.rows.format.Field;
import dev.firth.wire.Limits;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** A dictionary-encoded field's values, kept encoded, since they outlive their message. */
final class Dictionary {
  final long id;
  final Vector values;

  private final Field column;
  private final int indexBytes;
  private final boolean signedIndexes;
  private Bytes encoded = new Bytes(0, Limits.WRITE_BYTES);

  /** Where each entry ends. A null is an entry of no bytes. */
  private Bytes ends = new Bytes(0, Limits.WRITE_BYTES);

  /** The entries that do not fit the column. Only a row that uses one is refused. */
  private final BitSet misfits = new BitSet();

  private @Nullable BadValue firstMisfit;
  private boolean lost;

  Dictionary(long id, Field column, Vector values, int indexBytes, boolean signedIndexes) {
    this.id = id;
    this.column = column;
    this.values = values;
    this.indexBytes = indexBytes;
    this.signedIndexes = signedIndexes;
  }

  int heldBytes() {
    return encoded.size() + ends.size();
  }

  void clear() {
    lost = false;
    misfits.clear();
    firstMisfit = null;
    encoded = new Bytes(0, Limits.WRITE_BYTES);
    ends = new Bytes(0, Limits.WRITE_BYTES);
  }

  /** Forgets the entries, and takes no delta until the whole dictionary has been sent again. */
  void lose() {
    clear();
    lost = true;
  }

  void add(Array entries) {
    if (lost) {
      throw new BadValue(column, "it extends a dictionary that was refused");
    }
    for (int i = 0; i < entries.length(); i++) {
      if (values.isPresent(entries, i)) {
        int start = encoded.size();
        try {
          values.copier().copy(entries, i, encoded);
        } catch (BadValue misfit) {
          encoded.truncate(start);
          misfits.set(ends.size() / Integer.BYTES);
          firstMisfit = firstMisfit == null ? misfit : firstMisfit;
        }
      }
      ends.putInt(encoded.size());
    }
  }

  boolean isPresent(Array indexes, int index) {
    int entry = entry(indexes, index);
    return end(entry) > end(entry - 1);
  }

  void copy(Array indexes, int index, Bytes out) {
    int entry = entry(indexes, index);
    out.put(encoded.array(), end(entry - 1), end(entry) - end(entry - 1));
  }

  private int end(int entry) {
    return entry < 0 ? 0 : ends.getInt(entry * Integer.BYTES);
  }

  private int entry(Array indexes, int index) {
    long entry = indexes.integer(0, index, indexBytes, signedIndexes);
    if (entry < 0 || entry >= ends.size() / Integer.BYTES) {
      throw new BadValue(column, "its dictionary has no entry " + entry);
    }
    if (misfits.get((int) entry)) {
      throw firstMisfit != null && entry == misfits.nextSetBit(0)
          ? firstMisfit
          : new BadValue(column, "entry " + entry + " of its dictionary does not fit the column");
    }
    return (int) entry;
  }
}
