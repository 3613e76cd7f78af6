package dev.firth.server.http;

import dev.firth.server.net.BodyBudget;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Limits;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/** A request's body as it arrives, within the size limit and the node's memory for bodies. */
final class Body {
  private static final int FIRST_BYTES = 32 << 10;

  private final BodyBudget.Claim claim;
  private final long announced;
  private byte[] bytes = new byte[0];
  private int size;

  /** {@code announced} is the Content-Length, or negative if there is none. */
  Body(BodyBudget.Claim claim, long announced) {
    requireSize(announced);
    this.announced = announced;
    this.claim = claim;
  }

  /** Also counts the request's URL and headers, which are kept for as long. */
  void addHead(long headBytes) {
    claim.grow(headBytes);
  }

  /** Throws if there is no room for the body that is about to be read. */
  void expect() {
    claim.expect(announced);
  }

  /** See {@link BodyBudget.Claim#awaitClient}. */
  void awaitClient(boolean awaits) {
    claim.awaitClient(awaits);
  }

  void append(ByteBuf chunk) {
    int count = chunk.readableBytes();
    requireSize((long) size + count);
    if (size + count > bytes.length) {
      long ceiling = announced >= 0 ? announced : Limits.WRITE_BYTES;
      int capacity = (int) Math.min(ceiling, Math.max(FIRST_BYTES, 2L * (size + count)));
      if (announced >= 0) {
        claim.grow(capacity - bytes.length);
      } else {
        claim.growOpenEnded(capacity - bytes.length);
      }
      bytes = Arrays.copyOf(bytes, capacity);
    }
    chunk.readBytes(bytes, size, count);
    size += count;
    claim.moved(count);
  }

  /** The whole body, which is the node's to free from now on. */
  byte[] bytes() {
    claim.arrived();
    claim.awaitClient(false);
    if (size < bytes.length) {
      bytes = Arrays.copyOf(bytes, size);
    }
    return bytes;
  }

  void release() {
    claim.release();
  }

  private static void requireSize(long size) {
    if (size > Limits.WRITE_BYTES) {
      throw new FirthException(
          ErrorCode.TOO_LARGE, "A body may take at most " + Limits.WRITE_BYTES + " bytes");
    }
  }
}
