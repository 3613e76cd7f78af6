package dev.firth.runtime;

import dev.firth.wire.Lease;
import io.netty.buffer.ByteBuf;

/** The lease of rows that lie in one of Netty's buffers. */
public record BufferLease(ByteBuf buffer) implements Lease {
  @Override
  public void retain() {
    buffer.retain();
  }

  @Override
  public void release() {
    buffer.release();
  }
}
