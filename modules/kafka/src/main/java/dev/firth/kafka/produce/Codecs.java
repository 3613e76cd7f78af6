package dev.firth.kafka.produce;

import dev.firth.rows.Compression;
import dev.firth.rows.Decompressor;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.function.LongConsumer;
import org.apache.kafka.common.compress.Lz4BlockInputStream;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.jspecify.annotations.Nullable;
import org.xerial.snappy.Snappy;
import org.xerial.snappy.SnappyCodec;

/** The compressions of Kafka's record batches. */
final class Codecs {
  private static final Decompressor LZ4 =
      Decompressor.ofStream(
          "lz4", bytes -> new Lz4BlockInputStream(bytes, BufferSupplier.NO_CACHING, false));

  private static final ByteBuffer SNAPPY_MAGIC = ByteBuffer.wrap(SnappyCodec.getMagicHeader());

  /** Returns how many bytes a block expands to. */
  private interface BlockAction {
    int apply(byte[] in, int from, int length, long expandedSoFar) throws IOException;
  }

  private Codecs() {}

  /** The one with this number in a batch's attributes, or null for none. */
  static @Nullable Decompressor withNumber(int number) {
    return switch (number) {
      case 0 -> null;
      case 1 -> Compression.GZIP;
      case 2 -> Codecs::expandSnappy;
      case 3 -> Codecs::expandLz4;
      case 4 -> Compression.ZSTD;
      default ->
          throw new FirthException(ErrorCode.INVALID, "There is no compression type " + number);
    };
  }

  private static byte[] expandLz4(ByteBuffer compressed, int limit, LongConsumer reserve) {
    try {
      return LZ4.expand(compressed, limit, reserve);
    } catch (FirthException e) {
      throw e;
    } catch (RuntimeException e) {
      // Kafka's reader throws these for a bad frame header.
      throw Decompressor.damaged("lz4", e);
    }
  }

  /** Snappy's own stream allocates whatever a block announces, so the sizes are added up first. */
  private static byte[] expandSnappy(ByteBuffer compressed, int limit, LongConsumer reserve) {
    try {
      long size =
          forEachBlock(
              compressed, (in, from, length, _) -> Snappy.uncompressedLength(in, from, length));
      if (size > limit) {
        throw Decompressor.tooLarge("snappy", limit);
      }
      reserve.accept(size);
      byte[] out = new byte[(int) size];
      forEachBlock(
          compressed, (in, from, length, at) -> Snappy.uncompress(in, from, length, out, (int) at));
      return out;
    } catch (IOException | BufferUnderflowException e) {
      throw Decompressor.damaged("snappy", e);
    }
  }

  /** Java's clients send a header and then blocks behind their lengths. Others send one block. */
  private static long forEachBlock(ByteBuffer compressed, BlockAction action) throws IOException {
    ByteBuffer in = compressed.slice();
    boolean framed =
        in.remaining() >= SnappyCodec.headerSize()
            && in.slice(0, SNAPPY_MAGIC.remaining()).equals(SNAPPY_MAGIC);
    in.position(framed ? SnappyCodec.headerSize() : 0);
    long expanded = 0;
    while (in.hasRemaining()) {
      int length = framed ? in.getInt() : in.remaining();
      if (length <= 0 || length > in.remaining()) {
        throw new IOException("a block is cut short");
      }
      int from = in.arrayOffset() + in.position();
      expanded += Integer.toUnsignedLong(action.apply(in.array(), from, length, expanded));
      in.position(in.position() + length);
    }
    return expanded;
  }
}
