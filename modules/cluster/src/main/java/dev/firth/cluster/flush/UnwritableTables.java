package dev.firth.cluster.flush;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.cluster.Context;
import dev.firth.cluster.Member;
import dev.firth.cluster.membership.Health;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Timing;
import dev.firth.store.StuckPuts;
import dev.firth.tables.iceberg.DataKey;
import dev.firth.tables.iceberg.Keys;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableRef;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The tables of which the store takes no files from any node, as under a wrong policy or a
 * throttled prefix. Such a table takes no writes, nothing waits for it, and its puts say nothing
 * about this node's health.
 *
 * <p>When a table's put is overdue or has failed, this node puts a small file beside it. If that
 * fails too, it asks a witness to do the same.
 */
public final class UnwritableTables {
  private static final Logger LOG = LoggerFactory.getLogger(UnwritableTables.class);
  private static final String TRIAL = "trial-put";

  /** A table has a prefix in this, which is named by its UUID. */
  private static final String AREA = "tables/";

  /** A put that is merely unlucky has been repeated or hedged by then. */
  private static final long OVERDUE_MS = 2 * Timing.TRIP_MS;

  /** Both trials end before the node would give way, or other tables would wait for room. */
  private static final long TRIAL_MS = 3 * Timing.TRIP_MS;

  /** A store that fails many requests of all kinds lets one of these through. */
  private static final int TRIES = 4;

  private static final long RETRY_MS = 1_000;

  /** A table about which nobody has asked for so long is no longer this node's concern. */
  private static final long FORGET_MS = 30_000;

  /** For so long after a trial has landed late, the next is expected to land too. */
  private static final long SLOW_FOR_MS = Timing.MEMORY_MS;

  /** When the whole store is slow, every table has an overdue put. */
  private static final int MOST_INQUIRIES = 8;

  private static final class Unwritable {
    final String folder;
    long askedMs;

    Unwritable(String folder, long askedMs) {
      this.folder = folder;
      this.askedMs = askedMs;
    }
  }

  private final Context context;
  private final StuckPuts puts;

  /** Both are by the table's prefix. */
  private final Map<String, Unwritable> unwritable = new LinkedHashMap<>();

  private final Map<String, CompletableFuture<Boolean>> inquiries = new HashMap<>();

  /** By prefix, when a trial last landed late. The store is slow there, but does take files. */
  private final Map<String, Long> landedLateMs = new HashMap<>();

  private @Nullable Health health;

  UnwritableTables(Context context) {
    this.context = context;
    this.puts = context.storage().stuckPuts();
    context.life().onEnd(_ -> unwritable.keySet().forEach(puts::stopExcusing));
  }

  /** Starts to ask witnesses, and to stand as one. */
  public void start(Health judge) {
    health = judge;
    context.peers().serve(TRIAL, body -> tryPut(new String(body, UTF_8)).thenApply(Json::write));
  }

  public boolean contains(TableRef table) {
    return !unwritable.isEmpty() && refused(table).isPresent();
  }

  /** Fails if no node can write the table's files. */
  public void requireWritable(TableRef table) {
    if (contains(table)) {
      throw refusal(table);
    }
  }

  /** What to tell whoever wants a file of such a table written. */
  public FirthException refusal(TableRef table) {
    return new FirthException(
        ErrorCode.UNAVAILABLE,
        "The store takes no files of %s, under %s"
            .formatted(table, refused(table).orElse(Keys.table(table.uuid()))));
  }

  /** The table's prefix, if the store takes nothing under it. */
  private Optional<String> refused(TableRef table) {
    String prefix = AREA + table.uuid() + "/";
    if (unwritable.get(prefix) instanceof Unwritable it) {
      it.askedMs = context.loop().nowMs();
      return Optional.of(prefix);
    }
    return Optional.empty();
  }

  /** Looks into a table's folder. Answers whether another node can write there and this cannot. */
  CompletableFuture<Boolean> othersDoBetter(String folder) {
    String prefix = prefixOf(folder);
    if (unwritable.containsKey(prefix)) {
      return completedFuture(false);
    }
    CompletableFuture<Boolean> answer = inquiries.get(prefix);
    if (answer == null) {
      answer = inquire(folder);
      inquiries.put(prefix, answer);
      var _ = answer.thenRun(() -> context.life().after(RETRY_MS, () -> inquiries.remove(prefix)));
    }
    return answer;
  }

