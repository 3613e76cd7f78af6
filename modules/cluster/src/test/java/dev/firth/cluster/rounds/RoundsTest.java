package dev.firth.cluster.rounds;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.cluster.Context;
import dev.firth.cluster.Fixtures;
import dev.firth.cluster.ingest.Candidates;
import dev.firth.cluster.ingest.Gathering;
import dev.firth.cluster.ingest.Ingest;
import dev.firth.cluster.log.Round;
import dev.firth.cluster.rounds.Messages.End;
import dev.firth.cluster.rounds.Messages.Prepare;
import dev.firth.cluster.rounds.Messages.Report;
import dev.firth.cluster.time.ClusterClock;
import dev.firth.ids.IdSnapshot;
import dev.firth.ids.StoredWriteIds;
import dev.firth.runtime.Futures;
import dev.firth.runtime.ManualLoop;
import dev.firth.runtime.Peers;
import dev.firth.tables.Owners;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import dev.firth.wire.Siblings;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class RoundsTest {
  private final ManualLoop loop = new ManualLoop(1);
  private final Context context =
      Fixtures.context(loop, new Fixtures.HoldingStore(loop), "owner", agreeable(Peers.class));
  private final Ingest ingest =
      new Ingest(
          context, new StoredWriteIds(loop, context.storage(), "owner", 1 << 20), () -> true);
  private final Rounds rounds =
      new Rounds(context, agreeable(Owners.class), ingest, null, new ClusterClock(loop));
  private final TableRef table = new TableRef(new UUID(1, 1), new TableName("a", "t"));
  private List<Candidates.Candidate> shares = List.of();

  RoundsTest() {
    for (int bucket = 0; bucket < 2; bucket++) {
      var _ =
          ingest.adopt(Fixtures.table(table), bucket, 1, 0, IdSnapshot.EMPTY, "", Futures::done);
    }
    loop.advance(10);
  }

  @Test
  void aLateRequestBeginsNoVoteForARoundThatHasEnded() {
    gatherAShare();
    rounds.end(context.self(), table, new End(new Round(1, 1, 1), null));
    rounds.end(context.self(), table, new End(new Round(2, 1, 1), null));

    assertThat(votesFor(new Round(1, 1, 1))).isFalse();
    assertThat(votesFor(new Round(3, 1, 1))).isTrue();
  }

  @Test
  void aVoteWhoseEndWasLostFailsOnlyOneMoreRound() {
    gatherAShare();
    assertThat(votesFor(new Round(1, 1, 1))).isTrue();

    assertThat(votesFor(new Round(2, 1, 1))).isFalse();
    assertThat(votesFor(new Round(3, 1, 1))).isTrue();
  }

  private void gatherAShare() {
    Share share = new Share(table, 0, "w", Place.first(1), 0, 1, ByteBuffer.allocate(10));
    ingest.accepting(table, 0).accept(share.among(new Siblings(1, 2)), _ -> {});
    loop.advance(10);
    shares = ingest.table(table).orElseThrow().gathering().candidates();
  }

  private boolean votesFor(Round round) {
    Prepare prepare = new Prepare(round, List.of(new Gathering.Verdict(shares, null)), 2_000);
    var reply = rounds.prepare(context.self(), table, prepare);
    loop.advance(300);
    return reply.resultNow().yes();
  }

  @Test
  void nothingIsKeptOfADroppedTable() {
    var _ = rounds.report(context.self(), table, new Report(0, List.of()));
    rounds.end(context.self(), table, new End(new Round(1, 1, 1), null));
    loop.advance(100);
    assertThat(rounds.roles()).isEqualTo(2);

    ingest.drop(table);
    rounds.end(context.self(), table, new End(new Round(1, 2, 1), null));
    loop.advance(100);

    assertThat(rounds.roles()).isZero();
  }

  /** It says yes to every question, and does nothing. */
  private static <T> T agreeable(Class<T> type) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, _) -> method.getReturnType() == boolean.class ? true : null));
  }
}
