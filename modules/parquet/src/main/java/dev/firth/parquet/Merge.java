package dev.firth.parquet;

import static java.util.stream.Collectors.collectingAndThen;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import dev.firth.rowformat.Field;
import dev.firth.runtime.SummedBody;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.apache.iceberg.Metrics;
import org.jspecify.annotations.Nullable;

/**
 * Merges files, each sorted by key, into one that is sorted by key and then offset. It has the
 * first file's schema, of which the others may lack some top-level columns. It holds one decoded
 * row group of each input, some of their next ones, and the output. It copies runs of levels and
 * values and never builds rows, so a nested column costs no more than a flat one.
 *
 * <p>It does no I/O. The caller supplies what is {@link #wanted} until {@link #advance} is true.
 * Any thread may make a call, but only one at a time.
 */
public final class Merge implements AutoCloseable {
  /** How much is read ahead, unless the caller has memory for more. */
  public static final long AHEAD_BYTES = 16 << 20;

  /** After so many bytes of rows all columns begin a page, which a reader can skip by the index. */
  private static final long PAGE_BYTES = 512 << 10;

  /** Each page takes some memory until the file ends, so a wide table gets fewer. */
  private static final long PAGE_BYTES_PER_COLUMN = 2 << 10;

  /** What a column of the output takes, however few its rows are. */
  private static final long COLUMN_BYTES = 1_500;

  /** A row group ends early once its pages and values take so much. */
  private static final long MOST_HELD_BYTES = 32 << 20;

  /** A range of one input, by its place among the files. */
  public record Read(int input, long position, int length) {}

  private record Cursor(SortedGroup group, MergeInput input) {}

  private final Field row;
  private final List<Leaf> leaves;
  private final int key;
  private final int offset;
  private final Set<Integer> filteredFields;
  private final GroupSize groupSize;
  private final List<MergeInput> inputs = new ArrayList<>();

  /** Inputs with a decoded group, by its next run; and those that need their next group. */
  private final Queue<Cursor> ready = new PriorityQueue<>(Comparator.comparing(Cursor::group));

  private final Queue<MergeInput> starved = new ArrayDeque<>();

  private final Workspace workspace = Workspace.borrow();
  private final ByteBufAllocator allocator;
  private final SummedBody output;
  private final List<RowGroup> written = new ArrayList<>();
  private final Column[] columns;
  private final Chunk[] chunks;
  private final boolean indexed;
  private final long indexedPageBytes;
  private final IntConsumer endPageIfFull = this::endPageIfFull;

  /** Where the last run came from. */
  private @Nullable SortedGroup last;

  private int groupRows;
  private long groupBytes;
  private long pageBytes;

  /** What the open group's pages take, and about how many bytes of values wait for a page. */
  private long heldBytes;

  private long gatheredBytes;

  /** What its dictionaries keep from page to page, in all and by column. */
  private long dictionaryBytes;

  private final long[] ownDictionaryBytes;

  /**
   * The two indexes are places among the row's leaves, and neither column may hold a null.
   *
   * @param filteredFields the IDs of those whose pages get bounds
   */
  public Merge(
      Field row,
      List<StoredFile> files,
      int key,
      int offset,
      Set<Integer> filteredFields,
      ByteBufAllocator allocator) {
    this.row = row;
    this.leaves = Leaf.of(row);
    this.key = key;
    this.offset = offset;
    this.filteredFields = filteredFields;
    this.allocator = allocator;
    this.output = new SummedBody(allocator);
    long plainBytes = files.stream().mapToLong(file -> file.plainBytesAmong(row.leaves)).sum();
    this.groupSize = GroupSize.ofMerge(plainBytes, row);
    this.indexedPageBytes = Math.max(PAGE_BYTES, leaves.size() * PAGE_BYTES_PER_COLUMN);
    this.indexed = groupSize.bytes() > indexedPageBytes;
    for (StoredFile file : files) {
      int[] places =
          file.placesOf(files.getFirst())
              .orElseThrow(() -> new IllegalArgumentException("The files differ in schema"));
      inputs.add(new MergeInput(inputs.size(), file, places));
    }
    starved.addAll(inputs);
    this.columns = new Column[leaves.size()];
    this.chunks = new Chunk[leaves.size()];
    this.ownDictionaryBytes = new long[leaves.size()];
    for (int i = 0; i < columns.length; i++) {
      Leaf leaf = leaves.get(i);
      columns[i] = new Column(leaf, 0, Column.LONG_VALUE);
      chunks[i] = new Chunk(leaf, workspace, indexed && filteredFields.contains(leaf.field().id));
    }
    chunks[key].markSortKey();
  }

  /** The most bytes of columns that a merge should take, as each chunk of its output is held. */
  public static long mostPlainBytes(int columns) {
    return MOST_HELD_BYTES * GroupSize.MOST_CHUNKS / columns;
  }

  /** About how much memory a merge's output takes on the heap, for so many bytes of columns. */
  public static long outputBytes(int columns, long plainBytes) {
    long levels = Math.min(plainBytes, (long) columns * Column.pageLevels(columns));
    long pagesAndDictionaries =
        Math.min(2 * levels, MOST_HELD_BYTES + ParquetFile.DICTIONARY_BYTES);
    return COLUMN_BYTES * columns + 2 * levels + pagesAndDictionaries;
  }

  /** Leaves out the rows at these positions of one input. Some row of the merge must remain. */
  public void omit(int input, BitSet positions) {
    inputs.get(input).omitted.or(positions);
  }

  /** What to read before the next {@link #advance}. */
  public List<Read> wanted() {
    return wanted(AHEAD_BYTES);
  }