  /** Looks into the puts that are overdue. */
  void review() {
    landedLateMs.values().removeIf(ms -> context.loop().nowMs() - ms > SLOW_FOR_MS);
    for (String key : puts.overdueFor(OVERDUE_MS, AREA)) {
      if (inquiries.size() < MOST_INQUIRIES) {
        var _ = othersDoBetter(key.substring(0, key.lastIndexOf('/') + 1));
      }
    }
  }

  /**
   * A witness that does not answer proves nothing, and nor does a store that takes no heartbeat or
   * loses requests of all kinds.
   */
  private CompletableFuture<Boolean> inquire(String folder) {
    return tryPut(folder)
        .thenCompose(
            here -> {
              if (here
                  || landedLateMs.containsKey(prefixOf(folder))
                  || context.storage().lossy()
                  || context.storage().isSlow(folder)
                  || !(health instanceof Health judge)
                  || !judge.inTouch()) {
                return completedFuture(false);
              }
              return askWitness(judge, folder)
                  .thenApply(
                      there -> {
                        if (!there && judge.inTouch()) {
                          add(folder);
                        }
                        return there;
                      });
            })
        .exceptionally(_ -> false);
  }

  private CompletableFuture<Boolean> askWitness(Health judge, String folder) {
    List<Member> witnesses = judge.witnesses(context.self(), 1);
    return witnesses.isEmpty()
        ? completedFuture(false)
        : context
            .peers()
            .call(witnesses.getFirst().url(), TRIAL, folder.getBytes(UTF_8), 2 * TRIAL_MS)
            .thenApply(answer -> Json.read(answer, Boolean.class));
  }

  private void add(String folder) {
    String prefix = prefixOf(folder);
    Unwritable table = new Unwritable(folder, context.loop().nowMs());
    LOG.error("The store takes no files under {}, so that table takes no writes", folder);
    unwritable.put(prefix, table);
    puts.excuse(prefix);
    recheck(prefix, table);
  }

  /** A trial that hangs holds up neither the next nor the witness, and counts whenever it lands. */
  private void recheck(String prefix, Unwritable table) {
    if (context.loop().nowMs() - table.askedMs > FORGET_MS) {
      remove(prefix, table);
    } else if (unwritable.get(prefix) == table) {
      var _ =
          put(table.folder, 1)
              .thenAccept(
                  landed -> {
                    if (landed && remove(prefix, table)) {
                      LOG.warn("The store takes files under {} again", table.folder);
                    }
                  });
      askAgain(prefix, table);
      context.life().after(RETRY_MS, () -> recheck(prefix, table));
    }
  }

  /** The witness may only have been slow, and then this node's own puts are at fault after all. */
  private void askAgain(String prefix, Unwritable table) {
    if (health instanceof Health judge) {
      var _ =
          askWitness(judge, table.folder)
              .thenCompose(there -> there ? tryPut(table.folder) : completedFuture(true))
              .thenAccept(
                  here -> {
                    if (!here && unwritable.remove(prefix, table)) {
                      puts.withdrawExcuse(prefix);
                    }
                  });
    }
  }

  private boolean remove(String prefix, Unwritable table) {
    boolean removed = unwritable.remove(prefix, table);
    if (removed) {
      puts.stopExcusing(prefix);
    }
    return removed;
  }

  private CompletableFuture<Boolean> tryPut(String folder) {
    return Futures.within(context.loop(), TRIAL_MS, "A trial put", put(folder, TRIES))
        .exceptionally(_ -> false);
  }

  /**
   * The file is named as a flush's is, so one that is left among those is collected as an orphan.
   */
  private CompletableFuture<Boolean> put(String folder, int tries) {
    String key =
        context
            .storage()
            .quickName(() -> DataKey.fresh(folder, context.loop(), context.self().id(), false));
    long sentMs = context.loop().nowMs();
    return context
        .storage()
        .takes(key)
        .thenCompose(
            landed -> {
              long tookMs = context.loop().nowMs() - sentMs;
              if (landed && tookMs > TRIAL_MS && tookMs < 5 * TRIAL_MS) {
                landedLateMs.put(prefixOf(folder), context.loop().nowMs());
              }
              return landed || tries == 1 ? completedFuture(landed) : put(folder, tries - 1);
            });
  }

  private static String prefixOf(String folder) {

    return folder.substring(0, folder.indexOf('/', AREA.length()) + 1);
  }
}
