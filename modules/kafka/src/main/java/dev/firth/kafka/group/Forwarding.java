package dev.firth.kafka.group;

import dev.firth.cluster.Member;
import dev.firth.runtime.Json;
import dev.firth.runtime.Loop;
import dev.firth.runtime.Peers;
import dev.firth.runtime.Timing;
import dev.firth.runtime.api.Access;
import dev.firth.server.auth.Caller;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/**
 * Passes a request to its group's coordinator. That is for nodes behind one address, where a client
 * cannot choose the node that it reaches. Used on the loop.
 */
final class Forwarding {
  private static final String OPERATION = "kafka-group";

  /** A request, with what its sender's token allows. The first node has verified that. */
  record Forwarded(
      String group,
      short apiKey,
      short version,
      byte[] request,
      String clientId,
      String host,
      Sender.Link link,
      Set<Access.Scope> scopes,
      List<String> tables,
      List<String> groups) {}

  private final Loop loop;
  private final Peers peers;
  private final ClusterView cluster;

  Forwarding(Loop loop, Peers peers, ClusterView cluster, Groups groups) {
    this.loop = loop;
    this.peers = peers;
    this.cluster = cluster;
    peers.serve(OPERATION, bytes -> serve(groups, Json.read(bytes, Forwarded.class)));
  }

  CompletableFuture<ApiMessage> send(
      Member coordinator, Sender sender, Caller caller, Messages.Part part) {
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
            caller.scopes(),
            caller.tables(),
            caller.groups());
    boolean awaitsMembers = key == ApiKeys.JOIN_GROUP || key == ApiKeys.SYNC_GROUP;
    CompletableFuture<ApiMessage> answer =
        peers
            .call(
                coordinator.url(),
                OPERATION,
                Json.write(forwarded),
                awaitsMembers ? GroupLimits.MAX_SESSION_MS : GroupLimits.ANSWER_MS)
            .thenApply(
                bytes -> Messages.decode(key.messageType.newResponse(), bytes, sender.version()));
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

  private static CompletableFuture<byte[]> serve(Groups groups, Forwarded call) {
    short version = call.version();
    ApiMessage request =
        Messages.decode(
            ApiKeys.forId(call.apiKey()).messageType.newRequest(), call.request(), version);
    Caller caller =
        new Caller(call.scopes(), call.tables(), call.groups(), null, false, Caller.NEVER, null);
    return groups
        .answer(
            new Sender(version, call.clientId(), call.host(), caller, call.link()),
            new Messages.Part(call.group(), request))
        .exceptionally(failure -> Messages.refusal(request, version, GroupErrors.of(failure)))
        .thenApply(answer -> Messages.encode(answer, version));
  }
}
