package dev.firth.server.api;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Gate;
import dev.firth.runtime.Json;
import dev.firth.runtime.Loop;
import dev.firth.runtime.MemoryUse;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Bounds the memory that JSON bodies take once they are parsed, which may be fifty times their
 * size. A body is measured first, off the loop and in no memory. It then waits for room, or is
 * refused if there can never be enough. A call keeps its room while it waits for the store, so the
 * calls about one subject get only a share, and a stuck table leaves room for the others. Used on
 * the loop.
 */
final class JsonBodies {
  /** The heap that a node of Jackson's tree takes, apart from its text. */
  private static final int CONTAINER_BYTES = 150;

  private static final int TOKEN_BYTES = 60;

  /** A body's text is in the tree, and in what is made from that. */
  private static final int TEXT_COPIES = 3;

  /** A body this small is measured on the loop, where it queues behind no large one. */
  private static final int SMALL_BYTES = 4 << 10;

  private final Shares shares;
  private final Loop loop;
  private final long limit;

  /** Ordinary calls have room of their own, so that they never queue behind a large plan. */
  private final Gate small;

  private final Gate large;

  /** For calls that would wait behind a very large one, which may be stuck. */
  private final Gate spare;

  JsonBodies(Loop loop, long limit) {
    this.loop = loop;
    this.limit = limit;
    this.small = new Gate(limit / 4);
    this.large = new Gate(limit);
    this.spare = new Gate(limit / 8);
    this.shares = new Shares(limit / 32);
  }

  /**
   * Runs work that parses the body, when there is room for that.
   *
   * @param about names the table or import that the work may have to wait for
   * @param copies how many things as large as the parsed body the work holds at once
   */
  <T> CompletableFuture<T> parsing(
      List<String> about, byte[] body, int copies, Supplier<CompletableFuture<T>> work) {
    return measure(body, copies, limit)
        .thenCompose(bytes -> shares.run(about, bytes, () -> runInRoom(bytes, work)));
  }

  /** As {@link #parsing}, for work that is given a way to free its room before it ends. */
  <T> CompletableFuture<T> parsingUntilFreed(
      List<String> about, byte[] body, int copies, Function<Runnable, CompletableFuture<T>> work) {
    CompletableFuture<T> result = new CompletableFuture<>();
    CompletableFuture<Boolean> freed = result.handle((_, _) -> true);
    Supplier<CompletableFuture<Boolean>> start =
        () -> {
          Futures.pipe(work.apply(() -> freed.complete(true)), result);
          return freed;
        };
    return parsing(about, body, copies, start).thenCompose(_ -> result);
  }

  private <T> CompletableFuture<T> runInRoom(long bytes, Supplier<CompletableFuture<T>> work) {
    Supplier<CompletableFuture<T>> counted =
        () -> loop.heap().runWhenRoom(loop, MemoryUse.CALLS, bytes, work);
    Gate room = roomFor(bytes);
    // The calls ahead may be stuck, so a large one waits for them only if the heap is short.
    return room == large && !large.admits(bytes) && loop.heap().hasRoom(MemoryUse.CALLS, bytes)
        ? counted.get()
        : room.run(bytes, counted);
  }

  private Gate roomFor(long bytes) {
    if (bytes <= limit / 64) {
      return small;
    }
    return !large.admits(bytes) && bytes <= limit / 8 && spare.admits(bytes) ? spare : large;
  }

  /** The memory that the body would take. Fails with {@link ErrorCode#TOO_LARGE} past the most. */
  CompletableFuture<Long> measure(byte[] body, int copies, long most) {
    return body.length <= SMALL_BYTES
        ? Futures.done()
            .thenApply(_ -> scan(body, copies, most))
            // The handler words the refusal of what is not JSON.
            .exceptionally(_ -> (long) body.length * CONTAINER_BYTES / 2)
        : Futures.done().thenCompose(_ -> loop.bulk(() -> scan(body, copies, most)));
  }

  /** An escape of six bytes stands for one character, which takes one byte or two. */
  private static int unescapedLength(byte[] body) {
    int length = body.length;
    int at = 0;
    while (at < body.length - 5) {
      boolean escape = body[at] == '\\';
      if (escape && body[at + 1] == 'u') {
        length -= body[at + 2] == '0' && body[at + 3] == '0' ? 5 : 4;
        at += 6;
      } else {
        at += escape ? 2 : 1;
      }
    }
    return length;
  }

  private static long scan(byte[] body, int copies, long most) {
    long bytes = (long) copies * TEXT_COPIES * unescapedLength(body);
    try (JsonParser parser = Json.MAPPER.createParser(body)) {
      while (bytes <= most && parser.nextToken() instanceof JsonToken token) {
        int node = token.isStructStart() ? CONTAINER_BYTES : token.isStructEnd() ? 0 : TOKEN_BYTES;
        bytes += (long) copies * node;
      }
    } catch (IOException e) {
      throw new FirthException(ErrorCode.INVALID, "The body is not JSON: " + e.getMessage(), e);
    }
    if (bytes > most) {
      throw new FirthException(
          ErrorCode.TOO_LARGE,
          "Once parsed, the body would take more than the %d MiB that this node has for such a call"
              .formatted(most >> 20));
    }
    return bytes;
  }
}
