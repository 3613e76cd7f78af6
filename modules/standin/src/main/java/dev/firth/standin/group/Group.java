package dev.firth.standin.group;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.standin.admin.AdminCalls;
import dev.firth.standin.bucket.S3Error;
import dev.firth.store.s3.Layout;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The processes of one store, as one of them sees them, and the calls that they make. */
public final class Group {
  private static final String PEER = "peer/";

  /** A call that one process answers from what it alone holds. */
  public record Call<Q, A>(
      String name, Class<Q> question, Class<A> answer, Function<Q, CompletableFuture<A>> local) {
    private CompletableFuture<?> answerJson(byte[] json) {
      return local.apply(Json.readRequest(json, question));
    }
  }

  private final Layout layout;
  private final int self;
  private final AdminCalls remote;
  private final Map<String, Call<?, ?>> calls = new ConcurrentHashMap<>();

  public Group(Layout layout, int self, AdminCalls remote) {
    this.layout = layout;
    this.self = self;
    this.remote = remote;
  }

  public Layout layout() {
    return layout;
  }

  public int self() {
    return self;
  }

  public int size() {
    return layout.endpoints().size();
  }

  public <Q, A> Call<Q, A> define(
      String name, Class<Q> question, Class<A> answer, Function<Q, CompletableFuture<A>> local) {
    Call<Q, A> call = new Call<>(PEER + name, question, answer, local);
    calls.put(call.name(), call);
    return call;
  }

  public <Q, A> CompletableFuture<A> ask(int process, Call<Q, A> call, Q question) {
    return process == self
        ? call.local().apply(question)
        : remote.call(layout.endpoints().get(process), call.name(), question, call.answer());
  }

  public <Q, A> CompletableFuture<List<A>> askAll(Call<Q, A> call, Q question) {
    return Futures.map(
        IntStream.range(0, size()).boxed().toList(), process -> ask(process, call, question));
  }

  /** Answers another process. */
  public CompletableFuture<?> answer(String name, byte[] json) {
    Call<?, ?> call = calls.get(name);
    if (call == null) {
      throw new S3Error(404, "NoSuchCall", "There is no call named " + name + ".");
    }
    return call.answerJson(json);
  }
}
