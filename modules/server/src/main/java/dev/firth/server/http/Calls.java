package dev.firth.server.http;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** The requests that have begun to arrive and have no answer yet. Any thread may call. */
final class Calls {
  private final Set<Call> open = ConcurrentHashMap.newKeySet();

  /** One request, from its headers to its answer. */
  final class Call {
    private final CompletableFuture<Void> ended = new CompletableFuture<>();

    /** Completes, on any thread, if the node leaves before the call has its answer. */
    final CompletableFuture<Void> cutShort = new CompletableFuture<>();

    /** It has been answered, or its client has gone. */
    void end() {
      open.remove(this);
      ended.complete(null);
    }
  }

  Call begin(Router.Endpoint endpoint) {
    Call call = new Call();
    if (!(endpoint instanceof Router.Drain)) {
      open.add(call);
    }
    return call;
  }

  void cutShort() {
    open.forEach(call -> call.cutShort.complete(null));
  }

  /** Completes when those that are open now have ended. Later ones are not waited for. */
  CompletableFuture<Void> ended() {
    return CompletableFuture.allOf(
        open.stream().map(call -> call.ended).toArray(CompletableFuture<?>[]::new));
  }
}
