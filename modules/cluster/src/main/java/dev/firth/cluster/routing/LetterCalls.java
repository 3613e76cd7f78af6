package dev.firth.cluster.routing;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.firth.cluster.Context;
import dev.firth.runtime.Futures;
import dev.firth.wire.Frames;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Calls between nodes that cannot reach each other, carried in letters. A call whose handler fails
 * gets no answer, like one that is lost.
 */
public final class LetterCalls {
  // These types of frame occur only in letters, and stay clear of the stream protocol's.
  private static final byte CALL = -1;
  private static final byte REPLY = -2;

  private static final int TYPE_AND_TAG_BYTES = 1 + Integer.BYTES;

  private final Context context;
  private final Letterbox letterbox;
  private final Map<Integer, CompletableFuture<byte[]>> unanswered = new HashMap<>();
  private Map<String, Function<byte[], CompletableFuture<byte[]>>> handlers = Map.of();
  private int lastTag;

  LetterCalls(Context context, Letterbox letterbox) {
    this.context = context;
    this.letterbox = letterbox;
  }

  /** Answers calls with these handlers, by the names of their operations. */
  public void serve(Map<String, Function<byte[], CompletableFuture<byte[]>>> byOperation) {
    handlers = byOperation;
  }

  public CompletableFuture<byte[]> call(String incarnation, String operation, byte[] request) {
    int tag = ++lastTag;
    CompletableFuture<byte[]> answer = new CompletableFuture<>();
    unanswered.put(tag, answer);
    letterbox.send(incarnation, frame(CALL, tag, operation, request));
    return Futures.within(context.loop(), Letterbox.PATIENCE_MS, "A call by letter", answer)
        .whenComplete((_, _) -> unanswered.remove(tag));
  }

  static boolean carries(ByteBuffer frame) {
    return Frames.type(frame) == CALL || Frames.type(frame) == REPLY;
  }

  void received(String from, ByteBuffer frame) {
    int tag = Frames.tag(frame);
    ByteBuffer in = frame.duplicate().position(TYPE_AND_TAG_BYTES);
    byte[] operation = new byte[in.get()];
    byte[] body = new byte[in.get(operation).remaining()];
    in.get(body);
    if (Frames.type(frame) == REPLY) {
      if (unanswered.get(tag) instanceof CompletableFuture<byte[]> answer) {
        answer.complete(body);
      }
      return;
    }
    var handler = handlers.get(new String(operation, UTF_8));
    if (handler != null) {
      Futures.on(
          Futures.done().thenCompose(_ -> handler.apply(body)),
          reply -> letterbox.send(from, frame(REPLY, tag, "", reply)),
          _ -> {});
    }
  }

  private static Letter.Frame frame(byte type, int tag, String operation, byte[] body) {
    byte[] name = operation.getBytes(UTF_8);
    int headBytes = TYPE_AND_TAG_BYTES + 1 + name.length;
    ByteBuffer head = ByteBuffer.allocate(Integer.BYTES + headBytes);
    head.putInt(headBytes + body.length).put(type).putInt(tag).put((byte) name.length).put(name);
    return new Letter.Frame(head.flip(), ByteBuffer.wrap(body));
  }
}
