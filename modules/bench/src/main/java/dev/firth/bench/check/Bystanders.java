package dev.firth.bench.check;

import dev.firth.bench.model.TableModel;
import dev.firth.bench.model.WriteLayout;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * How much a fault delayed one table's writes to the buckets that its nodes did not own. A bucket's
 * owner is the node that last acknowledged for it before the fault.
 */
final class Bystanders {
  private final TableModel table;
  private final RunFacts.Harm harm;
  private final WriteLayout layout;
  private final long[] lastAckAt;
  private final boolean[] spared;
  private final Waits waits = new Waits();

  private Bystanders(TableModel table, RunFacts.Harm harm) {
    this.table = table;
    this.harm = harm;
    layout = new WriteLayout(table);
    lastAckAt = new long[table.group().buckets()];
    spared = new boolean[lastAckAt.length];
    Arrays.fill(lastAckAt, Long.MIN_VALUE);
  }

  /** The waits of such writes that were unanswered at some time during the harm. */
  static Waits waits(TableModel table, RunFacts.Harm harm, List<Outcomes> outcomes) {
    Bystanders bystanders = new Bystanders(table, harm);
    outcomes.forEach(chunk -> chunk.forEach(bystanders::noteOwner));
    outcomes.forEach(chunk -> chunk.forEach(bystanders::noteWait));
    return bystanders.waits;
  }

  private void noteOwner(Outcome ack) {
    if (ack.result() == Outcome.Result.ACKED
        && ack.bucket() < spared.length
        && ack.answered() < harm.from()
        && ack.answered() > lastAckAt[ack.bucket()]) {
      lastAckAt[ack.bucket()] = ack.answered();
      spared[ack.bucket()] = !harm.owners().contains(ack.owner());
    }
  }

  private void noteWait(Outcome ack) {
    if (ack.userBytes() == 0 || ack.resend() || ack.answered() < harm.from()) {
      return;
    }
    long due = table.dueMicros(ack.write());
    if (due < harm.to() && isSpared(ack.write())) {
      waits.add(ack.answered() - due);
    }
  }

  private boolean isSpared(long write) {
    layout.of(write);
    return IntStream.range(0, layout.rows()).allMatch(row -> spared[layout.bucket(row)]);
  }
}
