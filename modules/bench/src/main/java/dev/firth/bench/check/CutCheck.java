package dev.firth.bench.check;

import dev.firth.bench.model.TableModel;
import java.util.List;
import java.util.Locale;

/**
 * Holds each of a table's versions to its {@link Cut}, by the times at which clients saw things.
 */
final class CutCheck {
  private final TableModel table;
  private final RunFacts.Clocks clocks;
  private final Violations violations;
  private final Figures figures;

  CutCheck(TableModel table, RunFacts.Clocks clocks, Violations violations, Figures figures) {
    this.table = table;
    this.clocks = clocks;
    this.violations = violations;
    this.figures = figures;
  }

  void run(VersionChain versions, List<BucketLedger> ledgers) {
    Cut[] cuts = new Cut[versions.size()];
    for (int v = 0; v < cuts.length; v++) {
      Cut cut = Cut.of(versions.get(v), clocks);
      if (cut != null) {
        cuts[v] = cut;
        figures.noteCut(cut.exact());
        if (!cut.exact()) {
          violations.add(
              Breach.NOT_A_CUT, table, versions.name(v) + " says " + Cut.EXACT + "=false");
        }
      }
    }
    for (int bucket = 0; bucket < ledgers.size(); bucket++) {
      BucketLedger.Edges edges = ledgers.get(bucket).edges();
      for (int v = 0; v < cuts.length; v++) {
        long rows = versions.rows(v, bucket);
        String where = versions.name(v) + ", with " + rows + " rows of bucket " + bucket;
        if (cuts[v] != null) {
          check(cuts[v], edges.lastSentBelow(rows), edges.firstAckedFrom(rows), where);
        } else if (rows > 0) {
          violations.add(Breach.NOT_A_CUT, table, where + ", has no " + Cut.THROUGH);
        }
      }
    }
  }

  private void check(Cut cut, long lastSentHeld, long firstAckedLacked, String where) {
    if (firstAckedLacked < cut.through()) {
      miss(cut.through() - firstAckedLacked, where, "lacks a write acknowledged %.3f s before");
    }
    if (lastSentHeld > cut.through()) {
      miss(lastSentHeld - cut.through(), where, "holds a write sent %.3f s after");
    }
  }

  private void miss(long micros, String where, String format) {
    figures.noteCutMiss(micros);
    if (micros > clocks.errorMicros()) {
      String problem = String.format(Locale.ROOT, format, micros / 1e6);
      violations.add(Breach.NOT_A_CUT, table, where + ", " + problem + " its " + Cut.THROUGH);
    }
  }
}
