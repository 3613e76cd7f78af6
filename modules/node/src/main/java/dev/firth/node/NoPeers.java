package dev.firth.node;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.runtime.Peers;
import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Request;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** The peers of a node that can reach no other. */
final class NoPeers implements Peers {
  @Override
  public CompletableFuture<byte[]> call(String url, String operation, byte[] body, long limitMs) {
    return failedFuture(new FirthException(ErrorCode.UNAVAILABLE, url + " is gone"));
  }

  @Override
  public void serve(String operation, Function<byte[], CompletableFuture<byte[]>> handler) {}

  @Override
  public void forward(String url, Request request, Consumer<Answer> callback) {
    callback.accept(new Answer.Refusal(ErrorCode.UNAVAILABLE, url + " is gone"));
  }
}
