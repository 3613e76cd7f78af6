package dev.firth.kafka.net;

import dev.firth.server.net.BodyBudget;
import java.nio.ByteBuffer;
import org.apache.kafka.common.protocol.ByteBufferAccessor;

/**
 * Reads a request, and asks for memory as its fields add up. A field may be sent in a byte or two,
 * while its objects and its part of the answer take a hundred times that.
 */
final class ChargedReader extends ByteBufferAccessor {
  private static final int FIELD_BYTES = 256;

  /** A request with fewer fields is never refused, so heartbeats pass on a full node. */
  private static final int FIELDS_PER_STEP = 256;

  private final BodyBudget.Claim memory;
  private int fields;

  ChargedReader(ByteBuffer bytes, BodyBudget.Claim memory) {
    super(bytes);
    this.memory = memory;
  }

  // Every element of a list has at least one of these three: a number, a length or a tag.

  @Override
  public short readShort() {
    count();
    return super.readShort();
  }

  @Override
  public int readInt() {
    count();
    return super.readInt();
  }

  @Override
  public int readUnsignedVarint() {
    count();
    return super.readUnsignedVarint();
  }

  private void count() {
    if (++fields % FIELDS_PER_STEP == 0) {
      memory.grow((long) FIELDS_PER_STEP * FIELD_BYTES);
    }
  }
}
