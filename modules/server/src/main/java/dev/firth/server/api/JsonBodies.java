package dev.firth.server.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Gate;
import dev.firth.runtime.Json;
import dev.firth.runtime.Loop;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Bounds the memory that JSON bodies take once they are parsed, which may be fifty times their
 * size. A body is measured first, off the loop and in no memory. It then waits for room, or is
 * refused if there can never be enough. Used on the loop.
 */
final class JsonBodies {
  /** The heap that a node of Jackson's tree takes, apart from its text. */
  private static final int CONTAINER_BYTES = 150;

  private static final int TOKEN_BYTES = 60;

  /** A body's text is in the tree, and in what is made from that. */
  private static final int TEXT_COPIES = 3;

  /** A body this small is taken for the worst that it could be, which saves measuring it. */
  private static final int SMALL_BYTES = 4 << 10;

  private final Loop loop;
  private final long limit;

  /** Ordinary calls have room of their own, so that they never queue behind a large plan. */
  private final Gate small;

  private final Gate large;

  JsonBodies(Loop loop, long limit) {
    this.loop = loop;
    this.limit = limit;
    this.small = new Gate(limit / 4);
    this.large = new Gate(limit);
  }

  /** Runs work that parses the body, when there is room for that. */
  <T> CompletableFuture<T> parsing(byte[] body, Supplier<CompletableFuture<T>> work) {
    return measure(body, limit)
        .thenCompose(bytes -> (bytes <= limit / 64 ? small : large).run(bytes, work));
  }

  /** The memory that the body would take. Fails with {@link ErrorCode#TOO_LARGE} past the most. */
  CompletableFuture<Long> measure(byte[] body, long most) {
    return body.length <= SMALL_BYTES
        ? completedFuture((long) body.length * CONTAINER_BYTES / 2)
        : Futures.done().thenCompose(_ -> loop.bulk(() -> scan(body, most)));
  }

  private static long scan(byte[] body, long most) {
    long bytes = (long) TEXT_COPIES * body.length;
    try (JsonParser parser = Json.MAPPER.createParser(body)) {
      while (bytes <= most && parser.nextToken() instanceof JsonToken token) {
        bytes += token.isStructStart() ? CONTAINER_BYTES : token.isStructEnd() ? 0 : TOKEN_BYTES;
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
