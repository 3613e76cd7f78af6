package dev.firth.sim.released;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The nodes that a group can turn to: those it was given, and those the cluster last named. */
public final class Nodes {
  private final Map<String, Node> byUrl = new ConcurrentHashMap<>();
  private final List<Node> seeds;
  private final boolean tls;
  private volatile List<Node> candidates;
  private volatile boolean reached;

  public Nodes(List<String> urls) {
    seeds =
        urls.stream()
            .map(url -> byUrl.computeIfAbsent(url.replaceAll("/+$", ""), Node::new))
            .toList();
    tls = seeds.stream().anyMatch(Node::isTls);
    candidates = seeds;
  }

  /** The node at a URL that the cluster gave, unless using it would mean giving up TLS. */
  public @Nullable Node named(String url) {
    Node node = byUrl.get(url);
    if (node == null && url.startsWith(tls ? "https://" : "http://")) {
      node = byUrl.computeIfAbsent(url, Node::new);
    }
    return node;
  }

  public void learn(List<String> memberUrls) {
    Stream<Node> members = memberUrls.stream().map(this::named).filter(Objects::nonNull);
    candidates = Stream.concat(seeds.stream(), members).distinct().toList();
  }

  /** Any node, and if possible one that is neither shunned nor the one to avoid. */
  public Node pick(@Nullable Node avoid) {
    return pick(candidates, avoid);
  }

  /** Like {@link #pick}, among the nodes not yet tried, if there are any. */
  public Node pickUntried(Set<Node> tried) {
    List<Node> untried = candidates.stream().filter(node -> !tried.contains(node)).toList();
    return pick(untried.isEmpty() ? candidates : untried, null);
  }

  private static Node pick(List<Node> all, @Nullable Node avoid) {
    List<Node> trusted = all.stream().filter(node -> node != avoid && !node.isShunned()).toList();
    List<Node> choice = trusted.isEmpty() ? all : trusted;
    return choice.get(IoThread.world().random().nextInt(choice.size()));
  }

  public void reached() {
    reached = true;
  }

  /** Whether every address has been tried, and none has ever answered. */
  public boolean neverReached() {
    return !reached && seeds.stream().allMatch(Node::isShunned);
  }
}
