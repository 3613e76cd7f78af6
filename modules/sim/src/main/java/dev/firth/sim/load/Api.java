package dev.firth.sim.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import dev.firth.node.Node;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.api.Access;
import dev.firth.runtime.api.ApiHandler;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.runtime.api.ApiResponse;
import dev.firth.sim.world.Host;
import dev.firth.sim.world.Network;
import dev.firth.sim.world.World;
import dev.firth.tables.Owners;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableRef;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** An HTTP client of the cluster, which tries one node after another until one gives an answer. */
public final class Api {
  private static final long TIMEOUT_MS = 5_000;

  /** An answer that trying again would not change. */
  public record Reply(int status, JsonNode body, String etag) {
    public boolean ok() {
      return status < 300;
    }
  }

  private final World world;
  private final Network network;

  public Api(World world, Network network) {
    this.world = world;
    this.network = network;
  }

  /** Calls the Iceberg REST catalog, below {@code /v1}. */
  public void catalog(String method, String path, String body, Consumer<Reply> then) {
    call(Node::catalog, method, "v1/" + path, Map.of(), body, then);
  }

  /** Loads a table once it has another version than the one with this ETag, or after 4 s. */
  void awaitVersion(String path, String etag, Consumer<Reply> then) {
    Map<String, String> headers = Map.of("if-none-match", etag, "prefer", "wait=4");
    call(Node::catalog, "GET", "v1/" + path, headers, "", then);
  }

  public void imports(String method, String path, String body, Consumer<Reply> then) {
    call(Node::imports, method, path, Map.of(), body, then);
  }

  public void erasures(String method, String path, String body, Consumer<Reply> then) {
    call(Node::erasures, method, path, Map.of(), body, then);
  }

  /** Runs a request on any node's loop, once. */
  public <T> CompletableFuture<T> once(Function<Node, CompletableFuture<T>> request) {
    return onceAt(anyNode(), request);
  }

  <T> CompletableFuture<T> onceAt(String node, Function<Node, CompletableFuture<T>> request) {
    return network.call(Network.CLIENTS, node, TIMEOUT_MS, h -> request.apply(h.node()));
  }

  /**
   * Has each node that is still joining look for a bucket's owner. It does so when it is asked to
   * commit, which needs no place on the roster.
   */
  void locateOnJoiningNodes(TableRef table, int bucket) {
    for (Host host : network.hosts()) {
      if (host.alive() && !host.started()) {
        Owners owners = (Owners) host.node().membership();
        var _ = Futures.enter(host.loop(), () -> owners.locate(table, bucket));
      }
    }
  }

  /** A node whose process runs, if there is one. It may be paused or cut off. */
  String anyNode() {
    List<Host> running = network.hosts().stream().filter(Host::alive).toList();
    return world.pick(running.isEmpty() ? network.hosts() : running).name();
  }

  /**
   * Where a client turns after a failure: to another node that answers pings, the owner if it may.
   */
  String otherNode(String failed, String owner) {
    List<Host> others =
        network.hosts().stream()
            .filter(h -> network.answers(h) && !h.name().equals(failed))
            .toList();
    if (others.stream().anyMatch(host -> host.name().equals(owner))) {
      return owner;
    }
    return others.isEmpty() ? failed : world.pick(others).name();
  }

  private void call(
      Function<Node, ApiHandler> api,
      String method,
      String path,
      Map<String, String> headers,
      String body,
      Consumer<Reply> then) {
    String[] parts = path.split("[?&=]", -1);
    Map<String, String> query = new HashMap<>();
    for (int i = 1; i + 1 < parts.length; i += 2) {
      query.put(parts[i], parts[i + 1]);
    }
    ApiRequest request =
        new ApiRequest(
            method,
            List.of(parts[0].split("/", -1)),
            query,
            headers,
            body.getBytes(UTF_8),
            Access.OPEN);
    world.trace(() -> "client " + method + " " + path);
    Consumer<Reply> retryOrAnswer =
        reply -> {
          world.trace(() -> "client " + method + " " + path + " -> " + brief(reply));
          if (reply.status() == 429 || reply.status() >= 500) {
            world.after(world.between(50, 500), () -> call(api, method, path, headers, body, then));
          } else {
            then.accept(reply);
          }
        };
    Futures.on(
        once(node -> api.apply(node).handle(request)),
        response -> retryOrAnswer.accept(parse(response)),
        error ->
            retryOrAnswer.accept(
                new Reply(
                    error instanceof FirthException e ? e.code().httpStatus() : 500,
                    Json.MAPPER.valueToTree(error.getMessage()),
                    "")));
  }

  private static String brief(Reply reply) {
    return reply.status() + (reply.ok() ? "" : " " + reply.body());
  }

  private static Reply parse(ApiResponse response) {
    boolean empty = response.body().length == 0;
    return new Reply(
        response.status(),
        empty ? NullNode.instance : Json.read(response.body(), JsonNode.class),
        response.headers().getOrDefault("ETag", ""));
  }
}
