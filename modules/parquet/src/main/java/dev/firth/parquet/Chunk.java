package dev.firth.parquet;

import dev.firth.parquet.Leaf.Physical;
import dev.firth.parquet.Page.Role;
import dev.firth.rowformat.Bytes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One column of one row group. It chooses each page's encoding, and whether to compress it. */
final class Chunk {
  /** After a page of long values has not shrunk, so many bytes go by before the next sample. */
  private static final int UNSAMPLED_BYTES = 3 << 20;

  /** A chunk with this many pages is likely to repay a trial of the faster compressor. */
  private static final int FIRST_TRIAL = 5;

  /** What a page takes in memory besides its bytes. */
  private static final int PAGE_OBJECT_BYTES = 250;

  private static final int PAGES_PER_TRIAL = 64;

  private static final int GROUPS_PER_DICTIONARY_TRIAL = 7;

  /**
   * A finished chunk.
   *
   * @param dictionaryBytes how many of the bytes come before the first data page
   * @param rawBytes its size before compression
   * @param plainBytes its size in memory, once decoded
   * @param listsPlain whether the footer names the plain encoding
   */
  record Written(
      Leaf leaf,
      int bytes,
      int dictionaryBytes,
      long rawBytes,
      long plainBytes,
      boolean zstd,
      boolean listsPlain,
      long levels,
      long nulls,
      Bounds bounds,
      PageIndex index) {}

  private final Leaf leaf;
  private final Workspace workspace;
  private final Bounds bounds;
  private final boolean boundsPages;
  private final PageIndex index = new PageIndex();
  private final List<Page> pages = new ArrayList<>();
  private @Nullable Dictionary dictionary;
  private boolean plain;
  private long levels;
  private long present;
  private long plainBytes;
  private long bytesUntilSample;

  /** Whether the last page of long values shrank, which makes a sample of the next needless. */
  private boolean shrinking;

  private int pagesUntilTrial = Integer.MAX_VALUE;
  private boolean nearby;
  private boolean sortKey;
  private boolean uncompressed;

  /** How many of the next groups' chunks skip the dictionary, as an earlier one's did not pay. */
  private int groupsUntilDictionary;

  /** With {@code boundsPages}, each page's bounds are kept for a column index. */
  Chunk(Leaf leaf, Workspace workspace, boolean boundsPages) {
    this.boundsPages = boundsPages;
    this.leaf = leaf;
    this.workspace = workspace;
    this.bounds = new Bounds(leaf);
    // Iceberg's Java reader skips row groups by their dictionaries, and misorders UUIDs there too.
    this.plain = leaf.physical() == Physical.BOOLEAN || leaf.isUuid();
  }

  /** The column's chunk in the next row group, which knows whether its long values shrink. */
  Chunk next() {
    Chunk next = new Chunk(leaf, workspace, boundsPages);
    next.bytesUntilSample = bytesUntilSample;
    next.shrinking = shrinking;
    next.sortKey = sortKey;
    boolean didNotPay = dictionary != null && dictionary.size() == 0;
    next.groupsUntilDictionary =
        didNotPay ? GROUPS_PER_DICTIONARY_TRIAL : Math.max(0, groupsUntilDictionary - 1);
    next.plain |= next.groupsUntilDictionary > 0;
    return next;
  }

  /**
   * Says that the file is sorted by this column, whose bounds then skip nearly all that its
   * dictionary could. Iceberg's Java reader fetches the dictionary of a chunk that lists no plain
   * encoding by a request of its own, which for a small row group costs more than it can save.
   */
  void markSortKey() {
    sortKey = true;
  }

  /** Stores the remaining short values as they are. */
  void leaveUncompressed() {
    plain = true;
    uncompressed = true;
  }

  /** Lets a long chunk be a little larger, if that makes compressing it faster. */
  void hurry() {
    pagesUntilTrial = FIRST_TRIAL;
  }

  /**
   * Takes what the column has gathered, which must end with a whole row. Answers with about how
   * much memory the page takes, here or in a reader.
   */
  long addPage(Column column, boolean last) {
    int count = column.defs.size();
    Bytes page = workspace.page();
    if (leaf.maxRep() > 0) {
      Levels.write(column.reps, leaf.maxRep(), page);
    }
    if (leaf.maxDef() > 0) {
      Levels.write(column.defs, leaf.maxDef(), page);
    }
    // A reader holds one page's levels uncompressed, and only those of a list have no bound.
    long unboundedBytes = leaf.maxRep() > 0 ? page.size() : 0;
    int values = Levels.countHighest(column.defs, 0, count, leaf.maxDef());
    if (present + values == 0) {
      pages.add(numbers(Role.VALUES, count, page));
    } else if (writeIndexes(column, values, last, page)) {
      pages.add(numbers(Role.INDEXES, count, page));
    } else {
      bounds.add(column.values, column.longValue);
      pages.add(plainPage(column, count, page));
    }
    index(column, count, values);
    levels += count;
    present += values;
    plainBytes += column.plainBytes();
    column.clear();
    return PAGE_OBJECT_BYTES + Math.max(unboundedBytes, pages.getLast().body().size());
  }

  /** Answers how much of the room its dictionary takes. If that is more, later pages are plain. */
  long keepDictionaryWithin(long roomBytes) {
    if (dictionary == null) {
      return 0;
    }
    if (dictionary.lookupBytes() > roomBytes) {
      dictionary.close();
      plain = true;
    }
    return dictionary.lookupBytes();
  }

