package dev.firth.kafka.group;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.cluster.Member;
import dev.firth.kafka.net.Call;
import dev.firth.kafka.net.Session;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Loop;
import dev.firth.runtime.Peers;
import dev.firth.runtime.Timing;
import dev.firth.runtime.api.Access;
import dev.firth.server.auth.Caller;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Passes a request to its group's coordinator. That is for nodes behind one address, where a client
 * cannot choose the node that it reaches. Used on the loop.
 */
final class Forwarding {
  private static final String OPERATION = "kafka-group";
  private static final String READ_CLOCK = "kafka-group-clock";

  /** The answer that stands for a {@link StaleConnectionException}. */
  private static final byte[] STALE = {};

  /** A time on the monotonic clock of one incarnation. */
  record Time(String incarnation, long ms) {
    static final Time UNKNOWN = new Time("", Sender.Link.LONG_AGO);
  }

  /** A request, with what its sender's token allows. The first node has verified that. */
  record Forwarded(
      String group,
      short apiKey,
      short version,
      byte[] request,
      String clientId,
      String host,
      Sender.Link link,
      Time opened,
      Set<Access.Scope> scopes,
      List<String> tables,
      @Nullable List<String> groups,
      Sender.User user) {}

  private final Loop loop;
  private final Peers peers;
  private final ClusterView cluster;

  Forwarding(Loop loop, Peers peers, ClusterView cluster, Groups groups) {
    this.loop = loop;
    this.peers = peers;
    this.cluster = cluster;
    peers.serve(OPERATION, bytes -> serve(groups, Json.read(bytes, Forwarded.class)));
    peers.serve(
        READ_CLOCK, _ -> completedFuture(Json.write(new Time(cluster.self(), loop.nowMs()))));
  }

  /** Few requests depend on when their connection was opened, so only they pay for finding out. */
  CompletableFuture<ApiMessage> send(
      Member coordinator, Sender sender, Call call, Messages.Part part) {
    return send(coordinator, sender, call.caller(), part, Time.UNKNOWN)
        .exceptionallyCompose(
            Futures.catching(
                StaleConnectionException.class,
                _ ->
                    whenOpened(call.session(), coordinator)
                        .thenCompose(
                            opened -> send(coordinator, sender, call.caller(), part, opened))));
  }

  /** The age is read after the clock, so any delay makes the result earlier, which is safe. */
  private CompletableFuture<Time> whenOpened(Session session, Member coordinator) {
    return peers
        .call(coordinator.url(), READ_CLOCK, new byte[0], GroupLimits.ANSWER_MS)
        .thenApply(bytes -> Json.read(bytes, Time.class))
        .thenApply(now -> new Time(now.incarnation(), now.ms() - session.ageMs()));
  }

  private CompletableFuture<ApiMessage> send(
      Member coordinator, Sender sender, Caller caller, Messages.Part part, Time opened) {
    ApiKeys key = ApiKeys.forId(part.request().apiKey());
    Forwarded forwarded =
        new Forwarded(
            part.group(),
            key.id,
            sender.version(),
            Messages.encode(part.request(), sender.version()),
            sender.clientId(),
            sender.host(),
            sender.link(),
            opened,
            caller.scopes(),
            caller.tables(),
            caller.groups(),
            sender.user());
    boolean awaitsMembers = key == ApiKeys.JOIN_GROUP || key == ApiKeys.SYNC_GROUP;
    CompletableFuture<ApiMessage> answer =
        peers
            .call(
                coordinator.url(),
                OPERATION,
                Json.write(forwarded),
                awaitsMembers ? GroupLimits.MAX_SESSION_MS : GroupLimits.ANSWER_MS)
            .thenApply(
                bytes -> {
                  if (Arrays.equals(bytes, STALE)) {
                    throw new StaleConnectionException();
                  }
                  return Messages.decode(key.messageType.newResponse(), bytes, sender.version());
                });
    failOnceUnwell(coordinator, answer);
    return answer;
  }

  private void failOnceUnwell(Member coordinator, CompletableFuture<?> answer) {
    if (!answer.isDone() && cluster.candidates().contains(coordinator)) {
      loop.schedule(Timing.SILENT_MS, () -> failOnceUnwell(coordinator, answer));
    } else {
      answer.completeExceptionally(Errors.COORDINATOR_NOT_AVAILABLE.exception());
    }
  }

  private CompletableFuture<byte[]> serve(Groups groups, Forwarded call) {
    short version = call.version();
    ApiMessage request =
        Messages.decode(
            ApiKeys.forId(call.apiKey()).messageType.newRequest(), call.request(), version);
    Caller caller =
        new Caller(call.scopes(), call.tables(), call.groups(), null, false, Caller.NEVER, null);
    Time opened = call.opened().incarnation().equals(cluster.self()) ? call.opened() : Time.UNKNOWN;
    return groups
        .answer(
            new Sender(
                version,
                call.clientId(),
                call.host(),
                caller,
                call.user(),
                call.link().openedAt(opened.ms())),
            new Messages.Part(call.group(), request))
        .handle(
            (answer, failure) ->
                failure == null
                    ? Messages.encode(answer, version)
                    : refusal(request, version, failure));
  }

  private static byte[] refusal(ApiMessage request, short version, Throwable failure) {
    return Futures.cause(failure) instanceof StaleConnectionException
        ? STALE
        : Messages.encode(Messages.refusal(request, version, GroupErrors.of(failure)), version);
  }
}
