package dev.firth.parquet;

import dev.firth.parquet.Leaf.Physical;
import dev.firth.parquet.StoredFile.StoredChunk;
import dev.firth.rowformat.Bytes;
import java.nio.ByteBuffer;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.jspecify.annotations.Nullable;

/**
 * One column of a row group, as a byte for each level and plain values. It reads only the encodings
 * that {@link Chunk} writes.
 *
 * <p>A group's values take about as much as its rows did, and are decoded whole. Nothing bounds its
 * nulls, so a column may hold only a <i>window</i> of its levels, which moves as they are used.
 */
public final class DecodedColumn {
  /** The window of a column that holds all its levels. */
  public static final int WHOLE = Integer.MAX_VALUE;

  /** Well above what a merge should need. A file that claims more is refused, not believed. */
  static final int MAX_BYTES = 128 << 20;

  private static final int MAX_LEVELS = 48 << 20;

  /** The levels that follow the window. */
  interface LevelSource {
    /** Appends up to so many, and answers with how many. That is 0 only at the end. */
    int load(int most, Bytes defs, Bytes reps);
  }

  final Leaf leaf;
  public final Bytes values;
  final Bytes defs;
  final Bytes reps;

  private final int window;
  private @Nullable LevelSource source;

  /** Whether every level has a value, so that none need be counted. */
  private boolean hasNoNulls;

  /** How many of the levels in hand, and how many bytes of values, have been moved out. */
  int movedLevels;

  int movedBytes;

  private DecodedColumn(Leaf leaf, long levels, long valueBytes, int window) {
    int room = within(leaf, Math.min(levels, window), MAX_LEVELS);
    int limit = window == WHOLE ? room : MAX_LEVELS;
    this.leaf = leaf;
    this.window = window;
    this.values = new Bytes(within(leaf, valueBytes, MAX_BYTES), MAX_BYTES);
    this.defs = new Bytes(room, limit);
    this.reps = new Bytes(leaf.maxRep() > 0 ? room : 0, limit);
  }

  /**
   * The bytes hold the chunk, and begin at the given position in its file. Unless the window is
   * {@link #WHOLE}, they and the workspace are used for as long as the column is.
   */
  public static DecodedColumn of(
      Leaf leaf, StoredChunk chunk, byte[] bytes, long position, Workspace workspace, int window) {
    long present = chunk.levels() - chunk.nulls();
    long valueBytes = present * leaf.width();
    if (leaf.width() == 0) {
      // The chunk's size may be nearly all levels.
      valueBytes = window == WHOLE ? chunk.rawBytes() : Math.min(chunk.rawBytes(), present * 16);
    }
    DecodedColumn column = new DecodedColumn(leaf, chunk.levels(), valueBytes, window);
    if (window == WHOLE || present > 0) {
      column.readChunk(new ChunkPages(leaf, chunk, bytes, position, workspace), chunk, workspace);
    }
    if (window != WHOLE) {
      column.source = new ChunkPages(leaf, chunk, bytes, position, workspace);
    }
    return column;
  }

  /** For rows whose file lacks the leaf's top-level column. */
  static DecodedColumn ofNulls(Leaf leaf, int rows, int window) {
    DecodedColumn column = new DecodedColumn(leaf, rows, 0, window);
    int[] left = {rows};
    column.source =
        (most, defs, reps) -> {
          int count = Math.min(most, left[0]);
          left[0] -= count;
          defs.putZeros(count);
          reps.putZeros(leaf.maxRep() > 0 ? count : 0);
          return count;
        };
    column.loadLevels();
    return column;
  }

  /** Whether it holds only a window of its levels, and one row may have any number of them. */
  boolean mayHaveHugeRows() {
    return window != WHOLE && leaf.maxRep() > 0;
  }

  /** Appends the next levels, if there are any, and drops those that have been moved out. */
  boolean loadLevels() {
    if (source == null || (window == WHOLE && defs.size() > 0)) {
      return false;
    }
    dropMoved();
    return source.load(window, defs, reps) > 0;
  }

  /** Gives back the memory that looking to the end of a huge row has taken. */
  void narrowWindow() {
    if (window != WHOLE && defs.array().length / 8 > window) {
      dropMoved();
      defs.trim(window);
      reps.trim(window);
    }
  }

  private void dropMoved() {
    defs.dropFirst(movedLevels);
    reps.dropFirst(leaf.maxRep() > 0 ? movedLevels : 0);
    movedLevels = 0;
  }

  /**
   * Moves the next rows to the end of a column, or else skips them, and returns their size. Long
   * values stay here.
   */
  long moveRows(int rows, @Nullable Column into) {
    long bytes = 0;
    int left = rows;
    do {
      int end = movedLevels;
      if (leaf.maxRep() == 0) {
        end += Math.min(left, defs.size() - end);
        left -= end - movedLevels;
      } else {
        byte[] levels = reps.array();
        for (; end < reps.size() && (left > 0 || levels[end] != 0); end++) {
          left -= levels[end] == 0 ? 1 : 0;
        }
      }
      bytes += moveLevels(end, into);
    } while (movedLevels == defs.size() && (left > 0 || leaf.maxRep() > 0) && loadLevels());
    if (left > 0) {
      throw misfit();
    }
    return bytes;
  }

