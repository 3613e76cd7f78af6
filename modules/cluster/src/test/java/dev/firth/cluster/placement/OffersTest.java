package dev.firth.cluster.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.cluster.Context;
import dev.firth.cluster.Fixtures;
import dev.firth.cluster.Fixtures.HoldingStore;
import dev.firth.cluster.ingest.Ingest;
import dev.firth.cluster.placement.Capacity.Report;
import dev.firth.ids.IdSnapshot;
import dev.firth.runtime.Futures;
import dev.firth.runtime.ManualLoop;
import dev.firth.runtime.Peers;
import dev.firth.wire.Answer;
import dev.firth.wire.Request;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** A node that is offered buckets by several others at once. */
class OffersTest {
  private static final long MB = 1_000_000;

  private final ManualLoop loop = new ManualLoop(1);
  private final Context context =
      Fixtures.context(loop, new HoldingStore(loop), "target", new Loopback());
  private final Ingest ingest = Fixtures.ingest(context);
  private final Offers offers = new Offers(context, ingest, null);
  private final Report empty = offers.demand().report();

  @Test
  void theSecondOfTwoPlansThatSawTheSameRoomIsRefusedAndToldWhy() {
    assertThat(reserve(Surveys.group(0, 20)).accepted()).isTrue();

    Offers.Reply second = reserve(Surveys.group(1, 20));

    assertThat(second.accepted()).isFalse();
    assertThat(second.report().load()).isEqualTo(20 * MB);
  }

  @Test
  void roomForBucketsThatNeverComeIsGivenUp() {
    reserve(Surveys.group(0, 20));
    loop.advance(10_000);

    assertThat(reserve(Surveys.group(1, 20)).accepted()).isTrue();
  }

  @Test
  void aBucketCountsAtItsPromisedLoadUntilItsWritersHaveHadTimeToCome() {
    List<BucketLoad> promised = Surveys.group(0, 20);
    reserve(promised);
    var table = Fixtures.table(promised.getFirst().key().table());
    var _ = ingest.adopt(table, 0, 1, 0, IdSnapshot.EMPTY, "", Futures::done);

    loop.advance(Demand.ARRIVAL_MS - 500);
    assertThat(offers.demand().report().load()).isEqualTo(20 * MB);
    assertThat(offers.demand().catchingUp()).isTrue();

    loop.advance(30_000);
    assertThat(offers.demand().report().load()).isBetween(1L, MB);
    assertThat(offers.demand().catchingUp()).isFalse();
  }

  private Offers.Reply reserve(List<BucketLoad> buckets) {
    return loop.await(offers.reserve(empty, buckets, 5 * MB));
  }

  private static final class Loopback implements Peers {
    private final Map<String, Function<byte[], CompletableFuture<byte[]>>> served = new HashMap<>();

    @Override
    public CompletableFuture<byte[]> call(String url, String operation, byte[] request, long ms) {
      return served.get(operation).apply(request);
    }

    @Override
    public void serve(String operation, Function<byte[], CompletableFuture<byte[]>> handler) {
      served.put(operation, handler);
    }

    @Override
    public void forward(String url, Request request, Consumer<Answer> callback) {
      throw new UnsupportedOperationException();
    }
  }
}
