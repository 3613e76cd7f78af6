package dev.firth.client;

import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodySubscriber;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow;

/**
 * Takes one answer's body as text, and notes when it last moved. A request's own timeout ends with
 * the answer's headers, and a connection that dies after those may never be reset.
 */
final class WatchedBody implements HttpResponse.BodyHandler<String> {
  private volatile long movedNanos;
  private volatile boolean begun;

  boolean hasStoodStillFor(Duration limit) {
    return begun && System.nanoTime() - movedNanos > limit.toNanos();
  }

  @Override
  public BodySubscriber<String> apply(HttpResponse.ResponseInfo head) {
    movedNanos = System.nanoTime();
    begun = true;
    BodySubscriber<String> text = HttpResponse.BodyHandlers.ofString().apply(head);
    return new BodySubscriber<>() {
      @Override
      public void onNext(List<ByteBuffer> bytes) {
        movedNanos = System.nanoTime();
        text.onNext(bytes);
      }

      @Override
      public CompletionStage<String> getBody() {
        return text.getBody();
      }

      @Override
      public void onSubscribe(Flow.Subscription subscription) {
        text.onSubscribe(subscription);
      }

      @Override
      public void onError(Throwable error) {
        text.onError(error);
      }

      @Override
      public void onComplete() {
        text.onComplete();
      }
    };
  }
}
