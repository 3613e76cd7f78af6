package dev.firth.kafka.fetch;

import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;

/** A growing buffer that asks for its memory before it takes it. */
final class ChargedOutput {
  /** librdkafka takes no answer over 100 MB. JSON can be many times as large as its row. */
  static final int MAX_BYTES = 90 << 20;

  private static final int MAX_SPARE_BYTES = 2 << 20;

  private final BatchMemory memory;
  private final ByteBufferOutputStream stream;

  ChargedOutput(BatchMemory memory, int expectedBytes) {
    this.memory = memory;
    memory.grow(expectedBytes);
    stream = new ByteBufferOutputStream(expectedBytes);
  }

  /** For a writer that calls {@link #reserve} itself. */
  ByteBufferOutputStream stream() {
    return stream;
  }

  /** Makes room for more bytes. Throws if they are too many, or if memory is short. */
  void reserve(int bytes) {
    if (bytes <= stream.remaining()) {
      return;
    }
    long needed = (long) stream.position() + bytes;
    if (needed > MAX_BYTES) {
      throw new FirthException(ErrorCode.TOO_LARGE, "A record takes over " + MAX_BYTES + " bytes");
    }
    int room = bytes + (int) Math.min(needed, MAX_SPARE_BYTES);
    memory.grow(room - stream.remaining());
    stream.ensureRemaining(room);
  }

  void write(byte[] bytes, int from, int length) {
    reserve(length);
    stream.write(bytes, from, length);
  }
}
