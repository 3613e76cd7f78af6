package dev.firth.ids;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** An immutable sorted set of one bucket's IDs or digests: a directory, and blocks in one pack. */
final class SortedRun {
  private static final byte FORMAT = 1;
  private static final int ENTRY_BYTES = 28 + 2 * Extent.BYTES;
  private static final int BLOCK_HEAP_BYTES = 200;

  private final IdSnapshot.Run name;
  private final String pack;
  private final List<Block> blocks;
  private final long[] firstHighs;
  private final long storedBytes;

  SortedRun(IdSnapshot.Run name, List<Block> blocks) {
    this(name, blocks, blocks.stream().mapToLong(block -> block.dataAt.length()).sum());
  }

  private SortedRun(IdSnapshot.Run name, List<Block> blocks, long storedBytes) {
    this.name = name;
    this.pack = Packs.of(name.key());
    this.blocks = List.copyOf(blocks);
    this.firstHighs = new long[blocks.size()];

    for (int i = 0; i < firstHighs.length; i++) {
      firstHighs[i] = blocks.get(i).first.high();
    }
    this.storedBytes = storedBytes;
  }

  /** A run whose directory has not been read, and which so shows no blocks. */
  static SortedRun unread(IdSnapshot.Run name, long storedBytes) {
    return new SortedRun(name, List.of(), storedBytes);
  }

  static byte[] directory(List<Block> blocks) {
    ByteBuffer out = ByteBuffer.allocate(1 + blocks.size() * ENTRY_BYTES + 4).put(FORMAT);
    for (Block block : blocks) {
      out.putLong(block.first.high()).putLong(block.first.low()).putLong(block.first.number());
      out.putInt(block.part);
      block.filterAt.write(out);
      block.dataAt.write(out);
    }
    return out.putInt(Extent.checksum(out.array(), out.position())).array();
  }

  static SortedRun parse(IdSnapshot.Run name, byte[] directory) {
    ByteBuffer in = ByteBuffer.wrap(directory);
    int end = directory.length - 4;
    if (end < 1 || in.getInt(end) != Extent.checksum(directory, end)) {
      throw Extent.corrupt(name.key(), "fail their checksum at byte " + name.position());
    }
    if (in.get() != FORMAT) {
      throw Extent.corrupt(name.key(), "have format " + directory[0] + ", which is not known");
    }
    List<Block> blocks = new ArrayList<>();
    while (in.position() < end) {
      IdKey first = new IdKey(in.getLong(), in.getLong(), in.getLong());
      blocks.add(new Block(first, in.getInt(), Extent.read(in), Extent.read(in)));
    }
    return new SortedRun(name, blocks);
  }

  IdSnapshot.Run name() {
    return name;
  }

  String pack() {
    return pack;
  }

  String keyOf(Block block) {
    return Packs.key(pack, block.part);
  }

  List<Block> blocks() {
    return blocks;
  }

  Block block(int index) {
    return blocks.get(index);
  }

  long storedBytes() {
    return storedBytes;
  }

  long heapBytes() {
    return (blocks.size() + 1L) * BLOCK_HEAP_BYTES;
  }

  /** The last block that starts at or before a key, or -1. */
  int floor(long high, long low, long number) {
    int below = -1;
    for (int above = firstHighs.length; above - below > 1; ) {
      int middle = (below + above) >>> 1;
      boolean after =
          firstHighs[middle] == high
              ? blocks.get(middle).first.compareTo(new IdKey(high, low, number)) > 0
              : firstHighs[middle] > high;
      if (after) {
        above = middle;
      } else {
        below = middle;
      }
    }
    return below;
  }

  int floor(IdKey key) {
    return floor(key.high(), key.low(), key.number());
  }

  /** No less than the writer's highest number here; the highest of all without the filter. */
  long ceiling(IdKey key) {
    int index = floor(key.high(), key.low(), Long.MAX_VALUE);
    if (index < 0) {
      return Filter.NO_WRITER;
    }
    byte[] filter = blocks.get(index).filter;
    return filter == null ? Long.MAX_VALUE : Filter.ceiling(filter, key.high());
  }
}
