package dev.firth.client.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.client.route.Nodes;
import dev.firth.client.route.Route;
import dev.firth.client.stream.FakeTransport.FakeLink;
import dev.firth.wire.Answer;
import dev.firth.wire.Ask;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.Share;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** No write passes an earlier one that may have one of its keys, whatever becomes of that one. */
class SessionOrderTest {
  private static final TableRef TABLE = new TableRef(new UUID(1, 2), new TableName("a", "t"));
  private static final String URL = "http://a:1";
  private static final Answer ACK = new Answer.Ack(0, 1, 0, 1, false, URL);

  private final FakeTransport net = new FakeTransport();
  private final Session session = new Session(net, new Nodes(List.of(URL)), 10_000);
  private final List<Route> routes =
      IntStream.range(0, 4).mapToObj(bucket -> new Route(TABLE, bucket)).toList();
  private final List<String> acknowledged = new ArrayList<>();
  private final List<String> refused = new ArrayList<>();
  private Consumer<String> onRefusal = id -> {};

  @Test
  void aSpreadWriteWaitsForEarlierOnesAndLaterOnesJoinIt() {
    write("a", 0);
    write("b", 1);
    spread("many", 2);
    write("c", 3);
    net.advance(100);
    answer("a", ACK);
    assertThat(shares()).extracting(Share::id).containsExactly("a", "b");

    answer("b", ACK);

    assertThat(share("many").spread()).isTrue();
    assertThat(share("c").spread()).isTrue();
    assertThat(share("c").bucket()).isEqualTo(2);
    assertThat(share("c").place().afterTicket()).isEqualTo(share("many").place().ticket());
  }

  @Test
  void writesOfOneBucketGoBackToTheirLanesUnderSteadyLoad() {
    spread("many", 2);
    write("joins", 0);
    net.advance(100);
    answer("many", ACK);
    write("waits", 0);
    CountDownLatch flushed = session.settled();
    assertThat(shares()).extracting(Share::id).containsExactly("many", "joins");

    answer("joins", ACK);

    assertThat(share("waits").spread()).isFalse();
    assertThat(flushed.getCount()).isOne();
    answer("waits", ACK);
    assertThat(flushed.getCount()).isZero();
  }

  @Test
  void aDoublingSendsAllUnansweredWritesThroughACoordinatorInTheirOrder() {
    submit("first", 1, 2);
    submit("answered", 0, 2);
    submit("second", 1, 2);
    submit("under the new number", 3, 4);
    net.advance(100);
    Share before = share("first");
    answer("answered", ACK);

    answer("first", new Answer.Refusal(ErrorCode.STALE_TABLE, "doubled"));

    List<Share> again = shares().subList(3, shares().size());
    assertThat(again).allMatch(Share::spread);
    assertThat(again)
        .extracting(Share::id)
        .containsExactly("first", "second", "under the new number");
    assertThat(again.get(0).place().ticket()).isNotEqualTo(before.place().ticket());
    assertThat(again.get(0).place().stub()).isEqualTo(before.place().stub());
    List.of("under the new number", "second", "first").forEach(id -> answer(id, ACK));
    assertThat(acknowledged).containsExactly("answered", "first", "second", "under the new number");
  }

  @Test
  void aWriteThatIsGivenUpTakesAlongThoseThatWaitForIt() {
    write("old", 0);
    net.advance(8_000);
    write("before", 1);
    spread("young", 2);
    write("after", 3);
    net.advance(2_500);
    assertThat(refused).containsExactly("old");

    write("too soon", 2);

    assertThat(reconnectAndGrant()).containsExactly("before");
    answer("before", ACK);
    assertThat(refused).containsExactly("old", "too soon", "young", "after");
    write("in time", 0);
    assertThat(reconnectAndGrant()).containsExactly("in time");
  }

  @Test
  void aSessionThatHaltsAtAGapTakesNoLaterWrite() {
    session.haltAtFirstGap();
    write("old", 0);
    net.advance(10_500);
    assertThat(refused).containsExactly("old");

    write("later", 0);
    net.advance(100);

    assertThat(refused).containsExactly("old", "later");
    assertThat(session.hasHalted()).isTrue();
  }

