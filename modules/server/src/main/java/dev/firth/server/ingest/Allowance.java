package dev.firth.server.ingest;

import dev.firth.wire.TableName;
import dev.firth.wire.Timeouts;
import dev.firth.wire.UnaskedWindow;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * What one Flight call, or one Kafka producer's partition, may submit now. While its buckets are
 * crowded, or it has much out, it takes no message that has not been granted room, so the
 * connection's window holds its sender back.
 */
public final class Allowance {
  private final UnaskedWindow window = new UnaskedWindow();
  private final Intake intake;
  private final Executor home;
  private final Queue<Long> sentAtMs = new ArrayDeque<>(2);
  private boolean crowded;
  private long grantedBytes;
  private long grantedAtMs;

  public Allowance(Intake intake, Executor home) {
    this.intake = intake;
    this.home = home;
  }

  /**
   * A call starts from what the node knows, or each that replaced a refused one would flood too.
   */
  public void begin(TableName table, String id) {
    crowded |= intake.crowds().expect(table, id, intake.nowMs()).isPresent();
  }

  public boolean permits(long cost) {
    boolean overdue =
        !sentAtMs.isEmpty() && intake.nowMs() - sentAtMs.element() > Timeouts.OVERDUE_MS;
    return hasGrant() || (!crowded && !overdue && window.fits(cost));
  }

  /** As {@link Intake#ask}, and keeps what is granted for the next messages. */
  public CompletableFuture<Long> ask(
      Destination destination, int writes, long bytes, long first, long waitedMs) {
    return intake
        .ask(destination, writes, bytes, first, waitedMs, home)
        .thenApply(
            granted -> {
              grantedBytes = granted;
              grantedAtMs = intake.nowMs();
              crowded |= granted == 0;
              return granted;
            });
  }

  /** Notes that a message is being submitted, and tells whether that is on a grant. */
  public boolean spend(long cost, int messageBytes) {
    boolean granted = hasGrant();
    grantedBytes -= messageBytes;
    window.sent(cost);
    sentAtMs.add(intake.nowMs());
    return granted;
  }

  public void answered(String id, Destination destination, long cost, Receipt receipt) {
    crowded = receipt.callsForAsking();
    intake
        .crowds()
        .note(destination.table().name(), id, crowded ? destination : null, intake.nowMs());
    sentAtMs.remove();
    window.ended(cost, !crowded);
  }

  /** An owner keeps the room for only so long. */
  private boolean hasGrant() {
    return grantedBytes > 0 && intake.nowMs() - grantedAtMs < Timeouts.OVERDUE_MS;
  }
}
