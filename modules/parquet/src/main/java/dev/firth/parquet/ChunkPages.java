package dev.firth.parquet;

import static java.util.Objects.requireNonNull;

import dev.firth.parquet.StoredFile.StoredChunk;
import dev.firth.rowformat.Bytes;
import dev.firth.rowformat.RowBytes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/** Goes through the pages of a chunk that {@link Chunk} wrote, and through their levels. */
final class ChunkPages implements DecodedColumn.LevelSource {
  private final Leaf leaf;
  private final boolean zstd;
  private final byte[] file;
  private final Workspace workspace;
  private final int end;
  private int at;

  private PageHeader header = new PageHeader();
  private int stored;

  private Levels.@Nullable Reader reps;
  private Levels.@Nullable Reader defs;
  private int levelsLeft;

  /** The bytes hold the chunk, and begin at the given position in its file. */
  ChunkPages(Leaf leaf, StoredChunk chunk, byte[] file, long position, Workspace workspace) {
    this.leaf = leaf;
    this.zstd = chunk.zstd();
    this.file = file;
    this.workspace = workspace;
    this.at = Math.toIntExact(chunk.start() - position);
    this.end = Math.toIntExact(chunk.end() - position);
  }

  /** Goes to the next page, and answers with its header, or with null at the chunk's end. */
  @Nullable PageHeader next() {
    at += stored;
    stored = 0;
    if (at == end) {
      return null;
    }
    ArrayInput in = new ArrayInput(file, at, end - at);
    try {
      header = Util.readPageHeader(in);
    } catch (IOException malformed) {
      throw new UncheckedIOException(malformed);
    }
    at = end - in.available();
    stored = DecodedColumn.within(leaf, header.getCompressed_page_size(), end - at);
    return header;
  }

  /** The current page's bytes, which are good until the workspace is next used. */
  ByteBuffer body() {
    int rawBytes = header.getUncompressed_page_size();
    return zstd
        ? workspace.decompress(
            file, at, stored, DecodedColumn.within(leaf, rawBytes, DecodedColumn.MAX_BYTES))
        : RowBytes.littleEndian(ByteBuffer.wrap(file, at, stored));
  }

  /**
   * Begins on a data page's levels, and moves its position to its values.
   *
   * @param keep whether they are read after the workspace has been used again
   */
  void openLevels(ByteBuffer body, boolean keep) {
    reps = leaf.maxRep() > 0 ? new Levels.Reader(body, leaf.maxRep(), keep && zstd) : null;
    defs = leaf.maxDef() > 0 ? new Levels.Reader(body, leaf.maxDef(), keep && zstd) : null;
    levelsLeft =
        DecodedColumn.within(
            leaf, requireNonNull(header.getData_page_header()).getNum_values(), Integer.MAX_VALUE);
  }

  /** Appends up to so many of the current page's levels, and answers with how many. */
  int readLevels(int most, Bytes intoDefs, Bytes intoReps) {
    int count = Math.min(most, levelsLeft);
    levelsLeft -= count;
    if (reps != null) {
      reps.read(count, intoReps);
    }
    if (defs != null) {
      defs.read(count, intoDefs);
    } else {
      intoDefs.putZeros(count);
    }
    if (levelsLeft == 0) {
      reps = null;
      defs = null;
    }
    return count;
  }

  @Override
  public int load(int most, Bytes intoDefs, Bytes intoReps) {
    while (levelsLeft == 0 && next() != null) {
      if (!header.isSetDictionary_page_header()) {
        openLevels(body(), true);
      }
    }
    return readLevels(most, intoDefs, intoReps);
  }
}