  /** Appends the chunk to its file. */
  Written finish(Parts file) {
    if (dictionary != null && dictionary.size() > 0) {
      prependDictionary(dictionary);
    }
    boolean zstd = false;
    boolean hasPlainPages = false;
    for (Page page : pages) {
      zstd |= page.isCompressed();
      hasPlainPages |= page.role() == Role.VALUES;
    }
    int start = file.size();
    int dictionaryBytes = 0;
    long rawBytes = 0;
    for (Page page : pages) {
      int before = file.size();
      rawBytes += page.writeTo(file, zstd);
      if (page.role() == Role.DICTIONARY) {
        dictionaryBytes = file.size() - before;
      } else {
        index.addExtent(before - start, file.size() - before);
      }
    }
    long nulls = levels - present;
    return new Written(
        leaf,
        file.size() - start,
        dictionaryBytes,
        rawBytes,
        plainBytes,
        zstd,
        hasPlainPages || sortKey,
        levels,
        nulls,
        bounds,
        index);
  }

  private void index(Column column, int count, int values) {
    Bounds ofPage = null;
    if (boundsPages) {
      ofPage = new Bounds(leaf);
      ofPage.add(column.values, column.longValue);
    }
    int rows = count;
    if (leaf.maxRep() > 0) {
      // Every level but a row's first repeats, and so counts as at least 1.
      rows -= Levels.countHighest(column.reps, 0, count, 1);
    }
    index.addRows(rows, count - values, values == 0, ofPage);
  }

  /** Once this has failed, the rest of the chunk is plain. */
  private boolean writeIndexes(Column column, int count, boolean last, Bytes page) {
    plain |= !column.tails.isEmpty();
    if (plain) {
      return false;
    }
    if (dictionary == null) {
      dictionary = new Dictionary(leaf.width());
    }
    int[] indexes = workspace.ints(count);
    if (!dictionary.index(column.values, count, last, indexes)) {
      plain = true;
      return false;
    }
    if (!bounds.ignoresRepeats()) {
      bounds.add(column.values, column.longValue);
    }
    int bitWidth = Math.max(1, Hybrid.bitWidth(dictionary.size() - 1));
    page.putByte(bitWidth);
    Hybrid.write(indexes, count, bitWidth, page);
    return true;
  }

  private void prependDictionary(Dictionary used) {
    // Readers expect no plain page before an indexed one, so leading pages of nulls change role.
    for (int i = 0; pages.get(i).role() == Role.VALUES; i++) {
      Page nulls = pages.get(i);
      Bytes raw = workspace.page();
      nulls.body().copyTo(raw, Integer.MAX_VALUE);
      if (nulls.isCompressed()) {
        ByteBuffer levels = workspace.decompress(raw.array(), 0, raw.size(), nulls.rawBytes());
        raw.truncate(0);
        raw.put(levels, 0, levels.limit());
      }
      raw.putByte(1); // the width of its indexes
      pages.set(i, numbers(Role.INDEXES, nulls.count(), raw));
    }
    if (bounds.ignoresRepeats()) {
      bounds.add(used.entries(), Integer.MAX_VALUE);
    }
    Bytes entries = used.entries();
    pages.addFirst(
        leaf.width() > 0
            ? numbers(Role.DICTIONARY, used.size(), entries)
            : new Page(Role.DICTIONARY, used.size(), entries.size(), workspace.compress(entries)));
  }

  private Page plainPage(Column column, int count, Bytes page) {
    if (leaf.physical() == Physical.BOOLEAN) {
      Levels.packGroups(column.values, 0, column.values.size(), 1, page);
      return numbers(Role.VALUES, count, page);
    }
    int valuesAt = page.size();
    page.put(column.values);
    if (!column.tails.isEmpty()) {
      return longValues(column.tails, count, page.toArray(), valuesAt);
    }
    return uncompressed || (leaf.width() > 0 && leaf.width() <= 16)
        ? numbers(Role.VALUES, count, page)
        : new Page(Role.VALUES, count, page.size(), compress(page));
  }

  private Page numbers(Role role, int count, Bytes raw) {
    Parts body =
        uncompressed || workspace.looksRandom(raw) ? Parts.of(raw.toArray()) : compress(raw);
    return new Page(role, count, raw.size(), body);
  }

  private Parts compress(Bytes raw) {
    if (pagesUntilTrial-- > 0) {
      return nearby ? workspace.compressNearby(raw) : workspace.compress(raw);
    }
    pagesUntilTrial = PAGES_PER_TRIAL;
    Parts thorough = workspace.compress(raw);
    nearby = thorough.size() > Workspace.WORTHWHILE * workspace.compressNearby(raw).size();
    return thorough;
  }

  private Page longValues(List<Column.Tail> tails, int count, byte[] copied, int valuesAt) {
    ByteBuffer between = ByteBuffer.wrap(copied);
    Parts raw = new Parts();
    int from = 0;
    for (Column.Tail tail : tails) {
      raw.add(between.slice(from, valuesAt + tail.at() - from));
      raw.add(tail.bytes());
      from = valuesAt + tail.at();
    }
    raw.add(between.slice(from, copied.length - from));
    if (!shrinking && bytesUntilSample <= 0) {
      shrinking = oftenRepeat(tails) || workspace.sampleShrinks(raw);
      bytesUntilSample = UNSAMPLED_BYTES;
    } else if (!shrinking) {
      bytesUntilSample -= raw.size();
    }
    Parts body = shrinking ? workspace.compress(raw) : raw;
    shrinking = body.size() < raw.size();
    return new Page(Role.VALUES, count, raw.size(), body);
  }

  /** A sample is too short to hold two copies of a long value. */
  private static boolean oftenRepeat(List<Column.Tail> tails) {
    Set<Long> middles = HashSet.newHashSet(tails.size());
    for (Column.Tail tail : tails) {
      middles.add(tail.bytes().getLong(tail.bytes().limit() / 2));
    }
    return middles.size() < tails.size() - tails.size() / 12;
  }
}
