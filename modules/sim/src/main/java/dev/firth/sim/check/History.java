package dev.firth.sim.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** The truth about one bucket, as the store's contents define it. */
final class History {
  final UUID table;
  final int bucket;
  final Map<String, Write> sent = new HashMap<>();

  /** For each offset, the write that a log's durable prefix has put there. */
  final List<Write> rows = new ArrayList<>();

  long committed;
  long epoch;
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
