package dev.firth.client.net;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.client.route.Node;
import dev.firth.client.route.Nodes;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

final class UpgradeTest {
  @Test
  void aStreamThatOpensRenewsTheTagThatLearnedAddressesAreShown() throws IOException {
    Nodes nodes = new Nodes(List.of("http://given:1"));
    Node given = requireNonNull(nodes.named("http://given:1"));
    Node learned = requireNonNull(nodes.named("http://learned:1"));
    nodes.tagged("old");

    String answer = "HTTP/1.1 101 Switching Protocols\r\nfirth-cluster: new\r\n\r\n";
    assertThat(Upgrade.accepted(given, ISO_8859_1.encode(answer))).isTrue();

    assertThat(ISO_8859_1.decode(Upgrade.request(learned, null, false)).toString())
        .contains("Firth-Cluster: new\r\n");
  }
}
