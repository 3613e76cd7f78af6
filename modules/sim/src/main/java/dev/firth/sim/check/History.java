package dev.firth.sim.check;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * The truth about one bucket, as the store's contents define it. Its offsets count from its table's
 * {@linkplain Ledger#origin origin}.
 */
final class History {
  /** A split of this bucket, and the epoch that closed it for that. */
  record Split(History upper, long epoch) {}

  final UUID table;
  final int bucket;
  final Map<String, Write> sent = new HashMap<>();

  /** For each offset, the write that a log's durable prefix has put there. */
  final List<Write> rows = new ArrayList<>();

  /** The entries that lie behind those, from the first whose bundle is not known to be decided. */
  final ArrayDeque<BundleChecker.Entry> unsettled = new ArrayDeque<>();

  /** Its splits, by the N that each led to. */
  final Map<Integer, Split> splits = new HashMap<>();

  /** The N that it was last split under, or 0. */
  int splitUnder;

  /** Its first offset. The rows below are those of the bucket that it was split from. */
  int start;

  long committed;
  long epoch;

  /** The node that has acknowledged writes in each epoch. */
  final Map<Long, String> answerers = new HashMap<>();

  /** The incarnation that the record has named in each epoch. */
  final Map<Long, String> writers = new HashMap<>();

  String owner = "";

  History(UUID table, int bucket) {
    this.table = table;
    this.bucket = bucket;
  }

  @Override
  public String toString() {
    return "bucket " + table + "/" + bucket;
  }
}
