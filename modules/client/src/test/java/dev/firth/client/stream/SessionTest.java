package dev.firth.client.stream;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.client.route.Nodes;
import dev.firth.client.route.Route;
import dev.firth.client.stream.FakeTransport.FakeLink;
import dev.firth.wire.Answer;
import dev.firth.wire.Ask;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Share;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** When a client sends, asks, waits and leaves, on a clock that the test holds. */
class SessionTest {
  private static final TableRef TABLE = new TableRef(new UUID(1, 2), new TableName("a", "t"));
  private static final String A = "http://a:1";
  private static final String B = "http://b:1";
  private static final String C = "http://c:1";

  private final FakeTransport net = new FakeTransport();
  private final Route route = new Route(TABLE, 0);
  private final List<String> ended = new ArrayList<>();
  private Nodes nodes;
  private Session session;
  private int written;

  @Test
  void afterACrowdedAckOnlyWhatIsGrantedIsSent() {
    FakeLink link = connectedTo(A, B);
    write(route, 100);
    assertThat(link.requests()).allMatch(r -> r instanceof Share share && !share.granted());
    link.answerLast(ack(A, true));

    write(route, 100_000);
    net.advance(500);
    write(route, 200_000);
    write(route, 300_000);
    assertThat(link.last()).isEqualTo(new Ask(TABLE, 0, 1, 100_000, 100_000, 0));
    link.answerLast(new Answer.Grant(0, A));
    assertThat(link.last()).isEqualTo(new Ask(TABLE, 0, 3, 600_000, 100_000, 500));

    int before = link.sent.size();
    link.answerLast(new Answer.Grant(350_000, A));
    assertThat(link.requests().subList(before, link.sent.size()))
        .satisfiesExactly(
            first -> assertThat(((Share) first).granted()).isTrue(),
            second -> assertThat(((Share) second).granted()).isTrue(),
            rest -> assertThat(rest).isEqualTo(new Ask(TABLE, 0, 1, 300_000, 300_000, 0)));
  }

  @Test
  void aCrowdedBucketGetsOneSmallBatchAtATimeAndNoAsks() {
    FakeLink link = connectedTo(A, B);
    write(route, 100);
    link.answerLast(ack(A, true));
    int before = link.sent.size();

    IntStream.range(0, 4).forEach(n -> write(route, 100));
    net.advance(5_000);
    assertThat(link.sent).hasSize(before + 1);
    link.answerLast(ack(A, true));

    assertThat(link.requests()).hasSize(before + 4).allMatch(Share.class::isInstance);
  }

  @Test
  void aBusyNodeGetsSmallWritesTogetherAndLargeOnesAtOnce() {
    FakeLink link = connectedTo(A, B);
    write(route, 100);
    link.answerLast(new Answer.Ack(0, 1, 0, 1, false, A, false, false, 300));
    int before = link.sent.size();

    write(route, 100);
    net.advance(200);
    write(new Route(TABLE, 1), 100);
    assertThat(link.sent).hasSize(before);
    net.advance(100);
    assertThat(link.sent).hasSize(before + 2);

    write(route, 200_000);
    assertThat(link.sent).hasSize(before + 3);
    link.answerLast(ack(A, false));
    write(route, 100);
    assertThat(link.sent).hasSize(before + 4);
  }

  @Test
  void aSenderThatWritesSeldomDoesNotLinger() {
    FakeLink link = connectedTo(A, B);
    write(route, 100);
    link.answerLast(new Answer.Ack(0, 1, 0, 1, false, A, false, false, 300));
    int before = link.sent.size();
    net.advance(700);

    write(route, 100);

    assertThat(link.sent).hasSize(before + 1);
  }

  @Test
  void aGatewayAsksOnlyUntilLargeWritesHaveBeenTakenAndAgainAfterAPause() {
    FakeLink link = connectedTo(A, B);
    List<Boolean> asked = new ArrayList<>();
    for (int pauseS : List.of(1, 1, 1, 1, 60)) {
      net.advance(pauseS * 1_000L);
      write(route, Payload.SPREAD, asked.size() == 2 ? 200_000 : 3_000_000);
      asked.add(link.last() instanceof Ask);
      if (link.last() instanceof Ask ask) {
        link.answerLast(new Answer.Grant(ask.bytes(), A));
      }
      link.answerLast(ack(A, false));
    }

    assertThat(asked).containsExactly(true, false, false, false, true);
  }

