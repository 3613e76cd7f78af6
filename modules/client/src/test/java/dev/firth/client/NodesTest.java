package dev.firth.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.client.route.Node;
import dev.firth.client.route.Nodes;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class NodesTest {
  @Test
  void aCallTriesEveryNodeBeforeAnyAgain() {
    List<String> urls = IntStream.range(0, 20).mapToObj(i -> "http://node-" + i + ":1").toList();
    Nodes nodes = new Nodes(urls);
    Set<Node> tried = new HashSet<>();
    urls.forEach(url -> tried.add(nodes.pickUntried(tried, 1, new Random(1))));
    assertThat(tried).hasSameSizeAs(urls).contains(nodes.pickUntried(tried, 1, new Random(1)));
  }
}
