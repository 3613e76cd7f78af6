package dev.firth.client.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.client.route.Nodes;
import dev.firth.client.route.Route;
import dev.firth.client.stream.FakeTransport.FakeLink;
import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Writes that are under way when their table is doubled. A row is one byte, which is its key. */
class SessionDoublingTest {
  private static final TableRef TABLE = new TableRef(new UUID(1, 2), new TableName("a", "t"));
  private static final String NODE = "http://a:1";
  private static final Answer ACK = new Answer.Ack(0, 1, 0, 1, false, NODE);

  private final FakeTransport net = new FakeTransport();
  private final Session session = new Session(net, new Nodes(List.of(NODE)), 120_000);
  private final Map<Integer, Route> routes = new HashMap<>();
  private final List<String> ended = new ArrayList<>();
  private int buckets = 2;

  @Test
  void aRepeatThatHasBeenJoinedOutlastsTheNextDoubling() {
    write("repeat", 0, 1);
    net.advance(100);
    Answer parted = new Answer.Refusal(ErrorCode.SHARE_PARTED, "parted");
    net.last().answer(0, parted);
    net.last().answer(1, parted);
    assertThat(net.last().last().rows().remaining()).isEqualTo(2);

    buckets = 4;
    write("next", 0);
    answerAll();

    assertThat(ended).containsExactly("repeat", "next");
  }

  @Test
  void anAnsweredPartKeepsItsPlaceInBothHalves() {
    write("first", 2, 1);
    net.advance(100);
    net.last().answer(0, ACK);

    buckets = 4;
    write("second", 2);
    assertThat(((Share) net.last().last()).id()).isEqualTo("second");
    net.last().answerLast(ACK);
    assertThat(ended).isEmpty();
    answerAll();

    assertThat(ended).containsExactly("first", "second");
  }

  @Test
  void aWriteThatIsSplitAgainIsStillTheSameSending() {
    write("first", 2);
    net.advance(100);
    Place before = ((Share) net.last().last()).place();

    buckets = 4;
    write("second", 1);
    List<Share> shares = net.last().requests().stream().map(Share.class::cast).toList();

    assertThat(shares).extracting(Share::id).containsExactly("first", "first", "second");
    assertThat(shares.get(1).place().ticket()).isNotEqualTo(before.ticket());
    assertThat(shares.get(1).place().stub()).isEqualTo(before.stub());
    assertThat(shares.get(2).place().stub()).isNotEqualTo(before.stub());
  }

  private void answerAll() {
    FakeLink link = net.last();
    for (int i = 0; i < link.sent.size(); i++) {
      link.answer(i, ACK);
    }
  }

  private void write(String id, int... keys) {
    ByteBuffer rows = ByteBuffer.allocate(keys.length);
    IntStream.range(0, keys.length).forEach(i -> rows.put(i, (byte) keys[i]));
    Sender sender = new Sender(rows);
    Write write = new Write(id, 0, sender);
    sender.splitAll(buckets, write);
    write.splitWith(sender, buckets);
    session.submit(write);
  }

  private final class Sender implements Splitter, Write.Listener {
    private final ByteBuffer all;

    Sender(ByteBuffer all) {
      this.all = all;
    }

    @Override
    public int doubledTo() {
      return buckets;
    }

    @Override
    public boolean doubt() {
      return true;
    }

    @Override
    public void split(int rowCount, ByteBuffer rows, int count, Write into) {
      for (int bucket = 0; bucket < count; bucket++) {
        ByteBuffer own = ByteBuffer.allocate(rowCount);
        for (int i = 0; i < rowCount; i++) {
          if (rows.get(i) % count == bucket) {
            own.put(rows.get(i));
          }
        }
        if (own.flip().hasRemaining()) {
          into.add(routes.computeIfAbsent(bucket, b -> new Route(TABLE, b)), own.limit(), own);
        }
      }
    }

    @Override
    public void splitAll(int count, Write into) {
      split(all.limit(), all, count, into);
    }

    @Override
    public void acknowledged(Write write, List<Answer.Ack> acks) {
      ended.add(write.id());
    }

    @Override
    public void refused(Write write, Answer.Refusal refusal) {
      throw new AssertionError(refusal.message());
    }
  }
}
