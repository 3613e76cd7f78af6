package dev.firth.ids;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Lays out one object of a pack: all filters, then all blocks, then any directories. Opening many
 * buckets then reads few ranges. It is built off the loop.
 */
final class PackPart {
  private static final Extent NO_FILTER = new Extent(0, 0, 0);

  private final String key;
  private final int part;
  private final List<byte[]> pieces = new ArrayList<>();
  private final List<List<Block>> blocks = new ArrayList<>();
  private int size;

  /** Takes the encoded blocks of each of several runs. The blocks keep their bytes. */
  PackPart(String pack, int part, List<List<byte[]>> runs) {
    key = Packs.key(pack, part);
    this.part = part;
    for (List<byte[]> run : runs) {
      run.forEach(data -> append(Filter.of(data)));
    }
    int filterPosition = 0;
    int piece = 0;
    for (List<byte[]> run : runs) {
      List<Block> placed = new ArrayList<>(run.size());
      for (byte[] data : run) {
        byte[] filter = pieces.get(piece++);
        Block block =
            new Block(
                firstKey(data), part, extent(filterPosition, filter), extent(append(data), data));
        block.filter = filter;
        block.data = data;
        placed.add(block);
        filterPosition += filter.length;
      }
      blocks.add(placed);
    }
  }

  String key() {
    return key;
  }

  /** The blocks of each run that was given, in order. */
  List<List<Block>> blocks() {
    return blocks;
  }

  /** Adds blocks of digests. They have no filters, and do not keep their bytes. */
  List<Block> addDigests(List<byte[]> encoded) {
    List<Block> placed = new ArrayList<>(encoded.size());
    for (byte[] data : encoded) {
      placed.add(new Block(firstKey(data), part, NO_FILTER, extent(append(data), data)));
    }
    return placed;
  }

  /** Adds the directory of a run, whose blocks may lie in this part or in earlier ones. */
  SortedRun addDirectory(List<Block> run) {
    byte[] directory = SortedRun.directory(run);
    return new SortedRun(new IdSnapshot.Run(key, append(directory), directory.length), run);
  }

  byte[] bytes() {
    ByteBuffer out = ByteBuffer.allocate(size);
    pieces.forEach(out::put);
    return out.array();
  }

  private int append(byte[] piece) {
    pieces.add(piece);
    size = Math.addExact(size, piece.length);
    return size - piece.length;
  }

  private static Extent extent(int position, byte[] bytes) {
    return new Extent(position, bytes.length, Extent.checksum(bytes, bytes.length));
  }

  private static IdKey firstKey(byte[] data) {
    Cursor cursor = new BlockCursor(List.of(data));
    cursor.next();
    return new IdKey(cursor.high, cursor.low, cursor.first);
  }
}
