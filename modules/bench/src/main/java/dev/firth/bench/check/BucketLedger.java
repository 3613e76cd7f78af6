package dev.firth.bench.check;

import dev.firth.bench.model.Scenario;
import dev.firth.bench.model.TableModel;
import dev.firth.bench.model.WriteLayout;
import dev.firth.wire.Answer;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * One bucket's shares in the order that the table has them, beside what their clients saw. Each
 * share has a <em>position</em> in that order.
 */
final class BucketLedger {
  private static final long NEVER = Long.MAX_VALUE;

  private final TableModel table;
  private final int bucket;
  private final Violations violations;
  private final long[] placements;
  private final Int2IntMap positionOfWrite;
  private final long[] firstSent;
  private final long[] firstAcked;

  /** When the write's own first send was acknowledged, as opposed to a resend. */
  private final long[] streamAcked;

  private final long[] epochs;
  private final Map<Long, Integer> ownerOfEpoch = new HashMap<>();
  private long end;

  /** Checks that the placements, from any files and in any order, tile the bucket's offsets. */
  BucketLedger(TableModel table, int bucket, long[] found, Violations violations) {
    this.table = table;
    this.bucket = bucket;
    this.violations = violations;
    placements = sortedDistinct(found);
    positionOfWrite = new Int2IntOpenHashMap(placements.length);
    positionOfWrite.defaultReturnValue(-1);
    firstSent = filled(NEVER);
    firstAcked = filled(NEVER);
    streamAcked = filled(NEVER);
    epochs = filled(-1);
    WriteLayout layout = new WriteLayout(table);
    for (int position = 0; position < placements.length; position++) {
      int earlier = positionOfWrite.putIfAbsent(write(position), position);
      if (earlier >= 0) {
        report(Breach.DOUBLED, position, "is also at offset " + offset(earlier));
      }
      if (offset(position) != end) {
        report(Breach.WRONG_OFFSET, position, "follows a write that ends at " + end);
      }
      end = offset(position) + layout.of(write(position)).shareRows(bucket);
    }
  }

  private static long[] sortedDistinct(long[] values) {
    Arrays.sort(values);
    int kept = 0;
    for (long value : values) {
      if (kept == 0 || values[kept - 1] != value) {
        values[kept++] = value;
      }
    }
    return Arrays.copyOf(values, kept);
  }

  private long[] filled(long value) {
    long[] values = new long[placements.length];
    Arrays.fill(values, value);
    return values;
  }

  /** The offset of a write's share, or -1 if no version has any of it. */
  long offsetOf(long write) {
    int position = positionOfWrite.get((int) write);
    return position < 0 ? -1 : offset(position);
  }

  /** Whether a version may end at this offset without cutting a share in two. */
  boolean isBoundary(long offset) {
    int next = firstFrom(offset);
    return offset == end || (next < placements.length && offset(next) == offset);
  }

  /** The position of the first share that begins at this offset or above. */
  private int firstFrom(long offset) {
    int found = Arrays.binarySearch(placements, Placement.of(offset, 0));
    return found >= 0 ? found : -found - 1;
  }

  /** Call this once every outcome has been noted. */
  Edges edges() {
    return new Edges();
  }

  /** What clients saw on either side of any offset at which a version may end. */
  final class Edges {
    private final long[] lastSent = new long[placements.length + 1];
    private final long[] earliestAcked = new long[placements.length + 1];

    private Edges() {
      lastSent[0] = Long.MIN_VALUE;
      for (int position = 0; position < placements.length; position++) {
        long sent = firstSent[position] == NEVER ? Long.MIN_VALUE : firstSent[position];
        lastSent[position + 1] = Math.max(lastSent[position], sent);
      }
      earliestAcked[placements.length] = NEVER;
      for (int position = placements.length - 1; position >= 0; position--) {
        earliestAcked[position] = Math.min(earliestAcked[position + 1], firstAcked[position]);
      }
    }

    long lastSentBelow(long offset) {
      return lastSent[firstFrom(offset)];
    }

    long firstAckedFrom(long offset) {
      return earliestAcked[firstFrom(offset)];
    }
  }

  void noteSent(long write, long sent) {
    int position = positionOfWrite.get((int) write);
    if (position >= 0) {
      firstSent[position] = Math.min(firstSent[position], sent);
    }
  }