  private int moveLevels(int end, @Nullable Column into) {
    int level = movedLevels;
    int from = movedBytes;
    movedBytes = endOfValues(from, level, end);
    movedLevels = end;
    if (into != null) {
      into.defs.put(defs, level, end - level);
      if (leaf.maxRep() > 0) {
        into.reps.put(reps, level, end - level);
      }
      if (leaf.width() > 0 || movedBytes - from < Column.LONG_VALUE) {
        into.values.put(values, from, movedBytes - from);
      } else {
        ByteBuffer view = values.view();
        for (int at = from; at < movedBytes; at = endOfValue(at)) {
          into.binary(view, at + Integer.BYTES, values.getInt(at));
        }
      }
    }
    return end - level + movedBytes - from;
  }

  void requireAllMoved() {
    if (movedLevels != defs.size() || movedBytes != values.size() || loadLevels()) {
      throw misfit();
    }
  }

  private IllegalArgumentException misfit() {
    return new IllegalArgumentException("Column " + leaf.path() + " does not fit the rows");
  }

  /**
   * The same rows with their runs in another order. This column must be whole, and is used up.
   *
   * @param firstRows where each run starts, and lastly the number of rows
   */
  DecodedColumn reordered(int[] firstRows, int[] order) {
    int[] levelStarts = new int[firstRows.length];
    int[] valueStarts = new int[firstRows.length];
    for (int run = 1; run < firstRows.length; run++) {
      moveRows(firstRows[run] - firstRows[run - 1], null);
      levelStarts[run] = movedLevels;
      valueStarts[run] = movedBytes;
    }
    requireAllMoved();
    DecodedColumn copy = new DecodedColumn(leaf, defs.size(), values.size(), WHOLE);
    for (int run : order) {
      int levels = levelStarts[run + 1] - levelStarts[run];
      copy.defs.put(defs, levelStarts[run], levels);
      if (leaf.maxRep() > 0) {
        copy.reps.put(reps, levelStarts[run], levels);
      }
      copy.values.put(values, valueStarts[run], valueStarts[run + 1] - valueStarts[run]);
    }
    return copy;
  }

  /** The end of the value that starts at the given index. */
  int endOfValue(int at) {
    return at + (leaf.width() > 0 ? leaf.width() : Integer.BYTES + values.getInt(at));
  }

  /** The end of the values of some levels, of which the first starts at the given index. */
  private int endOfValues(int at, int fromLevel, int toLevel) {
    int present =
        hasNoNulls
            ? toLevel - fromLevel
            : Levels.countHighest(defs, fromLevel, toLevel, leaf.maxDef());
    int end = at + present * leaf.width();
    for (int i = 0; i < present && leaf.width() == 0; i++) {
      end = endOfValue(end);
    }
    return end;
  }

  /** Reads all the values. It keeps the levels only if the column is whole. */
  private void readChunk(ChunkPages pages, StoredChunk chunk, Workspace workspace) {
    Bytes dictionary = new Bytes(0);
    int[] entryStarts = {};
    long levels = 0;
    long allPresent = 0;
    for (PageHeader header; (header = pages.next()) != null; ) {
      ByteBuffer page = pages.body();
      if (header.isSetDictionary_page_header()) {
        dictionary.put(page, page.position(), page.remaining());
        entryStarts = entryStarts(dictionary, header.getDictionary_page_header().getNum_values());
        continue;
      }
      pages.openLevels(page, false);
      int present = readLevels(pages);
      levels += header.getData_page_header().getNum_values();
      allPresent += present;
      if (header.getData_page_header().getEncoding() == Encoding.PLAIN) {
        readPlain(page, present);
      } else {
        int[] indexes = workspace.ints(within(leaf, present, MAX_LEVELS) + Hybrid.GROUP);
        Hybrid.read(page, page.get(), present, indexes);
        for (int i = 0; i < present; i++) {
          int from = entryStarts[indexes[i]];
          values.put(dictionary, from, entryStarts[indexes[i] + 1] - from);
        }
      }
    }
    if (levels != chunk.levels()) {
      throw new IllegalArgumentException(
          "The pages of " + leaf.path() + " do not match the footer");
    }
    hasNoNulls = allPresent == levels;
    if (window != WHOLE) {
      values.trim(values.size() + values.size() / 8);
    }
  }

  private int[] entryStarts(Bytes dictionary, int entries) {
    int[] entryStarts = new int[within(leaf, entries, dictionary.size()) + 1];
    for (int i = 0; i < entries; i++) {
      int at = entryStarts[i];
      entryStarts[i + 1] =
          at + (leaf.width() > 0 ? leaf.width() : Integer.BYTES + dictionary.getInt(at));
    }
    return entryStarts;
  }

  /** Reads a page's levels, and returns how many values follow. */
  private int readLevels(ChunkPages pages) {
    int present = 0;
    for (int count; (count = pages.readLevels(window, defs, reps)) > 0; ) {
      present += Levels.countHighest(defs, defs.size() - count, defs.size(), leaf.maxDef());
      if (window != WHOLE) {
        defs.truncate(0);
        reps.truncate(0);
      }
    }
    return present;
  }

  private void readPlain(ByteBuffer page, int present) {
    if (leaf.physical() == Physical.BOOLEAN) {
      for (int i = 0; i < present; i++) {
        values.putByte((page.get(page.position() + i / 8) >> (i % 8)) & 1);
      }
    } else {
      values.put(page, page.position(), page.remaining());
    }
  }

  static int within(Leaf leaf, long size, int most) {
    if (size < 0 || size > most) {
      throw new IllegalArgumentException("Column " + leaf.path() + " claims a size of " + size);
    }
    return (int) size;
  }
}
