package dev.firth.tables.commit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Loop;
import dev.firth.runtime.Peers;
import dev.firth.runtime.Timing;
import dev.firth.tables.Head;
import dev.firth.tables.Membership;
import dev.firth.tables.Peer;
import dev.firth.tables.head.Heads;
import dev.firth.tables.head.StoredHead;
import dev.firth.wire.TableName;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * Waits for a table's head to change without polling the store. The waiting node asks the table's
 * committer, which holds the call until it has made and marked another head.
 *
 * <p>That answer is only a hint. A wait always ends with a read of the store, and polls it while
 * the committer cannot be asked.
 */
public final class HeadWaits {
  public static final long LONGEST_MS = 30_000;

  private static final String ASK = "tables.next-head";
  private static final String REPLACED = "tables.committer-replaced";
  private static final byte[] NO_NEWS = {};

  /** A committer that stops is missed before its takeover can have made a version. */
  private static final long HOLD_MS = Timing.SILENT_MS;

  private static final long POLL_MS = 2 * Timing.TRIP_MS;

  /** A wait reads the store at least this often, in case the committer was replaced unawares. */
  private static final long READ_EVERY_MS = Timing.VISIBLE_MS / 2;

  private record Question(TableName table, long counter) {}

  private final Loop loop;
  private final Heads heads;
  private final Membership owners;
  private final Peers peers;

  /** This node's calls under way, which all its waits for the same head share. */
  private final Map<Question, CompletableFuture<byte[]>> asked = new HashMap<>();

  /** Completes when this node next sees the table's head change. */
  private final Map<TableName, CompletableFuture<Void>> changes = new HashMap<>();

  /** The nodes that lately failed a call. */
  private final Map<Peer, Long> failedMs = new HashMap<>();

  HeadWaits(Context context, Peers peers) {
    this.loop = context.loop();
    this.heads = context.heads();
    this.owners = context.owners();
    this.peers = peers;
    heads.observe(this::changed);
    peers.serve(ASK, request -> answer(Json.read(request, Question.class)));
    peers.serve(
        REPLACED,
        request -> heads.read(Json.read(request, TableName.class)).thenApply(_ -> NO_NEWS));
  }

  /**
   * A head that was on the store after this call. It meets the condition, unless the time is up or
   * the caller is in a hurry.
   *
   * @param condition may be shown heads without their snapshots
   */
  public CompletableFuture<StoredHead> await(
      TableName name, Predicate<Head> condition, long waitMs, BooleanSupplier hurry) {
    Wait wait = new Wait(name, condition, loop.nowMs() + Math.min(waitMs, LONGEST_MS), hurry);
    Head cached = heads.cached(name).head();
    return cached.committer() == null ? wait.read() : wait.after(cached);
  }

  private final class Wait {
    private final TableName name;
    private final Predicate<Head> condition;
    private final long endMs;
    private final BooleanSupplier hurry;
    private long nextReadMs = loop.nowMs() + READ_EVERY_MS;

    Wait(TableName name, Predicate<Head> condition, long endMs, BooleanSupplier hurry) {
      this.name = name;
      this.condition = condition;
      this.endMs = endMs;
      this.hurry = hurry;
    }

    CompletableFuture<StoredHead> read() {
      nextReadMs = loop.nowMs() + READ_EVERY_MS;
      return heads
          .read(name)
          .thenCompose(
              stored -> isOver(stored.head()) ? completedFuture(stored) : after(stored.head()));
    }

    CompletableFuture<StoredHead> after(Head known) {
      long leftMs = Math.min(endMs, nextReadMs) - loop.nowMs();
      if (leftMs <= 0 || isOver(known)) {
        return read();
      }
      if (!(known.committer() instanceof Peer committer) || !canAsk(committer)) {
        return loop.sleep(Math.min(leftMs, POLL_MS)).thenCompose(_ -> read());
      }
      CompletableFuture<byte[]> news = ask(committer, new Question(name, known.counter()));
      return Futures.within(loop, leftMs, "A wait", news)
          .handle(
              (head, error) ->
                  error != null
                      ? read()
                      : after(head.length == 0 ? known : Json.read(head, Head.class)))
          .thenCompose(next -> next);
    }

    private boolean isOver(Head head) {
      return condition.test(head) || loop.nowMs() >= endMs || hurry.getAsBoolean();
    }
  }

  private boolean canAsk(Peer node) {
    failedMs.values().removeIf(ms -> loop.nowMs() - ms > Timing.VISIBLE_MS);
    return !failedMs.containsKey(node)
        && owners.condition(node.id()) != Membership.Condition.UNWELL;
  }

  private CompletableFuture<byte[]> ask(Peer committer, Question question) {
    if (asked.get(question) instanceof CompletableFuture<byte[]> shared) {
      return shared;
    }
    CompletableFuture<byte[]> answer = new CompletableFuture<>();
    asked.put(question, answer);
    CompletableFuture<byte[]> call =
        committer.equals(owners.self())
            ? answer(question)
            : peers.call(committer.url(), ASK, Json.write(question), HOLD_MS + Timing.CALL_MS);
    Futures.pipe(
        call.whenComplete(
            (_, error) -> {
              asked.remove(question);
              if (error != null) {
                failedMs.put(committer, loop.nowMs());
              }
            }),
        answer);
    return answer;
  }

  /** Answers with a later head than the one asked about, or after a while that there is none. */
  private CompletableFuture<byte[]> answer(Question question) {
    TableName name = question.table();
    Head known = heads.cached(name).head();
    CompletableFuture<?> news;
    if (known.counter() > question.counter()) {
      news = Futures.done();
    } else if (!owners.reachesStore()
        || (known.counter() == question.counter() && !owners.self().equals(known.committer()))) {
      return CompletableFuture.failedFuture(Refusals.outOfTouch());
    } else {
      if (known.counter() < question.counter()) {
        // It may be a new committer that has yet to commit, or have forgotten an idle table.
        Futures.on(heads.read(name), _ -> {}, _ -> {});
      }
      news = changes.computeIfAbsent(name, _ -> heldFor(name));
    }
    // Once the mark is raised, the reader's load need neither wait for it nor race to raise it.
    return news.thenApply(_ -> heads.cached(name).head())
        .thenCompose(
            head ->
                head.counter() > question.counter()
                    ? Futures.within(loop, Timing.CALL_MS, "The mark", heads.markSeen(name))
                        .handle((_, _) -> Json.write(head.withoutSnapshots()))
                    : completedFuture(NO_NEWS));
  }

  private CompletableFuture<Void> heldFor(TableName name) {
    CompletableFuture<Void> change = new CompletableFuture<>();
    loop.schedule(
        HOLD_MS,
        () -> {
          changes.remove(name, change);
          change.complete(null);
        });
    return change;
  }

  private void changed(TableName name, Head before, Head after) {
    if (changes.remove(name) instanceof CompletableFuture<Void> change) {
      // The committer starts to raise the mark first.
      loop.schedule(0, () -> change.complete(null));
    }
    // A node that has handed its buckets over would otherwise go on saying that there is no news.
    if (before.committer() instanceof Peer last
        && !last.equals(after.committer())
        && owners.self().equals(after.committer())
        && canAsk(last)) {
      var _ = peers.call(last.url(), REPLACED, Json.write(name), Timing.CALL_MS);
    }
  }
}
