package dev.firth.cluster.ingest;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import dev.firth.cluster.Context;
import dev.firth.cluster.FlowLimits;
import dev.firth.cluster.ingest.Candidates.Candidate;
import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import dev.firth.wire.Timeouts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One table's shares that wait on this node for the other shares of their writes. They are only in
 * memory, and hold up nothing but the shares that follow them in their own streams. A write that is
 * all here is logged in one segment. Any other is left to a {@link Vote}.
 */
public final class Gathering {
  /** A sibling may wait out a handoff on its way, and it is refused first if that takes longer. */
  public static final long PATIENCE_MS = Timeouts.HOLD_MS + Timeouts.OVERDUE_MS;

  /** A large write gets time to come over a link this slow, up to {@link #LONGEST_UPLOAD_MS}. */
  private static final long SLOW_BYTES_PER_SECOND = 32_000;

  private static final long LONGEST_UPLOAD_MS = 300_000;
  private static final long REVIEW_MS = 100;
  private static final int MOST_SHARES = 100_000;

  /** A write's shares on this node, and the refusal that all of them get, if any. */
  public record Verdict(List<Candidate> shares, Answer.@Nullable Refusal refusal) {
    /** An owner votes only if its shares still cost what it said, so this is known beforehand. */
    public boolean addsRows() {
      return refusal == null && shares.stream().anyMatch(share -> share.cost() > 0);
    }
  }

  /** A share that has left the gathering to be logged, or else to be answered without that. */
  record Settling(Gathered gathered, Answer.@Nullable Refusal refusal) {
    boolean isLogged() {
      return refusal == null && gathered.fresh() != null;
    }
  }

  private record Entry(Gathered gathered, long sinceMs, Runnable forgetId) {}

  private final OwnedTable table;
  private final Context context;
  private final Consumer<OwnedTable> changed;
  private final Map<Gathered.Slot, Entry> entries = new LinkedHashMap<>();

  /** How many shares are here of each write. */
  private final Map<Candidates.Key, Integer> writes = new HashMap<>();

  /** When each of those writes last got a share that it did not have. */
  private final Map<Candidates.Key, Long> grownMs = new HashMap<>();

  /** When each share was last seen to wait for the one before it, if it ever was. */
  private final Map<Gathered.Slot, Long> followedMs = new HashMap<>();

  /** The tickets of the unanswered shares, here or in a vote. Tries of a write may share one. */
  private final Map<Long, Integer> tickets = new HashMap<>();

  /** The shares in the latest report, and in the latest that has ended. */
  private Set<Gathered.Slot> reporting = Set.of();

  private Set<Gathered.Slot> reported = Set.of();
  private long slowRoundMs;
  private boolean settleIsDue;
  private boolean reviewIsDue;

  /** {@code changed} is told when {@link #candidates} may have a new answer. */
  Gathering(OwnedTable table, Context context, Consumer<OwnedTable> changed) {
    this.table = table;
    this.context = context;
    this.changed = changed;
  }

  /** Whether the share with this ticket waits here, or in a vote. */
  boolean has(long ticket) {
    return !tickets.isEmpty() && tickets.containsKey(ticket);
  }

  /** Whether other shares of its write wait here for this one. */
  boolean awaits(Share share) {
    return share.siblings().any() && writes.containsKey(Gathered.keyOf(share));
  }

  void add(Gathered next) {
    Entry earlier = entries.get(next.slot());
    if (next.callback() == null && earlier != null && earlier.gathered().callback() != null) {
      return;
    }
    Share share = next.share();
    boolean first = !has(share.place().afterTicket());
    boolean fits = next.callback() == null || table.account().mayGather(first, awaits(share));
    if (earlier == null && (!fits || entries.size() >= MOST_SHARES)) {
      answer(next, next.bucket().overloaded("too many shares wait for the rest of their writes"));
      return;
    }
    // Sending a share again must not let it keep its room for ever.
    long sinceMs = earlier == null ? context.loop().nowMs() : earlier.sinceMs();
    entries.put(next.slot(), new Entry(next, sinceMs, next.bucket().ids().keep(share.id())));
    int here = writes.merge(next.slot().write(), 1, Integer::sum);
    count(next, 1);
    if (earlier == null) {
      grownMs.put(next.slot().write(), sinceMs);
    } else {
      forget(earlier);
      count(earlier.gathered(), -1);
      answer(earlier.gathered(), new Answer.Refusal(ErrorCode.OUT_OF_ORDER, "It was sent again"));
    }
    if (here >= share.siblings().count() && first) {
      settleSoon();
    }
    reviewLater();
    changed.accept(table);
  }

