package dev.firth.cluster.routing;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.firth.cluster.Context;
import dev.firth.runtime.Futures;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Frames;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Calls between nodes that cannot reach each other, carried in letters. As over a connection, a
 * handler's refusal comes back as it was.
 */
public final class LetterCalls {
  // These types of frame occur only in letters, and stay clear of the stream protocol's.
  private static final byte CALL = -1;
  private static final byte REPLY = -2;

  private static final byte REFUSAL = -3;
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
    int type = Frames.type(frame);
    return type == CALL || type == REPLY || type == REFUSAL;
  }

  void received(String from, ByteBuffer frame) {
    int tag = Frames.tag(frame);
    ByteBuffer in = frame.duplicate().position(TYPE_AND_TAG_BYTES);
    byte[] operation = new byte[in.get()];
    byte[] body = new byte[in.get(operation).remaining()];
    in.get(body);
    String name = new String(operation, UTF_8);
    if (Frames.type(frame) == CALL) {
      handle(from, tag, name, body);
    } else if (unanswered.get(tag) instanceof CompletableFuture<byte[]> answer) {
      if (Frames.type(frame) == REPLY) {
        answer.complete(body);
      } else {
        answer.completeExceptionally(
            new FirthException(ErrorCode.parse(name), new String(body, UTF_8)));
      }
    }
  }

  private void handle(String from, int tag, String operation, byte[] body) {
    var handler = handlers.get(operation);
    if (handler != null) {
      Futures.on(
          Futures.done().thenCompose(_ -> handler.apply(body)),
          reply -> letterbox.send(from, frame(REPLY, tag, "", reply)),
          error -> {
            if (error instanceof FirthException refusal) {
              byte[] message = refusal.getMessage().getBytes(UTF_8);
              letterbox.send(from, frame(REFUSAL, tag, refusal.code().text(), message));
            }
          });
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
