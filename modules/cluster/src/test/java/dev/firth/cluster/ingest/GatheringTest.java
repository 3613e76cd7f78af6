package dev.firth.cluster.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.cluster.Context;
import dev.firth.cluster.Fixtures;
import dev.firth.ids.IdSnapshot;
import dev.firth.ids.StoredWriteIds;
import dev.firth.runtime.Futures;
import dev.firth.runtime.ManualLoop;
import dev.firth.wire.Answer;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import dev.firth.wire.Siblings;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Shares whose siblings are on no node, on one that may gather 8 MB. */
class GatheringTest {
  private static final int MB = 1 << 20;

  private final ManualLoop loop = new ManualLoop(1);
  private final Context context =
      Fixtures.context(loop, new Fixtures.HoldingStore(loop), "owner", null, 32 * MB);
  private final Ingest ingest =
      new Ingest(
          context, new StoredWriteIds(loop, context.storage(), "owner", 1 << 20), () -> true);
  private final OwnedBucket large = adopt(1, 0);
  private final OwnedBucket small = adopt(2, 0);
  private final List<String> refused = new ArrayList<>();

  @Test
  void aDeadSendersLargeSharesKeepNoOtherStreamFromPipelining() {
    send(large, "dead:1", null, 3 * MB);
    send(large, "dead:2", "dead:1", 3 * MB);
    loop.advance(8_000);

    send(small, "live:1", null, 100);
    send(small, "live:2", "live:1", MB);
    send(small, "live:3", "live:2", 100);

    assertThat(refused).isEmpty();
  }

  @Test
  void theyGoOnceTheirRoomIsNeeded() {
    send(large, "dead", null, 7 * MB);
    loop.advance(60_000);
    assertThat(refused).isEmpty();

    send(small, "live:1", null, 100);
    send(small, "live:2", "live:1", MB);
    loop.advance(500);

    assertThat(refused).containsExactly("dead");
  }

  @Test
  void aShareThatWaitsItsTurnIsNotTurnedBackBeforeTheOneThatItFollows() {
    send(small, "first", null, 320_000);
    send(small, "second", "first", 100);

    loop.advance(16_000);
    assertThat(refused).isEmpty();
    loop.advance(2_000);

    assertThat(refused).containsExactly("first", "second");
  }

  private void send(OwnedBucket to, String id, String after, int bytes) {
    Place place = new Place(id.hashCode(), after, after == null ? 0 : after.hashCode());
    Share share =
        new Share(to.table().known().ref(), 0, id, place, 0, 1, ByteBuffer.allocate(bytes));
    to.accept(
        share.among(new Siblings(id.hashCode(), 2)),
        answer -> refused.add(answer instanceof Answer.Refusal ? id : "not a refusal"));
    loop.advance(1);
  }

  private OwnedBucket adopt(int table, int number) {
    TableRef ref = new TableRef(new UUID(1, table), new TableName("a", "t" + table));
    var _ = ingest.adopt(Fixtures.table(ref), number, 1, 0, IdSnapshot.EMPTY, "", Futures::done);
    loop.advance(10);
    return ingest.accepting(ref, number);
  }
}
