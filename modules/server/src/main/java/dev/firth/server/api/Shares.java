package dev.firth.server.api;

import dev.firth.runtime.Gate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Limits the calls about each table or import, so that a stuck one leaves room for the others. */
final class Shares {
  private static final class Subject {
    final Gate share;
    int calls;

    Subject(long limit) {
      share = new Gate(limit);
    }
  }

  private final Map<List<String>, Subject> subjects = new HashMap<>();
  private final long limit;

  Shares(long limit) {
    this.limit = limit;
  }

  <T> CompletableFuture<T> run(
      List<String> about, long weight, Supplier<CompletableFuture<T>> work) {
    Subject subject = subjects.computeIfAbsent(about, _ -> new Subject(limit));
    subject.calls++;
    return subject
        .share
        .run(weight, work)
        .whenComplete(
            (_, _) -> {
              if (--subject.calls == 0) {
                subjects.remove(about);
              }
            });
  }
}
