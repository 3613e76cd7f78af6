package dev.firth.runtime;

import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The few ways of combining futures that protocol code needs. */
public final class Futures {
  private static final Logger LOG = LoggerFactory.getLogger(Futures.class);

  private Futures() {}

  public static CompletableFuture<Void> done() {
    return CompletableFuture.allOf();
  }

  /** Runs the work on an executor. Whatever it throws fails the future. */
  public static <T> CompletableFuture<T> callOn(Executor executor, Callable<T> work) {
    CompletableFuture<T> result = new CompletableFuture<>();
    executor.execute(
        () -> {
          try {
            result.complete(work.call());
          } catch (Exception | Error e) {
            result.completeExceptionally(e);
          }
        });
    return result;
  }

  /** Like {@link #callOn}, for an action that gives a future. */
  public static <T> CompletableFuture<T> enter(
      Executor executor, Supplier<CompletableFuture<T>> action) {
    return done().thenComposeAsync(_ -> action.get(), executor);
  }

  /** Starts an action on every item at once, and gathers the results in order once all end. */
  public static <A, T> CompletableFuture<List<T>> map(
      Collection<A> items, Function<A, CompletableFuture<T>> action) {
    List<CompletableFuture<T>> started = new ArrayList<>(items.size());
    for (A item : List.copyOf(items)) {
      started.add(action.apply(item));
    }
    return CompletableFuture.allOf(started.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> started.stream().map(CompletableFuture::join).toList());
  }

  /** Like {@link #map}, for actions that have no result. */
  public static <A, T> CompletableFuture<Void> each(
      Collection<A> items, Function<A, CompletableFuture<T>> action) {
    return map(items, action).thenAccept(_ -> {});
  }

  /** Goes on with the results of two futures that run side by side. */
  public static <A, B, T> CompletableFuture<T> both(
      CompletableFuture<A> a, CompletableFuture<B> b, BiFunction<A, B, CompletableFuture<T>> next) {
    return CompletableFuture.allOf(a, b).thenCompose(_ -> next.apply(a.join(), b.join()));
  }

  /** Fails with {@link ErrorCode#UNAVAILABLE} if the future takes too long. The work goes on. */
  public static <T> CompletableFuture<T> within(
      Loop loop, long limitMs, String what, CompletableFuture<T> future) {
    CompletableFuture<T> result = new CompletableFuture<>();
    Loop.Timer timer =
        loop.schedule(
            limitMs,
            () ->
                result.completeExceptionally(
                    new FirthException(
                        ErrorCode.UNAVAILABLE, what + " took more than " + limitMs + " ms")));
    onEnd(future, (_, _) -> timer.cancel());
    pipe(future, result);
    return result;
  }

  /** For {@code exceptionallyCompose}: handles failures of one type, and passes the others on. */
  public static <E extends Throwable, T> Function<Throwable, CompletableFuture<T>> catching(
      Class<E> type, Function<E, CompletableFuture<T>> handler) {
    return error ->
        type.isInstance(cause(error))
            ? handler.apply(type.cast(cause(error)))
            : CompletableFuture.failedFuture(error);
  }

  /** The same for the failures with one code. */
  public static <T> Function<Throwable, CompletableFuture<T>> catching(
      ErrorCode code, Function<FirthException, CompletableFuture<T>> handler) {
    return catching(
        FirthException.class,
        e -> e.code() == code ? handler.apply(e) : CompletableFuture.failedFuture(e));
  }

  /** Gives {@code to} the outcome of {@code from}. */
  public static <T> void pipe(CompletableFuture<T> from, CompletableFuture<T> to) {
    on(from, to::complete, to::completeExceptionally);
  }

  /** Ends a chain with one handler for each outcome. A handler that throws is logged. */
  public static <T> void on(
      CompletableFuture<T> future, Consumer<T> success, Consumer<Throwable> failure) {
    onEnd(
        future,
        (value, error) -> {
          if (error == null) {
            success.accept(value);
          } else {
            failure.accept(cause(error));
          }
        });
  }

  /** Logs a failure and goes on, so that one piece of a pass does not hold up the others. */
  public static CompletableFuture<Void> orLog(CompletableFuture<?> work, String what) {
    logFailure(work, what);
    return work.handle((_, _) -> null);
  }

  /** Ends a chain whose failure can only be logged, because a later pass repeats the work. */
  public static void logFailure(CompletableFuture<?> future, String what) {
    on(
        future,
        _ -> {},
        error -> {
          if (error instanceof FirthException) {
            LOG.warn("{} failed: {}", what, error.getMessage());
          } else {
            LOG.error("{} failed", what, error);
          }
        });
  }

  /** The failure itself, without the wrappers that futures add. */
  public static Throwable cause(Throwable error) {
    boolean wrapper = error instanceof CompletionException || error instanceof ExecutionException;
    return wrapper && error.getCause() != null ? cause(error.getCause()) : error;
  }

  private static <T> void onEnd(CompletableFuture<T> future, BiConsumer<T, Throwable> handler) {
    var _ =
        future.handle(
            (value, error) -> {
              try {
                handler.accept(value, error);
              } catch (RuntimeException | Error e) {
                LOG.error("A future's handler failed", e);
              }
              return null;
            });
  }

  /** Ends as the work does or, if that is late, as another way that is then begun may do sooner. */
  public static CompletableFuture<Void> orAfter(
      Loop loop, long ms, CompletableFuture<?> work, Supplier<CompletableFuture<?>> otherWay) {
    CompletableFuture<Void> first = new CompletableFuture<>();
    Loop.Timer late = loop.schedule(ms, () -> pipe(otherWay.get().thenAccept(_ -> {}), first));
    pipe(work.whenComplete((_, _) -> late.cancel()).thenAccept(_ -> {}), first);
    return first;
  }
}
