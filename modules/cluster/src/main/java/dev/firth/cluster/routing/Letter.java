package dev.firth.cluster.routing;

import dev.firth.cluster.Records;
import dev.firth.wire.Answer;
import dev.firth.wire.Frames;
import dev.firth.wire.Request;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/** Requests and answers as one object: a format, a checksum, and frames of the stream protocol. */
final class Letter {
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  /** One frame, with its length. A share's rows stay where they are. */
  record Frame(ByteBuffer head, ByteBuffer rows) {
    static Frame of(int tag, Request request, ByteBuffer scratch) {
      ByteBuffer head = Frames.roomForHead(request, scratch);
      Frames.putHead(head, tag, request);
      return new Frame(written(head), request.rows());
    }

    static Frame of(int tag, Answer answer, ByteBuffer scratch) {
      Frames.putAnswer(scratch.clear(), tag, answer, "");
      return new Frame(written(scratch), ByteBuffer.allocate(0));
    }

    long bytes() {
      return (long) head.remaining() + rows.remaining();
    }

    private static ByteBuffer written(ByteBuffer scratch) {
      return ByteBuffer.allocate(scratch.position()).put(scratch.flip()).flip();
    }
  }

  private Letter() {}

  static ByteBuf write(List<Frame> frames) {
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    List<ByteBuffer> pieces = new ArrayList<>(List.of(header));
    CRC32C checksum = new CRC32C();
    for (Frame frame : frames) {
      for (ByteBuffer piece : List.of(frame.head(), frame.rows())) {
        checksum.update(piece.duplicate());
        pieces.add(piece.slice());
      }
    }
    header.putInt(Records.FORMAT).putInt((int) checksum.getValue()).flip();
    return Unpooled.wrappedBuffer(pieces.toArray(ByteBuffer[]::new));
  }

  /** The frames, as {@link Frames} reads them. Nothing checks their rows again. */
  static List<ByteBuffer> read(byte[] bytes) {
    if (bytes.length < HEADER_BYTES) {
      throw new IllegalArgumentException("it is cut short");
    }
    ByteBuffer in = ByteBuffer.wrap(bytes);
    if (in.getInt() != Records.FORMAT) {
      throw new IllegalArgumentException("it has another release's format");
    }
    int expected = in.getInt();
    CRC32C checksum = new CRC32C();
    checksum.update(in.duplicate());
    if ((int) checksum.getValue() != expected) {
      throw new IllegalArgumentException("it fails its checksum");
    }
    List<ByteBuffer> frames = new ArrayList<>();
    while (in.hasRemaining()) {
      int length = in.getInt();
      frames.add(in.slice(in.position(), length));
      in.position(in.position() + length);
    }
    return frames;
  }
}
