package dev.firth.client.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.client.route.Nodes;
import dev.firth.client.route.Route;
import dev.firth.client.stream.FakeTransport.FakeLink;
import dev.firth.wire.Answer;
import dev.firth.wire.Ask;
import dev.firth.wire.Frames;
import dev.firth.wire.Share;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A backlog of writes of two parts, of which four fill a new window. None is acknowledged. */
class TiedWindowTest implements Write.Listener {
  private static final TableRef TABLE = new TableRef(new UUID(1, 2), new TableName("a", "t"));
  private static final String URL = "http://a:1";
  private static final int WRITES = 100;
  private static final int PART_BYTES = 8 << 10;

  private final FakeTransport net = new FakeTransport();
  private final Session session = new Session(net, new Nodes(List.of(URL)), 120_000);
  private final List<Route> routes = List.of(new Route(TABLE, 0), new Route(TABLE, 1));

  @BeforeEach
  void submitABacklog() {
    for (int n = 0; n < WRITES; n++) {
      Write write = new Write("w:" + n, 0, this);
      routes.forEach(route -> write.add(route, 1, ByteBuffer.allocate(PART_BYTES)));
      session.submit(write);
    }
    net.advance(100);
  }

  @Test
  void itLeavesAsFastAsTheNodeReadsIt() {
    readAll(net.last());

    assertThat(shares(net.last())).isEqualTo(2 * WRITES);
  }

  @Test
  void aPongThatWasNotAskedForShowsNothing() {
    FakeLink link = net.last();
    int before = link.sent.size();

    link.listener.answered(Frames.PING_TAG, Answer.PONG);
    net.advance(100);

    assertThat(link.sent).hasSize(before);
    assertThat(shares(link)).isBetween(1L, 8L);
  }

  @Test
  void whatHadArrivedWaitsForItsTurnAgainIfItMustBeSentAgain() {
    readAll(net.last());
    net.advance(5_000);

    net.last().fail();
    net.advance(100);
    FakeLink link = net.last();
    IntStream.range(0, link.sent.size()).forEach(n -> grant(link, n));

    assertThat(shares(link)).isBetween(1L, 8L);
    readAll(link);
    assertThat(shares(link)).isEqualTo(2 * WRITES);
  }

  /** Answers every ask and ping, and those that follow from that. */
  private static void readAll(FakeLink link) {
    for (int n = 0; n < link.sent.size() || !link.pingTags.isEmpty(); ) {
      if (n < link.sent.size()) {
        grant(link, n++);
      } else {
        link.listener.answered(link.pingTags.remove(), Answer.PONG);
      }
    }
  }

  private static void grant(FakeLink link, int index) {
    if (link.sent.get(index).request() instanceof Ask ask) {
      link.answer(index, new Answer.Grant(ask.bytes(), URL));
    }
  }

  private static long shares(FakeLink link) {
    return link.requests().stream().filter(Share.class::isInstance).count();
  }

  @Override
  public void acknowledged(Write write, List<Answer.Ack> acks) {}

  @Override
  public void refused(Write write, Answer.Refusal refusal) {
    throw new AssertionError(refusal.message());
  }
}
