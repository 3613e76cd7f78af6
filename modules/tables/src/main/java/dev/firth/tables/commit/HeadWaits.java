package dev.firth.tables.commit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Loop;
import dev.firth.runtime.Peers;
import dev.firth.runtime.Timing;
import dev.firth.store.Blob;
import dev.firth.tables.Head;
import dev.firth.tables.Membership;
import dev.firth.tables.Peer;
import dev.firth.tables.head.Heads;
import dev.firth.tables.head.StoredHead;
import dev.firth.wire.TableName;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Waits for a table's head to change without polling the store. The waiting node asks the table's
 * committer, which holds the call until it has made and marked another head, and answers with that.
 *
 * <p>A wait begins with a read of the store, so any later head was there after the wait began. It
 * polls the store while the committer cannot be asked.
 */
public final class HeadWaits {
  public static final long LONGEST_MS = 30_000;

  private static final String ASK = "tables.next-head";
  private static final String REPLACED = "tables.committer-replaced";

  /** A committer that stops is missed before its takeover can have made a version. */
  private static final long HOLD_MS = Timing.SILENT_MS;

  private static final long POLL_MS = 2 * Timing.TRIP_MS;

  /** A wait reads the store at least this often, in case the committer was replaced unawares. */
  private static final long READ_EVERY_MS = Timing.VISIBLE_MS / 2;

  /** What to wait for, and whether the committer should write that head's metadata file with it. */
  public record Goal(Predicate<Head> condition, boolean withFile) {}

  private record Question(TableName table, long counter, boolean withFile) {}

  /** A head as it is stored, which its mark has reached. */
  private record Reply(@Nullable Blob head) {}

  private final Loop loop;
  private final Heads heads;
  private final Membership owners;
  private final Peers peers;
  private final Consumer<TableName> watch;

  /** This node's calls under way, which all its waits for the same head share. */
  private final Map<Question, CompletableFuture<Optional<StoredHead>>> asked = new HashMap<>();

  /** Completes when this node next sees the table's head change. */
  private final Map<TableName, CompletableFuture<Void>> changes = new HashMap<>();

  /** The nodes that lately failed a call. */
  private final Map<Peer, Long> failedMs = new HashMap<>();

  HeadWaits(Context context, Peers peers, Consumer<TableName> watch) {
    this.watch = watch;
    this.loop = context.loop();
    this.heads = context.heads();
    this.owners = context.owners();
    this.peers = peers;
    heads.observe(this::changed);
    peers.serveJson(ASK, Question.class, this::answer);
    peers.listen(REPLACED, TableName.class, this::refresh);
  }

  /**
   * A head that was on the store after this call. It meets the goal, unless the time is up or the
   * caller is in a hurry.
   */
  public CompletableFuture<StoredHead> await(
      TableName name, Goal goal, long waitMs, BooleanSupplier hurry) {
    return new Wait(name, goal, loop.nowMs() + Math.min(waitMs, LONGEST_MS), hurry).read();
  }

  private final class Wait {
    private final TableName name;
    private final Goal goal;
    private final long endMs;
    private final BooleanSupplier hurry;
    private long nextReadMs;

    Wait(TableName name, Goal goal, long endMs, BooleanSupplier hurry) {
      this.name = name;
      this.goal = goal;
      this.endMs = endMs;
      this.hurry = hurry;
    }

    CompletableFuture<StoredHead> read() {
      nextReadMs = loop.nowMs() + READ_EVERY_MS;
      return heads.read(name).thenCompose(this::after);
    }

    private CompletableFuture<StoredHead> after(StoredHead known) {
      Head head = known.head();
      long leftMs = Math.min(endMs, nextReadMs) - loop.nowMs();
      if (goal.condition().test(head) || loop.nowMs() >= endMs || hurry.getAsBoolean()) {
        return completedFuture(known);
      }
      if (leftMs <= 0 || !(head.committer() instanceof Peer committer) || !canAsk(committer)) {
        return loop.sleep(Math.clamp(leftMs, 0, POLL_MS)).thenCompose(_ -> read());
      }
      Question question = new Question(name, head.counter(), goal.withFile());
      return Futures.within(loop, leftMs, "A wait", ask(committer, question))
          .thenApply(next -> next.or(() -> Optional.of(known)))
          .exceptionally(_ -> Optional.empty())
          .thenCompose(
              // Only a read ends a rename that has begun.
              next ->
                  next.filter(it -> it.head().departure() == null)
                      .map(this::after)
                      .orElseGet(this::read));
    }
  }

  private boolean canAsk(Peer node) {
    failedMs.values().removeIf(ms -> loop.nowMs() - ms > Timing.VISIBLE_MS);
    return !failedMs.containsKey(node)
        && owners.condition(node.id()) != Membership.Condition.UNWELL;
  }

  private CompletableFuture<Optional<StoredHead>> ask(Peer committer, Question question) {
    if (asked.get(question) instanceof CompletableFuture<Optional<StoredHead>> shared) {
      return shared;
    }
    CompletableFuture<Optional<StoredHead>> next = new CompletableFuture<>();
    asked.put(question, next);
    CompletableFuture<Reply> call =
        committer.equals(owners.self())
            ? answer(question)
            : peers
                .call(committer.url(), ASK, Json.write(question), HOLD_MS + Timing.CALL_MS)
                .thenApply(bytes -> Json.read(bytes, Reply.class));
    Futures.pipe(
        call.whenComplete(
                (_, error) -> {
                  asked.remove(question);
                  if (error != null) {
                    failedMs.put(committer, loop.nowMs());
                  }
                })
            .thenApply(
                reply ->
                    Optional.ofNullable(reply.head())
                        .map(head -> heads.seenMarked(question.table(), head))),
        next);
    return next;
  }

  /** Answers with a later head than the one asked about, or after a while that there is none. */
  private CompletableFuture<Reply> answer(Question question) {
    TableName name = question.table();
    Head known = heads.cached(name).head();
    if (!owners.reachesStore()
        || (known.counter() == question.counter() && !owners.self().equals(known.committer()))) {
      return CompletableFuture.failedFuture(Refusals.outOfTouch());
    }
    if (question.withFile()) {
      watch.accept(name);
    }
    if (known.counter() < question.counter()) {
      // It may be a new committer that has yet to commit, or have forgotten an idle table.
      refresh(name);
    }
    CompletableFuture<Void> news =
        known.counter() > question.counter()
            ? Futures.done()
            : changes.computeIfAbsent(name, _ -> heldFor(name));
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    Loop.Timer timer = loop.schedule(HOLD_MS, () -> reply.complete(new Reply(null)));
    Futures.pipe(news.thenCompose(_ -> onceMarked(question)), reply);
    return reply.whenComplete((_, _) -> timer.cancel());
  }

  /** The reader gets no version whose loss could go unnoticed, and need not race to mark it. */
  private CompletableFuture<Reply> onceMarked(Question question) {
    StoredHead latest = heads.cached(question.table());
    return latest.head().counter() > question.counter()
        ? heads.markSeen(question.table()).thenApply(_ -> new Reply(latest.blob()))
        : completedFuture(new Reply(null));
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

  /** If the read fails, so will that of the node which waits. */
  private void refresh(TableName name) {
    Futures.on(Futures.done().thenCompose(_ -> heads.read(name)), _ -> {}, _ -> {});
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
