package dev.firth.rows.arrow;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.apache.commons.codec.digest.XXHash32;

/**
 * Decodes one LZ4 frame into an array of its known size. The libraries that can follow a match into
 * an earlier block, as pyarrow's frames need, manage some 30 MB/s. Call it under {@link
 * Messages#guarded}.
 */
final class Lz4Frame {
  private static final int MAGIC = 0x184D2204;
  private static final int VERSION_MASK = 0xC0;
  private static final int VERSION = 0x40;
  private static final int BLOCK_CHECKSUMS = 0x10;
  private static final int CONTENT_SIZE = 0x08;
  private static final int CONTENT_CHECKSUM = 0x04;
  private static final int DICTIONARY = 0x01;
  private static final int LONGER = 15;
  private static final int SHORTEST_MATCH = 4;

  private final ByteBuffer in;
  private final byte[] out;
  private int size;

  private Lz4Frame(byte[] packed, byte[] out) {
    this.in = ByteBuffer.wrap(packed).order(ByteOrder.LITTLE_ENDIAN);
    this.out = out;
  }

  /** Returns how many bytes it wrote. */
  static int decode(byte[] packed, byte[] out) {
    return new Lz4Frame(packed, out).frame();
  }

  private int frame() {
    int magic = in.getInt();
    int flags = in.get();
    if (magic != MAGIC || (flags & (VERSION_MASK | DICTIONARY)) != VERSION) {
      throw Messages.malformed("a buffer is no LZ4 frame, or needs a dictionary");
    }
    // The largest block's size, the content's and the header's checksum add nothing here.
    in.position(in.position() + 2 + ((flags & CONTENT_SIZE) == 0 ? 0 : Long.BYTES));
    for (int block = in.getInt(); block != 0; block = in.getInt()) {
      int from = in.position();
      int length = block & Integer.MAX_VALUE;
      if (block < 0) {
        literals(length);
      } else {
        in.limit(from + length);
        sequences();
        in.limit(in.capacity());
      }
      if ((flags & BLOCK_CHECKSUMS) != 0) {
        verify(in.array(), from, length);
      }
    }
    if ((flags & CONTENT_CHECKSUM) != 0) {
      verify(out, 0, size);
    }
    return size;
  }

  private void sequences() {
    while (true) {
      int token = in.get() & 0xFF;
      literals(length(token >>> 4));
      if (!in.hasRemaining()) {
        return;
      }
      int distance = in.getChar();
      match(distance, SHORTEST_MATCH + length(token & LONGER));
    }
  }

  private int length(int first) {
    int length = first;
    for (int more = first == LONGER ? 0xFF : 0; more == 0xFF; ) {
      more = in.get() & 0xFF;
      length = Math.addExact(length, more);
    }
    return length;
  }

  private void literals(int length) {
    in.get(out, size, length);
    size += length;
  }

  /** A match may overlap its own output, so each copy takes only what is already there. */
  private void match(int distance, int length) {
    if (distance == 0 || length < 0) {
      throw Messages.malformed("an LZ4 block has an impossible match");
    }
    int from = size - distance;
    for (int left = length; left > 0; ) {
      int count = Math.min(left, size - from);
      System.arraycopy(out, from, out, size, count);
      size += count;
      left -= count;
    }
  }

  private void verify(byte[] bytes, int from, int length) {
    XXHash32 hash = new XXHash32();
    hash.update(bytes, from, length);
    if ((int) hash.getValue() != in.getInt()) {
      throw Messages.malformed("an LZ4 frame fails its checksum");
    }
  }
}
