package dev.firth.rows;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.parquet.BucketIndex;
import dev.firth.parquet.Merge;
import dev.firth.parquet.StoredFile;
import dev.firth.parquet.StoredFile.Range;
import dev.firth.rowformat.Field;
import dev.firth.rowformat.Kind;
import dev.firth.rowformat.LoggedRows;
import dev.firth.rowformat.OffsetRows;
import dev.firth.rowformat.RowBytes;
import dev.firth.rows.FlushReader.Fetched;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.apache.iceberg.StructLike;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Whatever the limits let into a log is flushed, followed, merged and copied for an erasure within
 * a small heap, and every row stays as it was. {@code -Dfrom} and {@code -Dseeds} choose others.
 */
@Tag("slow")
class ExtremeTablesTest {
  /** What a node of 1200m can spare for one piece of work. */
  private static final int HEAP_MIB = 288;

  /** The same for a node of 2g. It must take the merges that the smaller one refuses. */
  private static final int LARGER_MIB = 480;

  private static final String REFUSED = "a merge is refused";

  /** The most rows that the smaller node decodes at once for followers. */
  private static final int PASS_BYTES = 60 << 20;

  private static final ByteBufAllocator POOL = PooledByteBufAllocator.DEFAULT;

  /** By default, a hard case of each shape. */
  static LongStream seeds() {
    long from = Long.getLong("from", 0);
    return Long.getLong("seeds") instanceof Long count
        ? LongStream.range(from, from + count)
        : LongStream.of(2, 3, 4, 62, 66, 102, 124);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyRowOutlivesAFlushAndAMergeInASmallHeap(long seed, @TempDir Path folder)
      throws Exception {
    String printed = runIn(HEAP_MIB, seed, folder);
    if (printed.contains(REFUSED)) {
      printed = runIn(LARGER_MIB, seed, folder);
    }
    assertThat(printed).contains("held");
  }

  private static String runIn(int heapMiB, long seed, Path folder) throws Exception {
    List<String> memory =
        List.of(
            "-Xmx" + heapMiB + "m",
            "-XX:MaxDirectMemorySize=480m",
            "-XX:NewRatio=8",
            "-XX:+UseCompactObjectHeaders");
    return SmallHeap.run(memory, ExtremeTablesTest.class, seed, folder, heapMiB);
  }

  static void main(String[] arguments) throws IOException {
    long seed = Long.parseLong(arguments[0]);
    Path folder = Path.of(arguments[1]);
    long heapBytes = Long.parseLong(arguments[2]) << 20;
    ExtremeTable table = new ExtremeTable(seed);
    System.out.println(table);
    StreamLayout layout = table.layout;
    Sum logged = new Sum();
    for (LoggedRows share : table.shares) {
      logged.add(layout.row(share.schemaId()), share.bytes(), share.offset());
    }

    List<Stored> flushed = flush(table, folder);
    Sum followed = new Sum();
    flushed.forEach(file -> follow(layout, file, followed));
    assertThat(followed.toString()).as("as flushed").isEqualTo(logged.toString());

    Sum merged = new Sum();
    Stored last = flushed.getFirst();
    for (List<Stored> inputs : merges(flushed)) {
      if (claimBytes(inputs) > heapBytes) {
        System.out.println(REFUSED);
        return;
      }
      last = merge(layout, inputs, new BitSet(), folder);
      scan(layout, last, new BitSet(), merged);
    }
    assertThat(merged.toString()).as("as merged").isEqualTo(logged.toString());

    Stored original = seed % 2 == 0 ? last : flushed.getFirst();
    BitSet erased = new BitSet();
    SplittableRandom random = new SplittableRandom(seed);
    int rows = (int) original.open().rows();
    random.ints(rows / 3, 0, rows).forEach(erased::set);
    Sum kept = new Sum();
    Sum copied = new Sum();
    scan(layout, original, erased, kept);
    scan(layout, merge(layout, List.of(original), erased, folder), new BitSet(), copied);
    assertThat(copied.toString()).as("as copied").isEqualTo(kept.toString());
    System.out.printf("%d files held%n", flushed.size());
  }

  private static List<Stored> flush(ExtremeTable table, Path folder) throws IOException {
    ParquetEncoder encoder = new ParquetEncoder(table.layout, table.shares);
    ParquetEncoder.Batch batch = encoder.batch(0, encoder.files());
    List<Stored> stored = new ArrayList<>();
    for (List<EncodedFile> files = batch.first(POOL); ; files = batch.next(POOL)) {
      for (EncodedFile file : files) {
        stored.add(Stored.of(file, folder));
      }
      if (!batch.hasMore()) {
        return stored;
      }
    }
  }

  /** As a follower reads a flushed file: whole, or else in slices. */
  private static void follow(StreamLayout layout, Stored file, Sum sum) {
    FlushReader reader = new FlushReader(layout, file.open());
    BucketIndex index = reader.index(reader.indexRanges().stream().map(file::fetch).toList());
    BucketIndex.Entry all = requireNonNull(index.get(0));
    if (all.rows() * reader.rowBytes() <= PASS_BYTES) {
      FlushReader.Decoding pass = decode(reader.new Decoding(List.of(all)), file);
      add(layout.row(reader.schemaId()), requireNonNull(pass.finish().get(0)), sum);
      return;
    }
    long slices = Math.ceilDiv(all.rows() * reader.rowBytes(), PASS_BYTES / 2);
    long step = Math.ceilDiv(all.to() - all.from(), slices);
    for (long from = all.from(); from < all.to(); from += step) {
      OffsetRows rows = decode(reader.slice(all, from, from + step), file).unsorted(0);
      add(layout.row(reader.schemaId()), OffsetRows.sorted(List.of(rows)), sum);
    }
  }

  private static FlushReader.Decoding decode(FlushReader.Decoding pass, Stored file) {
    assertThat(pass.memoryBytes()).isLessThan((HEAP_MIB << 20) - PASS_BYTES);
    for (List<Range> turn : pass.turns()) {
      List<Fetched> fetched = turn.stream().map(file::fetch).toList();
      for (int i = 0; i < turn.size(); i++) {
        pass.add(turn.get(i), fetched.get(i));
      }
    }
    return pass;
  }

  private static void add(Field row, OffsetRows rows, Sum sum) {
    for (int i = 0; i < rows.count(); i++) {
      sum.add(row, rows.slice(i, 1, rows.offset(i)), rows.offset(i));
    }
  }

  /** As a follower reads a merged file. It holds one row at a time, and skips those left out. */
  private static void scan(StreamLayout layout, Stored file, BitSet leftOut, Sum sum) {
    StoredFile stored = file.open();
    FlushReader reader = new FlushReader(layout, stored);
    Field row = layout.row(reader.schemaId());
    OffsetRows[] last = {OffsetRows.growing(0)};
    Runnable takeLast =
        () -> {
          if (last[0].count() > 0) {
            sum.add(row, last[0].output().view(), last[0].offset(0));
          }
          last[0] = OffsetRows.growing(0);
        };
    int[] position = {0};
    for (StoredFile.StoredGroup group : stored.groups) {
      Range range = new Range(group.start(), (int) (group.end() - group.start()));
      reader.decode(
          range,
          file.fetch(range),
          (_, _) -> {
            takeLast.run();
            return leftOut.get(position[0]++) ? null : last[0];
          });
    }
    takeLast.run();
  }

  /** Pairs of neighbouring files where they can be merged, and the others alone. */
  private static List<List<Stored>> merges(List<Stored> files) {
    List<List<Stored>> merges = new ArrayList<>();
    for (Stored file : files) {
      Stored other = merges.isEmpty() ? file : merges.getLast().getFirst();
      if (!merges.isEmpty()
          && merges.getLast().size() == 1
          && other.partition.equals(file.partition)
          && other.open().groupBytes() < 48 << 20
          && file.open().leaves() == other.open().leaves()) {
        merges.getLast().add(file);
      } else {
        merges.add(new ArrayList<>(List.of(file)));
      }
    }
    return merges;
  }

  /** As compaction reckons it. */
  private static long claimBytes(List<Stored> inputs) {
    List<StoredFile> files = inputs.stream().map(Stored::open).toList();
    int leaves = files.getFirst().leaves();
    return Merge.outputBytes(leaves, files.stream().mapToLong(StoredFile::plainBytes).sum())
        + files.stream().mapToLong(it -> it.groupBytesAmong(leaves) + it.storedGroupBytes()).sum();
  }

  private static Stored merge(StreamLayout layout, List<Stored> inputs, BitSet omitted, Path folder)
      throws IOException {
    List<StoredFile> files = inputs.stream().map(Stored::open).toList();
    try (Merge merge = ParquetMerger.begin(layout, files, POOL)) {
      merge.omit(0, omitted);
      do {
        for (Merge.Read read : merge.wanted()) {
          Range range = new Range(read.position(), read.length());
          merge.supply(read, inputs.get(read.input()).fetch(range).bytes());
        }
      } while (!merge.advance());
      return Stored.of(ParquetMerger.finish(merge, layout, inputs.getFirst().partition), folder);
    }
  }

  /** A file on the disk, which stands for the store. */
  private record Stored(Path path, int size, StructLike partition) {
    static Stored of(EncodedFile file, Path folder) throws IOException {
      Path path = Files.createTempFile(folder, "", ".parquet");
      try (var out = Files.newOutputStream(path)) {
        file.bytes().readBytes(out, file.size()).release();
      }
      return new Stored(path, file.size(), file.partition());
    }

    StoredFile open() {
      int footer = (int) StoredFile.footerBytes(fetch(new Range(size - 8, 8)).bytes());
      return new StoredFile(fetch(new Range(size - footer, footer)).bytes(), size);
    }

    Fetched fetch(Range range) {
      try (RandomAccessFile in = new RandomAccessFile(path.toFile(), "r")) {
        byte[] bytes = new byte[range.length()];
        in.seek(range.position());
        in.readFully(bytes);
        return new Fetched(bytes, range.position());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** A digest of rows and their offsets, in any order. Columns that a row lacks add nothing. */
  private static final class Sum {
    private long rows;
    private long sum;
    private long hash;

    void add(Field row, ByteBuffer share, long firstOffset) {
      ByteBuffer bytes = RowBytes.littleEndian(share);
      for (int at = 0, number = 0; at < bytes.limit(); number++, rows++) {
        hash = firstOffset + number;
        at = value(row, bytes, at);
        sum += hash;
      }
    }

    private int value(Field field, ByteBuffer bytes, int start) {
      mix(field.id);
      if (field.children.length == 0) {
        int end = RowBytes.skip(field, bytes, start);
        for (int at = start; at < end; at++) {
          mix(bytes.get(at));
        }
        return end;
      }
      boolean list = field.kind == Kind.LIST;
      int count = list ? RowBytes.count(bytes, start) : field.children.length;
      int bitmap = start + (list ? RowBytes.countBytes(count) : 0);
      int at = bitmap + RowBytes.bitmapBytes(count);
      mix(list ? count : 0);
      for (int first = 0; first < count; first += 8) {
        for (int bits = bytes.get(bitmap + first / 8) & 0xFF; bits != 0; bits &= bits - 1) {
          int i = first + Integer.numberOfTrailingZeros(bits);
          mix(list ? i : 0);
          at = value(field.children[list ? 0 : i], bytes, at);
        }
      }
      return at;
    }

    private void mix(long value) {
      hash = Long.rotateLeft((hash ^ value) * 0x9E3779B97F4A7C15L, 29);
    }

    @Override
    public String toString() {
      return "%d rows with the digest %x".formatted(rows, sum);
    }
  }
}
