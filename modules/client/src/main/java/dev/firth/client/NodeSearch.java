package dev.firth.client;

import dev.firth.client.net.IoThread;
import dev.firth.client.route.Node;
import dev.firth.client.route.Nodes;
import dev.firth.wire.Timeouts;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Finds a node that answers, for a call that has met a silent one. Nodes often fall silent
 * together, so they are waited for side by side.
 */
final class NodeSearch {
  /** Far more than a dial takes on a good link, and a small part of a handoff. */
  private static final long HEAD_START_MS = Timeouts.OVERDUE_MS / 2;

  private NodeSearch() {}

  /**
   * The first node to answer, or any if none does in time. Those not yet tried are asked first, at
   * intervals that grow to {@link Timeouts#SILENT_MS}. The earlier requests go on meanwhile, so a
   * slow link still gets through.
   */
  static Node find(HttpClient http, Nodes nodes, Set<Node> tried, long withinMs) {
    BlockingQueue<Node> answered = new LinkedBlockingQueue<>();
    Map<Node, CompletableFuture<?>> asked = new HashMap<>();
    Set<Node> passed = new HashSet<>(tried);
    long startMs = IoThread.nowMs();
    try {
      for (long tookMs = 0; tookMs < withinMs; tookMs = IoThread.nowMs() - startMs) {
        Node node = pick(nodes, passed);
        if (!passed.add(node)) {
          node = pick(nodes, asked.keySet());
        }
        if (!asked.containsKey(node) || asked.get(node).isDone()) {
          asked.put(node, ask(http, node, answered));
        }
        long pauseMs = Math.min(Math.max(HEAD_START_MS, tookMs), Timeouts.SILENT_MS);
        Node first = answered.poll(pauseMs, TimeUnit.MILLISECONDS);
        if (first != null) {
          asked.remove(first);
          asked.keySet().forEach(overtaken -> overtaken.shun(IoThread.nowMs()));
          return first;
        }
      }
      return pick(nodes, tried);
    } catch (InterruptedException e) {
      throw Waits.interrupted(e);
    } finally {
      asked.values().forEach(request -> request.cancel(true));
    }
  }

  private static Node pick(Nodes nodes, Set<Node> passed) {
    return nodes.pickUntried(passed, IoThread.nowMs(), ThreadLocalRandom.current());
  }

  private static CompletableFuture<?> ask(
      HttpClient http, Node node, BlockingQueue<Node> answered) {
    HttpRequest health = HttpRequest.newBuilder(URI.create(node.httpUrl() + "/health")).build();
    CompletableFuture<?> request = node.http(http).sendAsync(health, BodyHandlers.discarding());
    CompletableFuture<?> unused = request.thenRun(() -> answered.add(node));
    return request;
  }
}
