package dev.firth.server.stream;

import dev.firth.server.net.BodyBudget;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Frames;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import org.jspecify.annotations.Nullable;

/**
 * A frame that did not arrive in one read. Its memory is charged as its bytes come. If the budget
 * refuses, the rest is passed over, so that the share can be refused and the connection go on.
 */
final class PartialFrame {
  /** The length, the type and the tag. */
  static final int PREFIX_BYTES = Frames.LENGTH_BYTES + Frames.MIN_BYTES;

  private static final int FIRST_BYTES = 64 << 10;

  private final ByteBuf bytes;
  private final BodyBudget.Claim memory;
  private int seen;
  private @Nullable FirthException refusal;

  PartialFrame(BodyBudget.Claim memory) {
    bytes = ByteBufAllocator.DEFAULT.directBuffer(PREFIX_BYTES);
    this.memory = memory;
  }

  /** The size, with its length, of the frame that starts at the buffer's reader index. */
  static int sizeAt(ByteBuf in) {
    int length = in.getInt(in.readerIndex());
    byte type = in.getByte(in.readerIndex() + Frames.LENGTH_BYTES);
    if (!Frames.isForNode(type)) {
      throw new FirthException(ErrorCode.INVALID, "A frame of type " + type + " is not a request");
    } else if (length < Frames.MIN_BYTES || length > Frames.MAX_BYTES) {
      throw new FirthException(
          ErrorCode.INVALID,
          "A frame takes %d to %d bytes, not %d"
              .formatted(Frames.MIN_BYTES, Frames.MAX_BYTES, Integer.toUnsignedLong(length)));
    }
    return Frames.LENGTH_BYTES + length;
  }

  /** Takes the bytes that belong to this frame, and tells whether they complete it. */
  boolean take(ByteBuf in) {
    if (seen < PREFIX_BYTES) {
      bytes.writeBytes(in, Math.min(PREFIX_BYTES - seen, in.readableBytes()));
      seen = bytes.writerIndex();
      if (seen < PREFIX_BYTES) {
        return false;
      }
    }
    int size = sizeAt(bytes);
    int count = Math.min(size - seen, in.readableBytes());
    seen += count;
    memory.moved(count);
    if (refusal == null && seen > bytes.capacity()) {
      grow(Math.min(size, Math.max(FIRST_BYTES, 2 * seen)));
    }
    if (refusal == null) {
      bytes.writeBytes(in, count);
    } else {
      in.skipBytes(count);
    }
    return seen == size;
  }

  /** The whole frame; or only its prefix, when there is a {@link #refusal}. */
  ByteBuf bytes() {
    return bytes;
  }

  @Nullable FirthException refusal() {
    return refusal;
  }

  void release() {
    bytes.release();
    memory.release();
  }

  private void grow(int capacity) {
    try {
      memory.grow((long) capacity - bytes.capacity());
      bytes.capacity(capacity);
    } catch (FirthException e) {
      refusal = e;
    }
  }
}
