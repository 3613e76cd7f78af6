package dev.firth.server;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.server.auth.Freshness;
import dev.firth.server.auth.SharedRules;
import dev.firth.store.Storage;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads what a node may have missed while it was paused or fenced: revocations, and restores. All
 * that a node has in memory is void after a restore, so one that has outlived a restore must exit.
 */
final class CatchUp implements Freshness {
  private static final long RETRY_MS = 500;

  private record Started(Storage storage, StoreStart past, @Nullable SharedRules rules) {}

  private final Loop loop;
  private final Consumer<Throwable> exit;
  private final WakeCheck wakes;
  private final CompletableFuture<Started> started = new CompletableFuture<>();

  CatchUp(Loop loop, Consumer<Throwable> exit) {
    this.loop = loop;
    this.exit = exit;
    wakes = new WakeCheck(loop, this::run);
  }

  /** Call it before the node listens. {@code rules} is null on a node without tokens. */
  void start(Storage storage, StoreStart past, @Nullable SharedRules rules) {
    started.complete(new Started(storage, past, rules));
  }

  /** Completes once the node may go on, which after a restore is never. Call it on the loop. */
  CompletableFuture<Void> run() {
    return started
        .thenComposeAsync(this::read, loop)
        .exceptionallyCompose(_ -> loop.sleep(RETRY_MS).thenCompose(_ -> run()));
  }

  @Override
  public CompletableFuture<Void> afterPause() {
    return wakes.caughtUp();
  }

  @Override
  public CompletableFuture<Void> confirmed() {
    return started.join().rules() instanceof SharedRules rules
        ? Futures.enter(loop, rules::confirm).thenCompose(_ -> afterPause())
        : afterPause();
  }

  private CompletableFuture<Void> read(Started node) {
    return Futures.both(
        node.past().restores().areOutdated(node.storage(), node.past().copyCheck()),
        node.rules() instanceof SharedRules rules ? rules.catchUp() : Futures.done(),
        (restored, _) -> restored ? shutOut() : Futures.done());
  }

  private CompletableFuture<Void> shutOut() {
    exit.accept(
        new FirthException(
            ErrorCode.CONFLICT,
            "The store has been restored, or copied into place, since this node started. Start it again"));
    return new CompletableFuture<>();
  }
}
