package dev.firth.client.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.client.route.Route;
import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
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
    addBacklog();
    lane.retry(sendAt(4_900).get(0), ErrorCode.UNAVAILABLE, 4_900);

    List<Part> first = sendAt(5_000);
    assertThat(first.get(first.size() - 1).write.submittedAtMs).isEqualTo(1_700);
    assertThat(sendAt(6_000)).hasSize(2);

    lane.settle(first.get(0), new Answer.Ack(0, 1, 0, 1, false, ""));
    assertThat(sendAt(6_100)).hasSize(1);
  }

  @Test
  void onlyRecentTroubleHoldsWritesBack() {
    addBacklog();
    List<Part> all = sendAt(5_000);
    assertThat(all).hasSize(50);

    lane.retry(all.get(0), ErrorCode.UNAVAILABLE, 5_000);
    int paced = sendAt(5_100).size();
    assertThat(paced).isLessThan(20);
    assertThat(sendAt(13_100)).hasSize(50 - paced);
  }

  private void addBacklog() {
    for (long madeAtMs = 0; madeAtMs < 5_000; madeAtMs += 100) {
      add(madeAtMs);
    }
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
