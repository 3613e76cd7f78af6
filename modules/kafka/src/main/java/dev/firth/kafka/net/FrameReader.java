package dev.firth.kafka.net;

import dev.firth.server.net.BodyBudget;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Limits;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.ApiKeys;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a connection's bytes into requests. Each is admitted by its length, and is copied to the
 * heap and charged to the node's budget as it arrives.
 */
final class FrameReader {
  /** A frame's length, and the API key that decides how long it may be. */
  private static final int PREFIX_BYTES = Integer.BYTES + Short.BYTES;

  private static final int MIN_BYTES = 8;

  /** Parsed requests take many times their size, unless they are mostly records. */
  static final int MAX_BYTES = 1 << 20;

  static final int MAX_PRODUCE_BYTES = Limits.WRITE_BYTES + MAX_BYTES;
  static final int MAX_UNAUTHENTICATED_BYTES = 64 << 10;

  /** A request without its length. Whoever takes it releases its memory. */
  record Frame(ByteBuffer bytes, BodyBudget.Claim memory) {}

  private final Supplier<BodyBudget.Claim> claims;
  private final Queue<ByteBuf> unread = new ArrayDeque<>();
  private final ByteBuffer prefix = ByteBuffer.allocate(PREFIX_BYTES);
  private BodyBudget.Claim memory;
  private byte[] body = {};
  private int filled;

  FrameReader(Supplier<BodyBudget.Claim> claims) {
    this.claims = claims;
    memory = claims.get();
  }

  void add(ByteBuf bytes) {
    unread.add(bytes);
  }

  /** The next request, if all of it has come. Throws if it is too large or memory is short. */
  @Nullable Frame next(boolean authenticated) {
    while (unread.peek() instanceof ByteBuf bytes) {
      if (!bytes.isReadable()) {
        unread.remove().release();
      } else if (prefix.hasRemaining()) {
        prefix.put(bytes.readByte());
      } else if (fill(bytes, checkedLength(authenticated))) {
        Frame frame = new Frame(ByteBuffer.wrap(body).putShort(0, apiKey()), memory);
        memory.arrived();
        memory.awaitClient(false);
        memory = claims.get();
        body = new byte[0];
        filled = 0;
        prefix.clear();
        return frame;
      }
    }
    return null;
  }

  /** While the node does not read, the client is not to blame for an unfinished request. */
  void reading(boolean reading) {
    memory.awaitClient(reading);
  }

  void close() {
    unread.forEach(ByteBuf::release);
    unread.clear();
    memory.release();
  }

  private short apiKey() {
    return prefix.getShort(Integer.BYTES);
  }

  private int checkedLength(boolean authenticated) {
    int length = prefix.getInt(0);
    int ofApi = apiKey() == ApiKeys.PRODUCE.id ? MAX_PRODUCE_BYTES : MAX_BYTES;
    int limit = authenticated ? ofApi : MAX_UNAUTHENTICATED_BYTES;
    if (length < MIN_BYTES || length > limit) {
      throw new FirthException(
          ErrorCode.TOO_LARGE,
          "A request announces %d bytes, and the limit is %d".formatted(length, limit));
    }
    return length;
  }

  private boolean fill(ByteBuf bytes, int length) {
    filled = Math.max(filled, Short.BYTES);
    int count = Math.min(bytes.readableBytes(), length - filled);
    if (filled + count > body.length) {
      int capacity = Math.min(length, 4 * (filled + count));
      if (body.length == 0 && filled + count < length && length > MAX_UNAUTHENTICATED_BYTES) {
        memory.expect(length);
      }
      memory.resize(capacity);
      body = Arrays.copyOf(body, capacity);
    }
    bytes.readBytes(body, filled, count);
    memory.moved(count);
    filled += count;
    return filled == length;
  }
}