  @Test
  void anAskThatIsRefusedForGoodEndsAllThatItWasFor() {
    spread("first", 0);
    spread("second", 1);
    net.advance(100);
    answer("first", new Answer.Refusal(ErrorCode.OVERLOADED, "full"));
    assertThat(((Ask) net.last().last()).spread()).isTrue();

    net.last().answerLast(new Answer.Refusal(ErrorCode.FORBIDDEN, "not any more"));

    assertThat(reconnectAndGrant()).isEmpty();
    assertThat(refused).containsExactly("first", "second");
  }

  @Test
  void aWriteThatWasSubmittedJustBeforeTheCallerWasToldIsGivenUpToo() {
    write("old", 0);
    net.advance(9_900);

    net.whileBusy(
        () -> {
          write("apart", 2);
          spread("too soon", 1);
          write("next", 1);
          net.advance(300);
        });

    assertThat(reconnectAndGrant()).containsExactly("apart");
    assertThat(refused).containsExactly("old", "too soon", "next");
  }

  @Test
  void soIsOneThatWasMadeForFewerBuckets() {
    write("old", 3);
    net.advance(9_900);

    net.whileBusy(
        () -> {
          submit("half 0", 0, 2);
          submit("half 1", 1, 2);
          net.advance(300);
        });

    assertThat(refused).containsExactly("old", "half 1");
  }

  @Test
  void writesThatAreSentAgainAsTheirCallerIsToldGoOutInOrder() {
    onRefusal = id -> write(id + " again", 0);
    write("first", 0);
    write("second", 0);
    net.advance(9_900);

    net.whileBusy(
        () -> {
          write("third", 0);
          net.advance(300);
        });

    assertThat(reconnectAndGrant()).containsExactly("first again", "second again", "third again");
  }

  /** The IDs of the shares that are then sent again. */
  private List<String> reconnectAndGrant() {
    FakeLink lost = net.last();
    lost.fail();
    net.advance(1_000);
    FakeLink link = net.last();
    if (link == lost) {
      return List.of();
    }
    for (int n = 0; n < link.sent.size(); n++) {
      if (link.requests().get(n) instanceof Ask ask) {
        link.answer(n, new Answer.Grant(ask.bytes(), URL));
      }
    }
    return shares().stream().map(Share::id).toList();
  }

  private List<Share> shares() {
    return net.last().requests().stream()
        .filter(Share.class::isInstance)
        .map(Share.class::cast)
        .toList();
  }

  /** The write's latest try. */
  private Share share(String id) {
    return shares().stream()
        .filter(share -> share.id().equals(id))
        .reduce((a, b) -> b)
        .orElseThrow();
  }

  private void answer(String id, Answer answer) {
    net.last().answer(net.last().requests().lastIndexOf(share(id)), answer);
  }

  private void write(String id, int bucket) {
    submit(id, bucket, routes.size());
  }

  private void spread(String id, int home) {
    submit(id, home, Payload.SPREAD);
  }

  private void submit(String id, int bucket, int buckets) {
    Caller caller = new Caller();
    Write write =
        new Write(
            id, new Payload(routes.get(bucket), buckets, 1, ByteBuffer.allocate(100)), caller);
    write.follow(caller, 0);
    session.submit(write);
  }

  private final class Caller implements Write.Listener, Source {
    @Override
    public void acknowledged(Write write, List<Answer.Ack> acks) {
      acknowledged.add(write.id());
    }

    @Override
    public void refused(Write write, Answer.Refusal refusal) {
      refused.add(write.id());
      onRefusal.accept(write.id());
    }

    @Override
    public boolean refresh() {
      return true;
    }

    @Override
    public boolean hasBucket(int bucket) {
      return true;
    }

    @Override
    public boolean isBehind() {
      return false;
    }

    @Override
    public @Nullable Payload encodeAgain() {
      return null;
    }

    @Override
    public Answer.@Nullable Refusal misfit() {
      return null;
    }
  }
}
