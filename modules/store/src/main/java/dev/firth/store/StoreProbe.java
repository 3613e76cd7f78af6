package dev.firth.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tests, in four round trips, the store behaviour that fencing rests on.
 *
 * <p>A race may seem to have no winner, when the winner's reply is lost and its retry meets its own
 * bytes. So the probe demands at most one winner, and that the object is a racer's.
 */
public final class StoreProbe {
  private static final int RACERS = 6;

  private final Storage storage;
  private final String key;
  private final String absentKey;
  private final List<Store> clients;
  private boolean everySwapLost;

  private StoreProbe(Loop loop, List<Store> clients) {
    this.clients = clients;
    storage = new Storage(loop, clients.getFirst());
    String folder = "probes/" + loop.nonce() + "/";
    key = folder + "object";
    absentKey = folder + "absent";
  }

  /**
   * Fails, naming what the store got wrong, if it is not safe to run on. If no swap wins, the whole
   * test is repeated with {@link Store#unquoteEtags}. If a swap creates a missing object, the
   * clients {@link Store#lookBeforeSwaps} from then on. Call it on the loop.
   *
   * @param others further clients of the same store, which are set up in the same way
   */
  public static CompletableFuture<Void> check(Loop loop, Store store, Store... others) {
    List<Store> clients = Stream.concat(Stream.of(store), Stream.of(others)).toList();
    StoreProbe first = new StoreProbe(loop, clients);
    return first
        .run()
        .exceptionallyCompose(
            error -> {
              if (!first.everySwapLost || !clients.stream().allMatch(Store::unquoteEtags)) {
                return CompletableFuture.failedFuture(error);
              }
              return new StoreProbe(loop, clients).run();
            });
  }

  private CompletableFuture<Void> run() {
    return race("create", null)
        .thenCompose(winners -> read("create", winners))
        .thenCompose(
            created ->
                race("swap", created.etag())
                    .thenCompose(
                        winners ->
                            CompletableFuture.allOf(
                                mustLose(null, "If-None-Match: * replaced an object"),
                                mustLose(created.etag(), "If-Match accepted a stale ETag"),
                                mustBeListed(),
                                trySwapOfNothing(created.etag()),
                                read("swap", winners))))
        .whenComplete(
            (_, _) ->
                Futures.logFailure(storage.delete(List.of(key, absentKey)), "Deleting the probe"));
  }

  private CompletableFuture<List<String>> race(String kind, @Nullable String etag) {
    return Futures.map(
            IntStream.range(0, RACERS).mapToObj(racer -> kind + " " + racer).toList(),
            text -> wins(key, etag, text).thenApply(won -> Optional.of(text).filter(_ -> won)))
        .thenApply(
            outcomes -> {
              List<String> winners = outcomes.stream().flatMap(Optional::stream).toList();
              everySwapLost = etag != null && winners.isEmpty();
              require(
                  winners.size() <= 1,
                  "%d racing puts with %s all won"
                      .formatted(winners.size(), etag == null ? "If-None-Match: *" : "If-Match"));
              return winners;
            });
  }

  private CompletableFuture<Blob> read(String kind, List<String> winners) {
    return storage
        .get(key)
        .thenApply(
            found -> {
              String text = found.map(blob -> new String(blob.bytes(), UTF_8)).orElse("");
              require(
                  winners.isEmpty() ? text.startsWith(kind) : winners.contains(text),
                  "a read after racing conditional puts did not return the winner's bytes");
              return found.orElseThrow();
            });
  }

  private CompletableFuture<Void> mustLose(@Nullable String etag, String problem) {
    return wins(key, etag, "late").thenAccept(won -> require(!won, problem));
  }

  private CompletableFuture<Void> trySwapOfNothing(String etag) {
    return wins(absentKey, etag, "unasked")
        .thenAccept(
            won ->
                require(
                    !won || clients.stream().allMatch(Store::lookBeforeSwaps),
                    "If-Match created an object that was missing"));
  }

  private CompletableFuture<Void> mustBeListed() {
    return storage
        .list(key)
        .thenAccept(listed -> require(listed.size() == 1, "a list missed a new object"));
  }

  private CompletableFuture<Boolean> wins(String at, @Nullable String etag, String text) {
    return storage
        .putIf(at, etag, Unpooled.wrappedBuffer(text.getBytes(UTF_8)))
        .run()
        .thenApply(result -> result instanceof PutResult.Won);
  }

  private void require(boolean holds, String problem) {
    if (!holds) {
      throw new FirthException(
          ErrorCode.INTERNAL,
          "The store at " + storage.uri("") + " is not safe for Firth: " + problem);
    }
  }
}
