package dev.firth.client.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.client.route.Node;
import dev.firth.client.route.Nodes;
import dev.firth.client.route.Route;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LinesTest {
  private static final TableRef TABLE = new TableRef(new UUID(1, 2), new TableName("a", "t"));

  private final Node node = new Nodes(List.of("http://127.0.0.1:1")).pick(null);
  private final Lines lines = new Lines(lane -> {});
  private final List<Lane> lanes = IntStream.range(0, 10).mapToObj(this::refused).toList();

  @Test
  void oneLaneTriesAtATimeAndEachSuccessLetsTwoMoreGo() {
    assertThat(free()).isEmpty();

    lines.tick(2_000);
    assertThat(free()).containsExactly(0);

    lines.served(lanes.get(0), node);
    assertThat(free()).containsExactly(0, 1, 2);
  }

  @Test
  void aLaneThatIsRefusedAgainGoesToTheBack() {
    for (int turn = 0; turn < 2 * lanes.size(); turn++) {
      long nowMs = 2_000L * (turn + 1);
      lines.tick(nowMs);
      assertThat(free()).containsExactly(turn % lanes.size());
      lines.join(lanes.get(turn % lanes.size()), node, nowMs);
    }
  }

  @Test
  void aNewWriteThatGetsThroughLetsAnOldOneGo() {
    lines.served(new Lane(new Route(TABLE, 99)), node);

    assertThat(free()).containsExactly(0);
  }

  @Test
  void lanesStopWaitingForANodeThatHasLostTheirBuckets() {
    Node heir = new Nodes(List.of("http://127.0.0.1:2")).pick(null);
    lanes.subList(0, 4).forEach(lane -> lane.route.learn(heir));

    lines.tick(0);

    assertThat(free()).containsExactly(0, 1, 2, 3);
  }

  private Lane refused(int bucket) {
    Route route = new Route(TABLE, bucket);
    Lane lane = new Lane(route);
    lane.add(new Part(null, route, 1, ByteBuffer.allocate(1)));
    lines.join(lane, node, 0);
    return lane;
  }

  private List<Integer> free() {
    return lanes.stream()
        .filter(lane -> lane.wantsToSend(0))
        .map(lane -> lane.route.bucket())
        .toList();
  }
}