  void noteAck(Outcome ack) {
    // An heir that gives a lost answer again does not claim to have owned the bucket then.
    boolean claims = ack.owner() != Answer.Ack.FORMER_OWNER.hashCode();
    if (claims && ownerOfEpoch.computeIfAbsent(ack.epoch(), epoch -> ack.owner()) != ack.owner()) {
      violations.add(
          Breach.TWO_OWNERS,
          table,
          "two nodes acknowledged writes to bucket " + bucket + " in epoch " + ack.epoch());
    }
    int position = positionOfWrite.get((int) ack.write());
    if (position < 0) {
      return;
    }
    boolean duplicate = ack.result() == Outcome.Result.DUPLICATE;
    if (duplicate && !claims) {
      report(Breach.TWO_OWNERS, position, "was called a duplicate in no owner's name");
    }
    if (ack.offset() != offset(position) && !(duplicate && ack.offset() < 0)) {
      report(Breach.WRONG_OFFSET, position, "was acknowledged at offset " + ack.offset());
    }
    firstAcked[position] = Math.min(firstAcked[position], ack.answered());
    if (!ack.resend()) {
      streamAcked[position] = ack.answered();
    }
    if (!duplicate) {
      if (epochs[position] >= 0) {
        report(Breach.DOUBLED, position, "was acknowledged as new twice");
      }
      epochs[position] = ack.epoch();
    }
  }

  /** A write that was acknowledged before another was sent must have the lower offset. */
  void checkRealTimeOrder() {
    int latest = -1;
    for (int position = 0; position < placements.length; position++) {
      if (latest >= 0 && firstAcked[position] < firstSent[latest]) {
        report(Breach.REORDERED, position, "was acknowledged before " + name(latest) + " was sent");
      }
      if (firstSent[position] != NEVER && (latest < 0 || firstSent[position] > firstSent[latest])) {
        latest = position;
      }
    }
  }

  /** Each client sends a table's writes in order of number, and they must stay in that order. */
  void checkStreamOrder(Scenario scenario) {
    // A write of several keys is answered only when its slowest bucket is.
    boolean robotsWriteOneKey = table.group().keysPerWrite().max() == 1;
    Int2IntMap lastOfClient = new Int2IntOpenHashMap();
    lastOfClient.defaultReturnValue(-1);
    for (int position = 0; position < placements.length; position++) {
      if (streamAcked[position] == NEVER) {
        continue;
      }
      boolean ackedAlone = robotsWriteOneKey && !table.isFromGateway(write(position));
      int last = lastOfClient.put(scenario.client(table.writer(write(position))), position);
      if (last >= 0 && write(last) > write(position)) {
        report(Breach.REORDERED, position, "was sent on the same stream before " + name(last));
      } else if (last >= 0 && ackedAlone && streamAcked[position] < streamAcked[last]) {
        report(Breach.REORDERED, position, "was acknowledged on its stream before " + name(last));
      }
    }
  }

  /** Once an owner has given an offset, no owner of an earlier epoch may give a later one. */
  void checkEpochOrder() {
    long highest = 0;
    for (int position = 0; position < placements.length; position++) {
      if (epochs[position] >= 0 && epochs[position] < highest) {
        report(
            Breach.TWO_OWNERS, position, "is of epoch " + epochs[position] + ", after " + highest);
      }
      highest = Math.max(highest, epochs[position]);
    }
  }

  /** The longest time for which a write waited and the bucket acknowledged nothing. */
  long longestRefusal(Outages outages) {
    long longest = 0;
    long lastAck = Long.MIN_VALUE;
    for (int position = 0; position < placements.length; position++) {
      long acked = firstAcked[position];
      if (acked != NEVER && acked > lastAck) {
        longest = Math.max(longest, outages.outside(Math.max(lastAck, firstSent[position]), acked));
        lastAck = acked;
      }
    }
    return longest;
  }

  private long offset(int position) {
    return Placement.offset(placements[position]);
  }

  private int write(int position) {
    return Placement.write(placements[position]);
  }

  private String name(int position) {
    return "write " + write(position) + " (offset " + offset(position) + ")";
  }

  private void report(Breach breach, int position, String problem) {
    violations.add(breach, table, "bucket " + bucket + ": " + name(position) + " " + problem);
  }
}
