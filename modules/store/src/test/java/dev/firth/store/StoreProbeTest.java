package dev.firth.store;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.runtime.ManualLoop;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoreProbeTest {
  private static final int TRIP_MS = 100;

  enum Flaw {
    NONE,
    IGNORES_IF_NONE_MATCH,
    IGNORES_IF_MATCH,
    CHECKS_CREATES_BEFORE_THE_UPLOAD,
    CHECKS_SWAPS_BEFORE_THE_UPLOAD,
    SWAPS_WHAT_IS_MISSING,
    REFUSES_SWAPS,
    REFUSES_QUOTES,
    REFUSES_QUOTES_AND_IGNORES_THE_REST,
    STORES_LOSERS,
    LISTS_LATE
  }

  private final ManualLoop loop = new ManualLoop(1);

  @Test
  void acceptsASoundStoreInFourTrips() {
    loop.await(StoreProbe.check(loop, new FlawedStore(Flaw.NONE)));
    assertThat(loop.nowMs()).isEqualTo(4 * TRIP_MS);
  }

  @Test
  void aStoreThatRefusesQuotedEtagsGetsBareOnesFromEveryClient() {
    FlawedStore other = new FlawedStore(Flaw.REFUSES_QUOTES);
    loop.await(StoreProbe.check(loop, new FlawedStore(Flaw.REFUSES_QUOTES), other));
    assertThat(other.bare).isTrue();

    FlawedStore sound = new FlawedStore(Flaw.NONE);
    loop.await(StoreProbe.check(loop, sound));
    assertThat(sound.bare).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "IGNORES_IF_NONE_MATCH, If-None-Match",
    "IGNORES_IF_MATCH, If-Match",
    "CHECKS_CREATES_BEFORE_THE_UPLOAD, If-None-Match",
    "CHECKS_SWAPS_BEFORE_THE_UPLOAD, If-Match",
    "REFUSES_QUOTES_AND_IGNORES_THE_REST, If-Match",
    "SWAPS_WHAT_IS_MISSING, was missing",
    "REFUSES_SWAPS, winner's bytes",
    "STORES_LOSERS, winner's bytes",
    "LISTS_LATE, list"
  })
  void refusesAFlawedStore(Flaw flaw, String reason) {
    assertThatThrownBy(() -> loop.await(StoreProbe.check(loop, new FlawedStore(flaw))))
        .hasMessageContaining("not safe")
        .hasMessageContaining(reason);
  }

  private final class FlawedStore implements Store {
    private final Store sound = new MemoryStore(loop::wallMs);
    private final Flaw flaw;
    private boolean bare;

    FlawedStore(Flaw flaw) {
      this.flaw = flaw;
    }

    @Override
    public CompletableFuture<PutResult> putIf(String key, String etag, ByteBuf body) {
      boolean heldAtFirst = Objects.equals(etagOf(key), etag);
      return trip(
          () -> {
            boolean holds = Objects.equals(etagOf(key), etag);
            boolean wins =
                switch (flaw) {
                  case IGNORES_IF_NONE_MATCH -> holds || etag == null;
                  case IGNORES_IF_MATCH -> holds || etag != null;
                  case CHECKS_CREATES_BEFORE_THE_UPLOAD -> etag == null ? heldAtFirst : holds;
                  case CHECKS_SWAPS_BEFORE_THE_UPLOAD -> etag != null ? heldAtFirst : holds;
                  case SWAPS_WHAT_IS_MISSING -> holds || etagOf(key) == null;
                  case REFUSES_SWAPS -> holds && etag == null;
                  case REFUSES_QUOTES -> holds && (etag == null || bare);
                  case REFUSES_QUOTES_AND_IGNORES_THE_REST -> etag == null ? holds : bare;
                  default -> holds;
                };
            if (wins || flaw == Flaw.STORES_LOSERS) {
              sound.put(key, body).join();
            }
            return completedFuture(wins ? new PutResult.Won(etagOf(key)) : new PutResult.Lost());
          });
    }

    @Override
    public CompletableFuture<List<Listed>> list(String prefix, String after) {
      return trip(() -> sound.list(flaw == Flaw.LISTS_LATE ? "nothing" : prefix, after));
    }

    @Override
    public CompletableFuture<Optional<Blob>> get(String key) {
      return trip(() -> sound.get(key));
    }

    @Override
    public CompletableFuture<Optional<Blob>> getRange(String key, long offset, int length) {
      return trip(() -> sound.getRange(key, offset, length));
    }

    @Override
    public CompletableFuture<Optional<Blob>> refresh(String key, Blob known) {
      return trip(() -> sound.refresh(key, known));
    }

    @Override
    public CompletableFuture<Void> put(String key, ByteBuf body) {
      return trip(() -> sound.put(key, body));
    }

    @Override
    public CompletableFuture<Void> delete(List<String> keys) {
      return trip(() -> sound.delete(keys));
    }

    @Override
    public boolean unquoteEtags() {
      bare = true;
      return true;
    }

    @Override
    public String root() {
      return sound.root();
    }

    private String etagOf(String key) {
      return sound.get(key).join().map(Blob::etag).orElse(null);
    }

    private <T> CompletableFuture<T> trip(Supplier<CompletableFuture<T>> request) {
      return loop.sleep(TRIP_MS).thenCompose(_ -> request.get());
    }
  }
}
