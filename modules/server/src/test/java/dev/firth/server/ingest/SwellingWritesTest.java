package dev.firth.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.rows.format.Bytes;
import dev.firth.runtime.Futures;
import dev.firth.runtime.ManualLoop;
import dev.firth.server.net.BodyBudget;
import dev.firth.wire.Basis;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A small body may unpack to the largest write, and is charged for that before the next is. */
@Timeout(60)
class SwellingWritesTest {
  private static final int BODY_BYTES = 2_000;
  private static final int ROW_BYTES = 30 << 20;
  private static final Executor LATER = _ -> {};

  private final ManualLoop loop = new ManualLoop(1);
  private final Intake intake =
      new Intake(loop, null, null, Runnable::run, new BodyBudget(64 << 20, loop::nowMs));

  @Test
  void writesThatOneThreadReadsTogetherAreRefusedOnceMemoryIsSpent() {
    assertThat(convert(ROW_BYTES)).isCompleted();
    TableRef table = new TableRef(new UUID(1, 1), new TableName("a", "t"));
    Share share = new Share(table, 0, "w:1", Place.ALONE, 0, 1, ByteBuffer.allocate(ROW_BYTES));
    var _ = intake.submit(share, LATER);

    assertThat(Futures.cause(convert(ROW_BYTES).exceptionNow()))
        .isInstanceOfSatisfying(
            FirthException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.OVERLOADED));
    assertThat(convert(BODY_BYTES)).as("an ordinary write").isCompleted();
  }

  @Test
  void aConversionDoesNotGrowLargeWhileAnotherIs() throws Exception {
    CountDownLatch large = new CountDownLatch(1);
    CompletableFuture<Void> finish = new CompletableFuture<>();
    AtomicBoolean secondGrew = new AtomicBoolean();
    Thread first =
        growing(
            () -> {
              large.countDown();
              finish.join();
            });
    large.await();

    Thread second = growing(() -> secondGrew.set(true));
    while (second.isAlive() && second.getState() != Thread.State.WAITING) {
      Thread.sleep(1);
    }
    boolean grewMeanwhile = secondGrew.get();
    finish.complete(null);
    first.join();
    second.join();

    assertThat(grewMeanwhile).isFalse();
    assertThat(secondGrew).isTrue();
  }

  private CompletableFuture<Write> convert(long rowBytes) {
    return intake.convert(BODY_BYTES, () -> writeOf(rowBytes), LATER);
  }

  private Thread growing(Runnable then) {
    return Thread.ofPlatform()
        .start(
            () -> {
              var _ =
                  intake.convert(
                      BODY_BYTES,
                      () -> {
                        new Bytes(0).extend(8 << 20);
                        then.run();
                        return writeOf(0);
                      },
                      LATER);
            });
  }

  private static Write writeOf(long bytes) {
    return new Write(
        null, "w:1", 0, 1, ByteBuffer.allocate((int) bytes), Basis.Claim.NEW, List.of());
  }
}
