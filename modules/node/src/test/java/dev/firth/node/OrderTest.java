package dev.firth.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.ManualLoop;
import dev.firth.store.MemoryStore;
import dev.firth.wire.Answer;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import java.util.List;
import org.junit.jupiter.api.Test;

final class OrderTest {
  private final ManualLoop loop = new ManualLoop(1);
  private final LoneNode node = new LoneNode("a", loop, new MemoryStore(loop::wallMs));

  /** The shares arrive while the bucket is looked up, and a large one fills the room to wait in. */
  @Test
  void aRepeatThatIsTurnedBackLetsNoLaterWriteOvertake() {
    node.catalog("POST namespaces", "{'namespace': ['fleet']}");
    node.catalog(
        "POST namespaces/fleet/tables",
        """
          {'name': 't', 'properties': {'firth.bucket-key': 'k', 'firth.buckets': '1'},
           'schema': {'type': 'struct', 'fields': [{'id': 1, 'name': 'k', 'required': true, 'type': 'string'}]}}""");
    String row = "{'k': 'r'}";
    Share large = node.share("t", "large", Place.ALONE, "{'k': '" + "x".repeat(17 << 20) + "'}");
    Share first = node.share("t", "first", Place.first(1), row);
    Share repeat = node.share("t", "large", new Place(2, "first", 1), row);
    Share last = node.share("t", "last", new Place(3, "large", 2), row);

    var taken = node.submit(large);
    var refused = List.of(node.submit(first), node.submit(repeat));
    loop.await(taken);

    assertThat(refused).allMatch(answer -> answer.join() instanceof Answer.Refusal);
    assertThat(loop.await(node.submit(last))).isInstanceOf(Answer.Refusal.class);
    assertThat(loop.await(node.submit(first))).isInstanceOf(Answer.Ack.class);
  }
}
