package dev.firth.cluster.recovery;

import dev.firth.cluster.Context;
import dev.firth.cluster.Member;
import dev.firth.cluster.membership.Health;
import dev.firth.cluster.membership.NodeRecord;
import dev.firth.cluster.membership.Timing;
import dev.firth.cluster.membership.Watch;
import dev.firth.cluster.placement.Placement;
import dev.firth.runtime.Json;
import dev.firth.store.Stored;
import dev.firth.wire.TableRef;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * The heirs of one incarnation, as one of them sees the others: whose turn a table is, and what
 * they tell each other. It only saves time and work, since anyone can repeat any step.
 */
final class CoHeirs {
  static final String WORD = "takeover";

  private static final int LEAST_ROOM_PERCENT = 25;

  /**
   * What an heir tells the others.
   *
   * @param end the slot of the log's seal, once that is known
   * @param claimed the tables that it has just begun on
   * @param advanced the tables of whose long rescue it has just stored another part
   * @param recovered the tables that it has just finished
   */
  record Word(
      Member from,
      NodeRecord record,
      String etag,
      @Nullable Long end,
      List<TableRef> claimed,
      List<TableRef> advanced,
      List<TableRef> recovered) {}

  /** A long rescue at another heir: when that was first heard of, and until when it is awaited. */
  private record LongRescue(Member heir, long sinceMs, long untilMs) {}

  private final Context context;
  private final Health health;
  private final Watch watch;
  private final Map<TableRef, Set<Member>> claimants = new HashMap<>();
  private final Set<TableRef> recovered = new HashSet<>();
  private final Map<TableRef, LongRescue> longRescues = new HashMap<>();
  private final Map<TableRef, Long> nextAdvanceWordMs = new HashMap<>();

  /** This heir no longer claims these, since tries that keep failing must not keep others away. */
  private final Set<TableRef> failedHere = new HashSet<>();

  private OptionalLong seal = OptionalLong.empty();

  CoHeirs(Context context, Health health, Watch watch) {
    this.context = context;
    this.health = health;
    this.watch = watch;
  }

  /**
   * How many heirs come before this one for a table. Each comes first for a share of the tables
   * that follows its room. Two heirs with equal room compare alike whoever has died, so after many
   * deaths few nodes have to load each table.
   */
  int rank(TableRef table) {
    List<Member> heirs = heirs();
    double own = score(context.self(), table);
    int before = (int) heirs.stream().filter(heir -> score(heir, table) > own).count();
    return heirs.contains(context.self()) ? Math.max(before, claimed(table) ? 1 : 0) : heirs.size();
  }

  /** Whether another heir, which still seems well, has said that it is at work on the table. */
  boolean claimed(TableRef table) {
    return !claimants.getOrDefault(table, Set.of()).stream().allMatch(health::suspect);
  }

  /** Whether any heir that has begun on the table has since fallen silent. */
  boolean lostAnHeir(TableRef table) {
    return claimants.getOrDefault(table, Set.of()).stream().anyMatch(health::suspect);
  }

  /** Until when a table is left to another heir's long rescue of it, if there has been one. */
  OptionalLong awaitedUntilMs(TableRef table) {
    LongRescue rescue = longRescues.get(table);
    if (rescue == null) {
      return OptionalLong.empty();
    }
    long nowMs = context.loop().nowMs();
    if (health.suspect(rescue.heir()) && nowMs < rescue.untilMs()) {
      rescue = new LongRescue(rescue.heir(), rescue.sinceMs(), nowMs);
      longRescues.put(table, rescue);
    }
    return OptionalLong.of(rescue.untilMs());
  }

  void hear(Word word) {
    for (TableRef table : word.claimed()) {
      claimants.computeIfAbsent(table, _ -> new HashSet<>()).add(word.from());
      if (longRescues.containsKey(table)) {
        await(table, word.from());
      }
    }
    for (TableRef table : word.advanced()) {
      claimants.computeIfAbsent(table, _ -> new HashSet<>()).add(word.from());
      await(table, word.from());
    }
    recovered.addAll(word.recovered());
    if (word.end() instanceof Long end) {
      seal = OptionalLong.of(end);
    }
  }

  /** The slot of the log's seal, if another heir has told of it. */
  OptionalLong seal() {
    return seal;
  }

  /** Whether another heir has said that the table's rows are committed and its buckets gone. */
  boolean recovered(TableRef table) {
    return recovered.contains(table);
  }

  void tellTables(List<TableRef> claimed, List<TableRef> finished) {
    List<TableRef> firstTries = claimed.stream().filter(t -> !failedHere.contains(t)).toList();
    if (!firstTries.isEmpty() || !finished.isEmpty()) {
      tell(null, firstTries, List.of(), finished);
    }
  }

  /** Says that these tables are in a queue that is moving, so that no other heir repeats them. */
  void tellQueued(List<TableRef> tables) {
    tell(null, List.of(), tables.stream().filter(t -> !failedHere.contains(t)).toList(), List.of());
  }

  /** Says that this heir's long rescue of a table is getting on, at most once a round. */
  void tellAdvanced(TableRef table) {
    long nowMs = context.loop().nowMs();
    if (nowMs >= nextAdvanceWordMs.getOrDefault(table, nowMs) && !failedHere.contains(table)) {
      nextAdvanceWordMs.put(table, nowMs + Timing.ROUND_MS);
      tell(null, List.of(), List.of(table), List.of());
    }
  }

  void failedHere(TableRef table) {
    failedHere.add(table);
  }

  /** An heir that lost the race for the freeze would need a second trip to learn of it. */
  void tellFrozen() {
    tell(null, List.of(), List.of(), List.of());
  }

  void tellSealed(long end) {
    if (seal.isEmpty()) {
      tell(end, List.of(), List.of(), List.of());
    }
  }

  /**
   * The commit that ends a rescue shows no progress, and grows with the files. To start again would
   * take as long as the heir has spent so far, so it is given that long, and at least a turn.
   */
  private void await(TableRef table, Member heir) {
    long nowMs = context.loop().nowMs();
    long sinceMs =
        longRescues.get(table) instanceof LongRescue known && known.heir().equals(heir)
            ? known.sinceMs()
            : nowMs;
    long untilMs = nowMs + Math.max(Timing.TURN_MS, nowMs - sinceMs);
    longRescues.put(table, new LongRescue(heir, sinceMs, untilMs));
  }

  private void tell(
      @Nullable Long end,
      List<TableRef> claimed,
      List<TableRef> advanced,
      List<TableRef> finished) {
    Stored<NodeRecord> record = watch.record().orElseThrow();
    byte[] word =
        Json.write(
            new Word(
                context.self(), record.value(), record.etag(), end, claimed, advanced, finished));
    for (Member heir : heirs()) {
      if (!context.isSelf(heir)) {
        var _ = context.peers().call(heir.url(), WORD, word, Timing.TURN_MS);
      }
    }
  }

  /** Weighted rendezvous hashing. A full heir keeps some weight, since all may be full. */
  private double score(Member heir, TableRef table) {
    Map<String, Integer> busy = watch.record().orElseThrow().value().progress().heirsBusy();
    int room = Math.max(LEAST_ROOM_PERCENT, 100 - busy.getOrDefault(heir.id(), 100));
    return room / -StrictMath.log(new SplittableRandom(Placement.score(heir, table)).nextDouble());
  }

  private List<Member> heirs() {
    return health.heirs(watch.member());
  }
}
