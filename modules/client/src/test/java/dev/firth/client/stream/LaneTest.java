package dev.firth.client.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.client.route.Route;
import dev.firth.wire.Answer;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class LaneTest {
  private final Route route = new Route(new TableRef(new UUID(1, 2), new TableName("a", "t")), 0);
  private final Lane lane = new Lane(route);

  @Test
  void aBacklogGoesOutAStretchAtATimeAndALongerWaitEarnsALongerStretch() {
    for (long madeAtMs = 0; madeAtMs < 5_000; madeAtMs += 100) {
      add(madeAtMs);
    }

    List<Part> first = sendAt(5_000);
    assertThat(first.get(first.size() - 1).write.submittedAtMs).isEqualTo(1_700);
    assertThat(sendAt(6_000)).hasSize(2);

    lane.settle(first.get(0), new Answer.Ack(0, 1, 0, 1, false, ""));
    assertThat(sendAt(6_100)).hasSize(1);
  }

  @Test
  void writesThatAreMadeTogetherGoTogether() {
    for (int n = 0; n < 1_000; n++) {
      add(0);
    }

    assertThat(sendAt(0)).hasSize(1_000);
  }

  private void add(long madeAtMs) {
    Write write = new Write("w", 0, false, null);
    write.submittedAtMs = madeAtMs;
    lane.add(new Part(write, route, 1, ByteBuffer.allocate(1)));
  }

  private List<Part> sendAt(long nowMs) {
    List<Part> sent = new ArrayList<>();
    lane.send(nowMs, (part, unused) -> sent.add(part));
    return sent;
  }
}
