package dev.firth.rows.arrow;

import static java.util.Objects.requireNonNullElse;

import com.google.flatbuffers.Table;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.MetadataVersion;
import org.apache.arrow.flatbuf.Schema;
import org.jspecify.annotations.Nullable;

/** Arrow's IPC messages, and their framing in a stream. */
public final class Messages {
  private static final int CONTINUATION = -1;

  /** One message of a stream. */
  public record Framed(ByteBuffer header, ByteBuffer body) {}

  private Messages() {}

  /**
   * Runs code that follows the sender's offsets. It reads them only through buffers and arrays that
   * check their bounds, so these exceptions are how a bad one shows.
   */
  public static <T> T guarded(Supplier<T> reading) {
    try {
      return reading.get();
    } catch (IndexOutOfBoundsException
        | IllegalArgumentException
        | ArithmeticException
        | BufferUnderflowException outside) {
      throw new FirthException(
          ErrorCode.INVALID,
          "Malformed Arrow data: an offset or a length is out of bounds",
          outside);
    }
  }

  /** Takes the next message from a little-endian stream, or returns null at its end. */
  public static @Nullable Framed next(ByteBuffer stream) {
    int length = stream.hasRemaining() ? stream.getInt() : 0;
    length = length == CONTINUATION ? stream.getInt() : length;
    if (length == 0) {
      if (stream.hasRemaining()) {
        throw malformed("more follows the end of the stream");
      }
      return null;
    }
    ByteBuffer header = take(stream, length);
    return new Framed(header, take(stream, parse(header).bodyLength()));
  }

  /** Whether the names of all of a schema message's top-level columns pass a test. */
  public static boolean allColumns(ByteBuffer schemaMessage, Predicate<String> test) {
    return guarded(
        () -> {
          Schema schema = header(parse(schemaMessage), MessageHeader.Schema, new Schema());
          return IntStream.range(0, schema.fieldsLength())
              .mapToObj(n -> requireNonNullElse(schema.fields(n).name(), ""))
              .allMatch(test);
        });
  }

  public static FirthException malformed(String why) {
    return new FirthException(ErrorCode.INVALID, "Malformed Arrow data: " + why);
  }

  static Message parse(ByteBuffer header) {
    Message message = Message.getRootAsMessage(header.slice().order(ByteOrder.LITTLE_ENDIAN));
    if (message.version() < MetadataVersion.V4 || message.version() > MetadataVersion.V5) {
      throw malformed("only metadata versions 4 and 5 are read");
    }
    return message;
  }

  static <T extends Table> T header(Message message, byte type, T into) {
    if (message.headerType() != type || message.header(into) == null) {
      throw malformed("expected a " + MessageHeader.name(type) + " message");
    }
    return into;
  }

  static <T> T present(@Nullable T part, String what) {
    if (part == null) {
      throw malformed(what + " cannot be found");
    }
    return part;
  }

  private static ByteBuffer take(ByteBuffer stream, long length) {
    if (length < 0 || length > stream.remaining()) {
      throw malformed("it is cut short, or not in the IPC stream format");
    }
    ByteBuffer taken = stream.slice(stream.position(), (int) length);
    stream.position(stream.position() + (int) length);
    return taken;
  }
}
