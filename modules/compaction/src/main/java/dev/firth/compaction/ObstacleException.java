package dev.firth.compaction;

import dev.firth.runtime.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Something that a person must resolve before an erasure can end. Its message is shown to them. */
public final class ObstacleException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ObstacleException(String message) {
    super(message);
  }

  ObstacleException(String message, Throwable cause) {
    super(message, cause);
  }

  /** The same work, but an obstacle is added to the list and does not fail it. */
  public static CompletableFuture<Void> collect(
      CompletableFuture<Void> work, List<String> obstacles) {
    return work.exceptionallyCompose(
        Futures.catching(
            ObstacleException.class,
            obstacle -> {
              obstacles.add(String.valueOf(obstacle.getMessage()));
              return Futures.done();
            }));
  }
}
