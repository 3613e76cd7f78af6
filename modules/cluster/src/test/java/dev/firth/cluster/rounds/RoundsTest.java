package dev.firth.cluster.rounds;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.cluster.Context;
import dev.firth.cluster.Fixtures;
import dev.firth.cluster.ingest.Ingest;
import dev.firth.cluster.log.Round;
import dev.firth.cluster.rounds.Messages.End;
import dev.firth.cluster.rounds.Messages.Report;
import dev.firth.ids.IdSnapshot;
import dev.firth.ids.StoredWriteIds;
import dev.firth.runtime.Futures;
import dev.firth.runtime.ManualLoop;
import dev.firth.runtime.Peers;
import dev.firth.tables.Owners;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.lang.reflect.Proxy;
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
  private final Rounds rounds = new Rounds(context, agreeable(Owners.class), ingest, null);

  @Test
  void nothingIsKeptOfADroppedTable() {
    TableRef table = new TableRef(new UUID(1, 1), new TableName("a", "t"));
    var _ = ingest.adopt(Fixtures.table(table), 0, 1, 0, IdSnapshot.EMPTY, "", Futures::done);
    loop.advance(10);
    var _ = rounds.report(context.self(), table, new Report(0, List.of()));
    rounds.end(context.self(), table, new End(new Round(1, 1), null));
    loop.advance(100);
    assertThat(rounds.roles()).isEqualTo(2);

    ingest.drop(table);
    rounds.end(context.self(), table, new End(new Round(1, 2), null));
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