  /** The same, with so much read ahead for all inputs. Each gets at least a row group. */
  public List<Read> wanted(long aheadBytes) {
    return inputs.stream()
        .flatMap(input -> Stream.of(input.wanted(aheadBytes / inputs.size()), input.wantedTimes()))
        .flatMap(Optional::stream)
        .toList();
  }

  public void supply(Read read, byte[] bytes) {
    if (bytes.length != read.length) {
      throw new IllegalArgumentException("A file is shorter than its footer says");
    }
    inputs.get(read.input).supply(read.position, bytes);
  }

  /** Merges as far as what has been supplied allows, and tells whether that was to the end. */
  public boolean advance() {
    while (refill()) {
      Cursor next = ready.poll();
      if (next == null) {
        return inputs.stream().allMatch(input -> input.wantedTimes().isEmpty());
      }
      next.group.joinRunsBefore(ready.peek() instanceof Cursor second ? second.group : null);
      move(next.group);
      if (next.group.isEmpty()) {
        starved.add(next.input);
      } else {
        ready.add(next);
      }
    }
    return false;
  }

  /** Ends the file, once {@link #advance} is true. The caller releases the bytes. */
  public ByteBuf finish() {
    endGroup();
    Parts.of(Footer.write(row, written, indexed, null, "", times())).appendTo(output, allocator);
    return output.retain();
  }

  /** Of the finished file. */
  public Metrics metrics() {
    return FileMetrics.of(written, FinishedFile.METRICS_COLUMNS, filteredFields);
  }

  @Override
  public void close() {
    output.release();
    workspace.close();
  }

  /** An erasure expires the flushed files, so the merged ones must say when rows were logged. */
  private SortedMap<Integer, PackedTimes> times() {
    return inputs.stream()
        .flatMap(input -> input.times.entrySet().stream())
        .collect(
            groupingBy(
                Map.Entry::getKey,
                TreeMap::new,
                mapping(Map.Entry::getValue, collectingAndThen(toList(), PackedTimes::union))));
  }

  /** Tells whether every input that has rows left has a decoded group. */
  private boolean refill() {
    for (; !starved.isEmpty(); starved.remove()) {
      MergeInput input = starved.element();
      while (!input.hasEnded()) {
        MergeInput.Fetched next = input.take().orElse(null);
        if (next == null) {
          return false;
        }
        int rows = next.group().rows();
        BitSet omitted = input.omitted.get(next.firstRow(), next.firstRow() + rows);
        if (omitted.cardinality() < rows) {
          ready.add(new Cursor(decode(next, input.places, omitted), input));
          break;
        }
      }
    }
    return true;
  }

  private SortedGroup decode(MergeInput.Fetched next, int[] places, BitSet omitted) {
    int rows = next.group().rows();
    int window = next.group().window(leaves.size());
    DecodedColumn[] decoded = new DecodedColumn[leaves.size()];
    Arrays.setAll(
        decoded,
        i ->
            places[i] < 0
                ? DecodedColumn.ofNulls(leaves.get(i), rows, window)
                : DecodedColumn.of(
                    leaves.get(i),
                    next.group().chunks().get(places[i]),
                    next.bytes(),
                    next.position(),
                    workspace,
                    i == key || i == offset ? DecodedColumn.WHOLE : window));
    return SortedGroup.of(decoded, rows, key, offset, omitted, window == DecodedColumn.WHOLE);
  }

  private void move(SortedGroup source) {
    if (heldBytes + 2 * gatheredBytes >= MOST_HELD_BYTES
        || (last != null
            && groupSize.mayEnd(groupBytes)
            && (groupSize.mustEnd(groupBytes) || !source.continues(last)))) {
      endGroup();
    }
    boolean endPages = indexed && pageBytes >= indexedPageBytes;
    gatheredBytes = 0;
    for (int i = 0; i < columns.length; i++) {
      if (endPages ? columns[i].defs.size() > 0 : columns[i].pageIsFull(columns.length)) {
        endPage(i);
      }
      gatheredBytes += columns[i].values.size();
    }
    groupRows += source.nextRows();
    long bytes = source.moveRun(columns, endPageIfFull);
    groupBytes += bytes;
    pageBytes = (endPages ? 0 : pageBytes) + bytes;
    last = source;
  }

  private void endPageIfFull(int column) {
    if (columns[column].pageIsFull(columns.length)) {
      endPage(column);
    }
  }

  private void endPage(int column) {
    heldBytes += chunks[column].addPage(columns[column], false);
    columns[column].trim(columns.length);
    dictionaryBytes -= ownDictionaryBytes[column];
    ownDictionaryBytes[column] =
        chunks[column].keepDictionaryWithin(ParquetFile.DICTIONARY_BYTES - dictionaryBytes);
    dictionaryBytes += ownDictionaryBytes[column];
  }

  private void endGroup() {
    Parts bytes = written.isEmpty() ? Parts.of(Footer.magic()) : new Parts();
    List<Chunk.Written> finished = new ArrayList<>(chunks.length);
    for (int i = 0; i < chunks.length; i++) {
      if (columns[i].defs.size() > 0) {
        chunks[i].addPage(columns[i], true);
        columns[i].trim(columns.length);
      }
      finished.add(chunks[i].finish(bytes));
      chunks[i] = chunks[i].next();
    }
    bytes.appendTo(output, allocator);
    written.add(new RowGroup(groupRows, finished));
    groupRows = 0;
    heldBytes = 0;
    dictionaryBytes = 0;
    Arrays.fill(ownDictionaryBytes, 0);
    groupBytes = 0;
    pageBytes = 0;
  }
}
