package dev.firth.runtime;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Gatherers;

/** Runs an action on many items with a bound on how many are under way. */
public final class Batched {
  /** How many small objects to read at once. */
  public static final int RECORDS = 64;

  /** How many objects of up to several megabytes to read at once. */
  public static final int FILES = 8;

  private Batched() {}

  /** Joins the actions' results in the order of the items. */
  public static <A, T> CompletableFuture<List<T>> flatMap(
      Collection<A> items, int width, Function<A, CompletableFuture<List<T>>> action) {
    List<T> all = new ArrayList<>();
    CompletableFuture<Void> done = Futures.done();
    for (List<A> wave : items.stream().gather(Gatherers.windowFixed(width)).toList()) {
      done =
          done.thenCompose(_ -> Futures.map(wave, action))
              .thenAccept(results -> results.forEach(all::addAll));
    }
    return done.thenApply(_ -> all);
  }

  public static <A, T> CompletableFuture<List<T>> map(
      Collection<A> items, int width, Function<A, CompletableFuture<T>> action) {
    return flatMap(items, width, item -> action.apply(item).thenApply(List::of));
  }

  public static <A> CompletableFuture<List<A>> filter(
      Collection<A> items, int width, Function<A, CompletableFuture<Boolean>> test) {
    return flatMap(
        items, width, item -> test.apply(item).thenApply(kept -> kept ? List.of(item) : List.of()));
  }

  public static <A> CompletableFuture<Void> each(
      Collection<A> items, int width, Function<A, CompletableFuture<Void>> action) {
    return flatMap(items, width, item -> action.apply(item).thenApply(_ -> List.of()))
        .thenAccept(_ -> {});
  }
}
