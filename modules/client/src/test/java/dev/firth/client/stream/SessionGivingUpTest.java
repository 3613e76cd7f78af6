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
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A write of several keys ends in all its buckets at once, or the rest could land alone. */
class SessionGivingUpTest {
  private static final TableRef TABLE = new TableRef(new UUID(1, 2), new TableName("a", "t"));
  private static final String URL = "http://a:1";
  private static final Splitter NEVER_DOUBLED =
      new Splitter() {
        @Override
        public int doubledTo() {
          return 0;
        }

        @Override
        public boolean doubt() {
          return true;
        }

        @Override
        public void split(int rowCount, ByteBuffer rows, int buckets, Write into) {}

        @Override
        public void splitAll(int buckets, Write into) {}
      };

  private final FakeTransport net = new FakeTransport();
  private final Session session = new Session(net, new Nodes(List.of(URL)), 10_000);
  private final List<Route> routes =
      IntStream.range(0, 4).mapToObj(bucket -> new Route(TABLE, bucket)).toList();
  private final List<String> refused = new ArrayList<>();
  private Consumer<String> onRefusal = id -> {};

  @Test
  void aWriteThatIsGivenUpInOneBucketTakesAlongAllThatFollowItInAny() {
    write("old", 0);
    net.advance(8_000);
    write("before", 1);
    write("young", 0, 1);
    write("after", 1, 2);
    write("last", 2);
    write("apart", 3);
    // Its parts have then been out before.
    reconnectAndGrant();

    net.advance(2_500);

    assertThat(reconnectAndGrant()).containsExactlyInAnyOrder("before", "apart");
    FakeLink link = net.last();
    IntStream.range(0, link.sent.size()).forEach(n -> link.answer(n, ack()));
    assertThat(refused).containsExactly("old", "young", "after", "last");
  }

  @Test
  void soDoesOneWhoseAskIsRefusedForGood() {
    write("first", 0, 1);
    write("second", 0, 1);
    net.advance(100);
    net.last().fail();
    net.advance(100);
    FakeLink link = net.last();
    int from = link.sent.size();
    link.answer(indexOf(link, 0), new Answer.Refusal(ErrorCode.OVERLOADED, "full"));
    assertThat(link.requests().subList(from, link.sent.size())).allMatch(Ask.class::isInstance);

    link.answerLast(new Answer.Refusal(ErrorCode.FORBIDDEN, "not any more"));

    assertThat(reconnectAndGrant()).isEmpty();
    assertThat(refused).containsExactly("first", "second");
  }

  @Test
  void noWriteIsSentBehindOneThatIsGivenUpUntilItsCallerHasBeenTold() {
    write("old", 0);
    net.advance(8_000);
    write("before", 1);
    write("young", 0, 1);
    net.advance(2_500);
    assertThat(refused).containsExactly("old");

    write("too soon", 0, 2);
    write("apart", 3);

    assertThat(reconnectAndGrant()).containsExactlyInAnyOrder("before", "apart");
    FakeLink link = net.last();
    IntStream.range(0, link.sent.size()).forEach(n -> link.answer(n, ack()));
    assertThat(refused).containsExactly("old", "too soon", "young");
    write("in time", 0);
    assertThat(reconnectAndGrant()).containsExactly("in time");
  }

  @Test
  void norBehindOneThatIsRefusedForFollowingIt() {
    write("old", 0);
    net.advance(8_000);
    write("before", 1);
    write("young", 0, 1);
    net.advance(2_500);

    net.whileBusy(
        () -> {
          write("too soon", 0, 2);
          write("next", 2, 3);
          write("last", 3);
        });

    assertThat(reconnectAndGrant()).containsExactly("before");
    net.last().answerLast(ack());
    assertThat(refused).containsExactly("old", "too soon", "next", "last", "young");
    write("in time", 2, 3);
    assertThat(reconnectAndGrant()).containsExactly("in time", "in time");
  }

  @Test
  void norOneThatWasSubmittedJustBeforeTheCallerWasTold() {
    write("old", 0);
    net.advance(9_900);

    net.whileBusy(
        () -> {
          write("too soon", 0, 1);
          write("next", 1);
          write("apart", 2);
          net.advance(300);
        });

    assertThat(reconnectAndGrant()).containsExactly("apart");
    assertThat(refused).containsExactly("old", "too soon", "next");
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

  @Test
  void norOneThatWasSplitForFewerBuckets() {
    Write old = unsent("old", 3);
    old.splitWith(NEVER_DOUBLED, 4);
    session.submit(old);
    net.advance(9_900);

    net.whileBusy(
        () -> {
          for (int bucket = 0; bucket < 2; bucket++) {
            Write write = unsent("half " + bucket, bucket);
            write.splitWith(NEVER_DOUBLED, 2);
            session.submit(write);
          }
          net.advance(300);
        });

    assertThat(refused).containsExactly("old", "half 1");
  }

  private static int indexOf(FakeLink link, int bucket) {
    return link.requests().stream().map(request -> request.bucket()).toList().indexOf(bucket);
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
    return link.requests().stream()
        .filter(Share.class::isInstance)
        .map(share -> ((Share) share).id())
        .toList();
  }

  private void write(String id, int... buckets) {
    session.submit(unsent(id, buckets));
  }

  private Write unsent(String id, int... buckets) {
    Write write =
        new Write(
            id,
            0,
            new Write.Listener() {
              @Override
              public void acknowledged(Write done, List<Answer.Ack> acks) {}

              @Override
              public void refused(Write done, Answer.Refusal refusal) {
                refused.add(id);
                onRefusal.accept(id);
              }
            });
    IntStream.of(buckets).forEach(n -> write.add(routes.get(n), 1, ByteBuffer.allocate(100)));
    return write;
  }

  private static Answer ack() {
    return new Answer.Ack(0, 1, 0, 1, false, URL, false, false, 0);
  }
}
