package dev.firth.cluster.ownership;

import dev.firth.cluster.Context;
import dev.firth.cluster.Member;
import dev.firth.cluster.membership.Health;
import dev.firth.cluster.membership.NodeRecord;
import dev.firth.cluster.membership.Timing;
import dev.firth.cluster.membership.Watch;
import dev.firth.runtime.Json;
import dev.firth.store.Stored;
import dev.firth.wire.TableRef;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The heirs of one incarnation, as one of them sees the others: whose turn a table is, and what
 * they tell each other. It only saves time and work, since anyone can repeat any step.
 */
final class CoHeirs {
  static final String WORD = "takeover";

  /**
   * What an heir tells the others.
   *
   * @param end the slot of the log's seal, once that is known
   * @param claimed the tables that it has just begun on
   */
  record Word(
      Member from, NodeRecord record, String etag, @Nullable Long end, List<TableRef> claimed) {}

  private final Context context;
  private final Health health;
  private final Watch watch;
  private final Map<TableRef, Member> claimants = new HashMap<>();
  private OptionalLong seal = OptionalLong.empty();

  CoHeirs(Context context, Health health, Watch watch) {
    this.context = context;
    this.health = health;
    this.watch = watch;
  }

  boolean selfIsFirst() {
    return heirs().indexOf(context.self()) == 0;
  }

  /**
   * How many heirs come before this one for a table. Any two heirs compare alike whoever has died,
   * so after many deaths few nodes have to load each table.
   */
  int rank(TableRef table) {
    List<Member> heirs = heirs();
    long own = Placement.score(context.self(), table);
    int before = (int) heirs.stream().filter(heir -> Placement.score(heir, table) > own).count();
    return heirs.contains(context.self()) ? Math.max(before, claimed(table) ? 1 : 0) : heirs.size();
  }

  /** Whether another heir, which still seems well, has said that it is at work on the table. */
  boolean claimed(TableRef table) {
    return claimants.get(table) instanceof Member heir && !health.suspect(heir);
  }

  void hear(Word word) {
    word.claimed().forEach(table -> claimants.put(table, word.from()));
    if (word.end() instanceof Long end) {
      seal = OptionalLong.of(end);
    }
  }

  /** The slot of the log's seal, if another heir has told of it. */
  OptionalLong seal() {
    return seal;
  }

  void claim(List<TableRef> tables) {
    if (!tables.isEmpty()) {
      tell(null, tables);
    }
  }

  /** An heir that lost the race for the freeze would need a second trip to learn of it. */
  void tellFrozen() {
    tell(null, List.of());
  }

  void tellSealed(long end) {
    if (seal.isEmpty()) {
      tell(end, List.of());
    }
  }

  private void tell(@Nullable Long end, List<TableRef> claimed) {
    Stored<NodeRecord> record = watch.record().orElseThrow();
    byte[] word = Json.write(new Word(context.self(), record.value(), record.etag(), end, claimed));
    for (Member heir : heirs()) {
      if (!context.isSelf(heir)) {
        var _ = context.peers().call(heir.url(), WORD, word, Timing.TURN_MS);
      }
    }
  }

  private List<Member> heirs() {
    return health.heirs(watch.member());
  }
}
