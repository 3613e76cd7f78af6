package dev.firth.server.stream;

import dev.firth.server.net.BlockPool;
import dev.firth.server.net.BodyBudget;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Frames;
import dev.firth.wire.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A frame that did not arrive in one read. It is admitted by its length, and charged as its bytes
 * come. If the budget refuses, the rest is passed over, so that the share can be refused and the
 * connection go on.
 */
final class PartialFrame {
  /** The length, the type and the tag. */
  static final int PREFIX_BYTES = Frames.LENGTH_BYTES + Frames.MIN_BYTES;

  private static final int FIRST_BYTES = 64 << 10;

  private final ByteBuf prefix = Unpooled.buffer(PREFIX_BYTES, PREFIX_BYTES);

  /** One buffer that grew would be copied at each step. */
  private final List<ByteBuf> blocks = new ArrayList<>();

  private final BodyBudget.Claim memory;
  private final boolean isFromPeer;
  private int seen;
  private @Nullable FirthException refusal;

  PartialFrame(BodyBudget.Claim memory, boolean isFromPeer) {
    this.isFromPeer = isFromPeer;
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
      prefix.writeBytes(in, Math.min(prefix.writableBytes(), in.readableBytes()));
      if (prefix.isWritable()) {
        return false;
      }
      add(prefix.duplicate());
    }
    add(in.readSlice(Math.min(sizeAt(prefix) - seen, in.readableBytes())));
    return seen == sizeAt(prefix);
  }

  /**
   * The whole frame, or only its prefix when there is a {@link #refusal}. The caller releases it.
   */
  ByteBuf join() {
    if (refusal != null) {
      return prefix;
    } else if (blocks.size() == 1) {
      return blocks.getFirst().retain();
    }
    ByteBuf whole = BlockPool.SHARED.atLeast(seen);
    blocks.forEach(whole::writeBytes);
    return whole;
  }

  @Nullable FirthException refusal() {
    return refusal;
  }

  void release() {
    blocks.forEach(ByteBuf::release);
    blocks.clear();
    memory.release();
  }

  private void add(ByteBuf bytes) {
    memory.moved(bytes.readableBytes());
    while (bytes.isReadable() && refusal == null) {
      if (blocks.isEmpty() || !blocks.getLast().isWritable()) {
        addBlock(
            Math.min(sizeAt(prefix) - seen, Math.clamp(seen, FIRST_BYTES, Limits.BLOCK_BYTES)));
      } else {
        int count = Math.min(bytes.readableBytes(), blocks.getLast().writableBytes());
        blocks.getLast().writeBytes(bytes, count);
        seen += count;
      }
    }
    seen += bytes.readableBytes();
  }

  private void addBlock(int size) {
    try {
      // A peer's share has crossed its client's link already, and does not queue behind uploads.
      if (blocks.isEmpty() && !isFromPeer) {
        memory.expect(sizeAt(prefix));
      }
      // Unless memory is plentiful, a client gets none for bytes that it has only announced.
      int wanted = blocks.isEmpty() && memory.isPlentiful(sizeAt(prefix)) ? sizeAt(prefix) : size;
      memory.grow(wanted);
      blocks.add(BlockPool.SHARED.atLeast(wanted));
    } catch (FirthException e) {
      refusal = e;
      release();
    }
  }
}