  @Test
  void aDeclinedOptionalConnectionIsNotSoonTriedAgainAndItsNodeIsNotShunned() {
    FakeLink home = connectedTo(A, B);
    net.reachable = A::equals;
    Route elsewhere = new Route(TABLE, 1);
    for (int second = 0; second < 25; second++) {
      write(route, 100);
      home.answerLast(ack(A, false));
      write(elsewhere, 100);
      home.answerLast(new Answer.Ack(1, 1, 0, 1, false, B, false, true, 0));
      net.advance(1_000);
      for (FakeLink link : List.copyOf(net.links)) {
        if (link.url.equals(B) && !link.closed && link.listener.isOptional()) {
          link.closed = true;
          link.listener.failed(new FirthException(ErrorCode.OVERLOADED, "full"));
        }
      }
      assertThat(requireNonNull(nodes.named(B)).isShunned(net.nowMs())).isFalse();
    }
    assertThat(net.links).filteredOn(link -> link.url.equals(B)).hasSize(1);
    assertThat(home.listener.isOptional()).isFalse();
  }

  @Test
  void aFullBucketHoldsNoOtherBack() {
    FakeLink link = connectedTo(A, B);
    write(route, 100);
    link.answerLast(new Answer.Refusal(ErrorCode.OVERLOADED, "full"));
    assertThat(link.last()).isInstanceOf(Ask.class);

    write(new Route(TABLE, 1), 100);

    assertThat(link.last()).isInstanceOf(Share.class);
  }

  @Test
  void aBurstAsksUntilAcksHaveWidenedTheWindow() {
    FakeLink link = connectedTo(A, B);
    int start = link.sent.size();
    for (int n = 0; n < 30; n++) {
      write(route, 100_000);
    }
    assertThat(link.sent.size() - start).isEqualTo(3);
    link.answerLast(new Answer.Grant(3_000_000, A));

    // Thirty are out now. Each ack is followed by one more write, as in a steady flow.
    for (int n = 0; n < 200; n++) {
      boolean isAsk = link.requests().get(start + n) instanceof Ask;
      if (!isAsk) {
        link.answer(start + n, ack(A, false));
        write(route, 100_000);
      }
      if (link.last() instanceof Ask ask) {
        link.answerLast(new Answer.Grant(ask.bytes(), A));
      }
    }

    assertThat(link.requests().subList(start + 120, link.sent.size()))
        .allMatch(r -> r instanceof Share share && !share.granted());
  }

  @Test
  void aNodeThatAnswersPingsIsNeverLeftAndGetsEachWriteOnce() {
    FakeLink link = connectedTo(A, B);
    int before = link.sent.size();
    write(route, 100);

    net.advance(60_000);

    assertThat(net.links).containsExactly(link);
    assertThat(link.closed).isFalse();
    assertThat(link.sent).hasSize(before + 1);
    assertThat(link.pings).isBetween(18, 20);
  }

  @Test
  void aNodeThatStopsJustAfterAPongIsLeftWithinFourSeconds() {
    FakeLink link = connectedTo(A, B);
    write(route, 100);
    net.advance(1_100);
    assertThat(link.pings).isOne();

    link.answersPings = false;
    net.advance(4_000);

    assertThat(link.closed).isTrue();
  }

  @Test
  void aSilentNodeIsLeftAndItsBacklogGoesStraightToTheNewOwner() {
    FakeLink paused = connectedTo(A, B, C);
    paused.answersPings = false;
    for (int n = 0; n < 20; n++) {
      assertThat(paused.closed).isFalse();
      write(route, 50_000);
      net.advance(100);
    }
    net.advance(100);
    assertThat(paused.closed).isTrue();
    FakeLink other = net.last();
    assertThat(other.requests()).containsExactly(new Ask(TABLE, 0, 20, 1_000_000, 50_000, 2_100));

    String heir = other.url.equals(B) ? C : B;
    other.answerLast(new Answer.Grant(1_000_000, heir));
    net.advance(100);

    assertThat(other.sent).hasSize(1);
    assertThat(net.last().url).isEqualTo(heir);
    assertThat(net.last().requests()).hasSize(20).allMatch(r -> ((Share) r).granted());
  }

  @Test
  void aNodeThatRefusesOldWritesNowAndThenButAnswersNoPingIsLeft() {
    FakeLink stuttering = connectedTo(A, B, C);
    stuttering.answersPings = false;
    for (int n = 0; n < 5; n++) {
      write(route, 100);
    }
    for (int n = 1; n <= 3; n++) {
      net.advance(900);
      stuttering.answer(n, new Answer.Refusal(ErrorCode.UNAVAILABLE, "out of service"));
    }
    net.advance(900);

    assertThat(stuttering.closed).isTrue();
  }

