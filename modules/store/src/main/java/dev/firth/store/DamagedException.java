package dev.firth.store;

import dev.firth.runtime.Futures;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** An object on the store is missing, corrupt, or older than this node knows that it must be. */
public final class DamagedException extends FirthException {
  private static final long serialVersionUID = 1L;
  private static final String MISSING = "is missing";

  private final String key;
  private final String problem;

  /** The problem continues a sentence that starts with the key. */
  public DamagedException(String key, String problem) {
    super(ErrorCode.INTERNAL, "The store is damaged: " + key + " " + problem);
    this.key = key;
    this.problem = problem;
  }

  public static DamagedException missing(String key) {
    return new DamagedException(key, MISSING);
  }

  public static DamagedException corrupt(String key, String how) {
    return new DamagedException(key, "is corrupt: " + how);
  }

  /** For a record whose counter is lower than one that was seen before the read began. */
  public static DamagedException wentBack(String key, long from, long to) {
    return new DamagedException(key, "has gone back from revision %d to %d".formatted(from, to));
  }

  /** For an object that its parser has failed on. */
  public static DamagedException from(String key, Throwable error) {
    return error instanceof DamagedException damage
        ? damage
        : corrupt(key, String.valueOf(error.getMessage()).lines().findFirst().orElse(""));
  }

  /** For {@code exceptionallyCompose}: goes on with other work after damage, and else fails. */
  public static <T> Function<Throwable, CompletableFuture<T>> onDamage(
      Supplier<CompletableFuture<T>> instead) {
    return error ->
        Futures.cause(error) instanceof DamagedException
            ? instead.get()
            : CompletableFuture.failedFuture(error);
  }

  public String key() {
    return key;
  }

  public String problem() {
    return problem;
  }

  public boolean isMissing() {
    return problem.equals(MISSING);
  }
}