  public boolean isEmpty() {
    return entries.isEmpty();
  }

  /**
   * Begins a report of the shares that wait for other nodes. There are none to speak of during a
   * vote.
   */
  public List<Candidate> candidates() {
    settleHere();
    List<Candidate> shares =
        table.isVoting() ? List.of() : listed().stream().filter(this::hasTimeLeft).toList();
    reporting = shares.stream().map(Gathering::slotOf).collect(toSet());
    return shares;
  }

  /** That report has replaced the one before it, or the sequencer is not there to use either. */
  public void reportEnded() {
    reported = reporting;
  }

  /** Shares wait for the round under way, so they get as much more time as it has been given. */
  public void roundMayTake(long patienceMs) {
    slowRoundMs = Math.max(0, patienceMs - Timeouts.SILENT_MS);
  }

  private boolean hasTimeLeft(Candidate said) {
    return context.loop().nowMs() <= dueMs(requireNonNull(entries.get(slotOf(said))).gathered());
  }

  /** Has the writes that are all here logged, and the shares that can no longer wait answered. */
  void settleSoon() {
    if (!settleIsDue && !entries.isEmpty()) {
      settleIsDue = true;
      context
          .loop()
          .execute(
              () -> {
                settleIsDue = false;
                settleHere();
              });
    }
  }

  /** Takes these writes' shares out, if each is still as it was described and is next in line. */
  Optional<List<Settling>> take(List<Verdict> verdicts) {
    review();
    Set<Long> passed = new HashSet<>();
    for (Verdict verdict : verdicts) {
      for (Candidate said : verdict.shares()) {
        if (!(entries.get(slotOf(said)) instanceof Entry entry)) {
          return Optional.empty();
        }
        Candidate now = describe(entry.gathered());
        if (now.cost() != said.cost()
            || (now.refusal() == null) != (said.refusal() == null)
            || (now.after() != Place.NO_TICKET && !passed.contains(now.after()))) {
          return Optional.empty();
        }
        if (Candidates.passes(verdict.refusal())) {
          passed.add(now.ticket());
        }
      }
    }
    return Optional.of(verdicts.stream().flatMap(verdict -> remove(verdict).stream()).toList());
  }

  /** A share that was taken out has had its answer. */
  void settled(Gathered gathered) {
    count(gathered, -1);
  }

  /** Has a share that was taken out judged anew, as if it had just come. */
  void giveBack(Gathered gathered) {
    settled(gathered);
    if (gathered.callback() instanceof Consumer<Answer> callback) {
      gathered.bucket().take(gathered.share(), callback);
    } else if (!table.closed()) {
      add(gathered);
    }
  }

  private void settleHere() {
    review();
    if (table.isVoting()) {
      return;
    }
    String self = context.self().id();
    for (Candidates.Chosen write : Candidates.choose(Map.of(self, listed()), Long.MAX_VALUE)) {
      List<Candidate> shares = requireNonNull(write.shares().get(self));
      // An answer may have led to anything, even the end of a bucket or another try of this write.
      if (table.account().isHeldBack() || !shares.stream().allMatch(this::isReady)) {
        return;
      }
      List<Settling> all = remove(new Verdict(shares, write.refusal()));
      Placing placing = new Placing(table, all);
      table.log().together(placing::log);
      placing.confirm();
    }
  }

  private boolean isReady(Candidate said) {
    return entries.get(slotOf(said)) instanceof Entry entry
        && isValid(entry.gathered())
        && describe(entry.gathered()).cost() == said.cost()
        && describe(entry.gathered()).after() == Place.NO_TICKET;
  }

  private List<Candidate> listed() {
    return table.account().isHeldBack() || table.log().inDoubt()
        ? List.of()
        : entries.values().stream().map(entry -> describe(entry.gathered())).toList();
  }

  private Candidate describe(Gathered gathered) {
    Share share = gathered.share();
    return new Candidate(
        Gathered.keyOf(share),
        share.siblings().count(),
        share.bucket(),
        share.place().ticket(),
        gathered.follows() ? share.place().afterTicket() : Place.NO_TICKET,
        gathered.fresh() == null
            ? 0
            : share.rows().remaining() + FlowLimits.SHARE_COST + gathered.filesCost(),
        gathered.veto());
  }

