package dev.firth.wire;

import java.util.concurrent.CompletableFuture;

/**
 * The reference count of a pooled buffer that holds rows. Whoever is lent the rows may keep them
 * without a copy, by retaining this until it has last read them. On the heap, rows that wait for a
 * bundle would be copied by every collection, and the more often the longer they wait.
 */
public interface Lease {
  /** For rows that never change, or that cannot be kept without a copy. */
  Lease NONE =
      new Lease() {
        @Override
        public void retain() {}

        @Override
        public void release() {}
      };

  void retain();

  void release();

  /** Keeps the rows from now until some work has ended, and returns that work. */
  default <T> CompletableFuture<T> keepDuring(CompletableFuture<T> work) {
    if (this != NONE) {
      retain();
      CompletableFuture<T> unused = work.whenComplete((value, error) -> release());
    }
    return work;
  }
}