  @Test
  void aResetAndThenARefusedDialAreActedOnAtOnce() {
    FakeLink link = connectedTo(A, B);
    write(route, 100);

    link.fail();
    assertThat(net.last().url).isEqualTo(A);
    net.last().fail();

    assertThat(net.unclosed()).singleElement().matches(next -> next.url.equals(B));
  }

  @Test
  void aCutMultipliesNeitherConnectionsNorDials() {
    connectedTo(IntStream.range(0, 50).mapToObj(n -> "http://n" + n + ":1").toArray(String[]::new))
            .answersPings =
        false;
    net.reachable = url -> false;
    for (int n = 0; n < 600; n++) {
      Route any = new Route(TABLE, n);
      any.learn(nodes.named("http://n" + n % 50 + ":1"));
      write(any, 100_000);
      net.advance(100);
      assertThat(net.unclosed().size()).isLessThanOrEqualTo(3);
    }
    assertThat(net.links.size()).isLessThan(20);

    net.reachable = url -> true;
    net.advance(100);
    assertThat(net.unclosed()).anyMatch(link -> link.requests().size() >= 600);
  }

  @Test
  void behindALoadBalancerNoWriteWaitsForAnOwnersAddress() {
    String balancer = "http://balancer:1";
    start(balancer);
    nodes.learn(List.of(A, B));
    route.learn(nodes.named(A));
    net.reachable = balancer::equals;

    for (int n = 0; n < 1_000; n++) {
      write(route, 50_000);
      net.advance(100);
      FakeLink link = net.unclosed().stream().filter(l -> l.open).findAny().orElseThrow();
      if (link.last() instanceof Ask ask) {
        link.answerLast(new Answer.Grant(ask.bytes(), A));
      }
      link.answerLast(ack(A, n % 10 == 0));
      assertThat(ended).hasSize(n + 1);
      if (n % 80 == 79) {
        link.fail();
      }
    }

    assertThat(net.links.stream().filter(link -> !link.url.equals(balancer))).hasSizeLessThan(10);
  }

  @Test
  void afterARestartOfAllNodesTheOneSeedIsDialledWithinSeconds() {
    loseSeventyMembers();

    // Members refuse the cluster's old tag, and only a seed can give the new one.
    for (int ms = 0; ms < 3_000; ms += 100) {
      net.unclosed().stream().filter(link -> !link.url.equals(A)).toList().forEach(FakeLink::fail);
      net.advance(100);
    }

    assertThat(net.unclosed()).anyMatch(link -> link.url.equals(A) && !link.sent.isEmpty());
  }

  @Test
  void whenAllMembersFallSilentTheOneSeedIsDialledWithinAHandoff() {
    loseSeventyMembers();

    net.advance(10_000);

    assertThat(net.unclosed()).anyMatch(link -> link.url.equals(A) && !link.sent.isEmpty());
  }

  /** Leaves a write unanswered at its owner, and only the seed A within reach. */
  private void loseSeventyMembers() {
    List<String> members = IntStream.range(0, 70).mapToObj(n -> "http://n" + n + ":1").toList();
    start(A);
    nodes.learn(members);
    route.learn(nodes.named(members.get(0)));
    nodes.reached(nodes.named(members.get(0)));
    write(route, 100);
    net.advance(100);
    assertThat(net.links).singleElement().matches(link -> link.open && !link.url.equals(A));
    net.last().answersPings = false;
    net.reachable = A::equals;
  }

  /** A session whose first write has been acknowledged by the first of these nodes. */
  private FakeLink connectedTo(String... urls) {
    start(urls);
    route.learn(nodes.named(urls[0]));
    write(route, 1);
    net.advance(100);
    net.last().answerLast(ack(urls[0], false));
    return net.last();
  }

  private void start(String... urls) {
    nodes = new Nodes(List.of(urls));
    session = new Session(net, nodes, 120_000);
  }

  private void write(Route to, int bytes) {
    write(to, 64, bytes);
  }

  private void write(Route to, int buckets, int bytes) {
    Write write =
        new Write(
            "w:" + ++written,
            new Payload(to, buckets, 1, ByteBuffer.allocate(bytes)),
            new Write.Listener() {
              @Override
              public void acknowledged(Write done, List<Answer.Ack> acks) {
                ended.add(done.id());
              }

              @Override
              public void refused(Write done, Answer.Refusal refusal) {
                throw new AssertionError(refusal.message());
              }
            });
    session.submit(write);
  }

  private static Answer ack(String owner, boolean crowded) {
    return new Answer.Ack(0, 1, 0, 1, false, owner, crowded, false, 0);
  }
}