  /** Sends away the shares whose judgement no longer holds, and those that have waited too long. */
  private void review() {
    long nowMs = context.loop().nowMs();
    // What is here may be waiting for the very shares that it leaves no room for.
    boolean full = !table.account().mayGather(true, false);
    for (Entry entry : List.copyOf(entries.values())) {
      Gathered gathered = entry.gathered();
      if (gathered.follows()) {
        followedMs.put(gathered.slot(), nowMs);
      }
      boolean expired =
          table.closed()
              || (full
                  ? nowMs > entry.sinceMs() + Timeouts.OVERDUE_MS
                  : nowMs > dueMs(gathered) && withdraw(gathered.slot()));
      if ((isValid(gathered) && !expired) || !entries.remove(gathered.slot(), entry)) {
        continue;
      }
      forget(entry);
      if (isValid(gathered)) {
        settled(gathered);
        answer(gathered, incomplete(gathered.share()));
      } else {
        giveBack(gathered);
      }
      changed.accept(table);
    }
    table.account().setStalled(stalledBytes(nowMs));
  }

  /**
   * Whether the sequencer has forgotten a share, which the next report makes it do. Until then it
   * may ask for the share, and a round fails as a whole for want of one.
   */
  private boolean withdraw(Gathered.Slot slot) {
    if (reporting.contains(slot)) {
      changed.accept(table);
      return false;
    }
    return !reported.contains(slot);
  }

  /** Those of the shares that stay only because they are large, and of all that follow them. */
  private long stalledBytes(long nowMs) {
    Set<Long> stalled = new HashSet<>();
    long bytes = 0;
    for (Entry entry : entries.values()) {
      Share share = entry.gathered().share();
      if (nowMs > waitsSinceMs(entry.gathered()) + PATIENCE_MS
          || (entry.gathered().follows() && stalled.contains(share.place().afterTicket()))) {
        stalled.add(share.place().ticket());
        bytes += share.rows().remaining();
      }
    }
    return bytes;
  }

  /**
   * A share cannot know its write's size, and takes its siblings to be as large as itself. So the
   * largest waits long enough, and those that are turned back too soon cost less to send again.
   */
  private long dueMs(Gathered gathered) {
    Share share = gathered.share();
    long otherBytes = (long) share.rows().remaining() * (share.siblings().count() - 1);
    long uploadMs = Math.min(LONGEST_UPLOAD_MS, otherBytes / SLOW_BYTES_PER_SECOND * 1000);
    return waitsSinceMs(gathered) + PATIENCE_MS + uploadMs + slowRoundMs;
  }

  /**
   * A share's time begins when it is first in its stream. Until then it is only waiting its turn,
   * and it goes back with the share that it follows.
   */
  private long waitsSinceMs(Gathered gathered) {
    long sinceMs = grownMs.getOrDefault(Gathered.keyOf(gathered.share()), context.loop().nowMs());
    return Math.max(sinceMs, followedMs.getOrDefault(gathered.slot(), sinceMs));
  }

  private boolean isValid(Gathered gathered) {
    return gathered.callback() == null
        || gathered.bucket().stillHolds(gathered.share(), gathered.fresh() != null);
  }

  private void reviewLater() {
    if (!reviewIsDue) {
      reviewIsDue = true;
      context
          .loop()
          .schedule(
              REVIEW_MS,
              () -> {
                reviewIsDue = false;
                settleHere();
                if (!entries.isEmpty()) {
                  reviewLater();
                }
              });
    }
  }

  private List<Settling> remove(Verdict verdict) {
    List<Settling> all = new ArrayList<>();
    for (Candidate said : verdict.shares()) {
      Entry entry = requireNonNull(entries.remove(slotOf(said)));
      forget(entry);
      all.add(new Settling(entry.gathered(), verdict.refusal()));
    }
    return all;
  }

  private void forget(Entry entry) {
    entry.forgetId().run();
    if (!entries.containsKey(entry.gathered().slot())) {
      followedMs.remove(entry.gathered().slot());
    }
    Candidates.Key write = entry.gathered().slot().write();
    if (writes.computeIfPresent(write, (_, n) -> n == 1 ? null : n - 1) == null) {
      grownMs.remove(write);
    }
  }

  private void count(Gathered gathered, int sign) {
    long ticket = gathered.share().place().ticket();
    table.account().gather((long) sign * gathered.share().rows().remaining());
    if (gathered.callback() != null && ticket != Place.NO_TICKET) {
      tickets.merge(ticket, sign, (n, more) -> n + more == 0 ? null : n + more);
    }
  }

  private static Gathered.Slot slotOf(Candidate said) {
    return new Gathered.Slot(said.write(), said.bucket());
  }

  private static void answer(Gathered gathered, Answer answer) {
    if (gathered.callback() instanceof Consumer<Answer> callback) {
      callback.accept(answer);
    }
  }

  private static Answer incomplete(Share share) {
    return new Answer.Refusal(
        ErrorCode.OVERLOADED,
        "Not all buckets were ready for '%s' in time. Send the write again".formatted(share.id()));
  }
}
