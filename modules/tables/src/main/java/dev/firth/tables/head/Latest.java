package dev.firth.tables.head;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A cache of one value, which callers share even while it is being loaded. */
public final class Latest<T> {
  private @Nullable Object key;
  private @Nullable CompletableFuture<T> value;
  private long measured;

  public CompletableFuture<T> get(Object wanted, Supplier<CompletableFuture<T>> load) {
    CompletableFuture<T> result = value;
    if (result == null || !wanted.equals(key) || result.isCompletedExceptionally()) {
      result = load.get();
      key = wanted;
      value = result;
      measured = 0;
    }
    return result;
  }

  /** A measure of the value, or 0 while there is none. Each value is measured only once. */
  public long measure(ToLongFunction<T> measure) {
    if (measured == 0 && value != null && value.state() == Future.State.SUCCESS) {
      measured = measure.applyAsLong(value.resultNow());
    }
    return measured;
  }

  void offer(@Nullable Object newKey, @Nullable T newValue) {
    if (newKey != null && newValue != null) {
      key = newKey;
      value = completedFuture(newValue);
      measured = 0;
    }
  }
}
