package dev.firth.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Frames;
import java.net.URLDecoder;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A client's latest acknowledged writes to one table. If a restore has lost any of its writes, it
 * has lost one of these. A restore also begins a new {@linkplain Frames#RUN_HEADER run}, so they
 * are asked for once in each. Safe for any thread.
 */
final class LatestWrites {
  /** A duplicate may be older than the bucket's last new write, and so cannot stand for it. */
  private record Slot(int bucket, boolean duplicate) {}

  private record Acknowledged(Slot slot, String id, long atNanos) {}

  private final Map<Slot, Acknowledged> latest = new HashMap<>(2);
  private final Set<String> checkedRuns = new HashSet<>(2);

  /** A write that was acknowledged before this was durable before a later one was made. */
  private long supersededNanos = System.nanoTime();

  /**
   * The same for the name's other tables that were written before this one, until they are known to
   * be dropped or their loss has been reported.
   */
  private Map<UUID, LatestWrites> earlier;

  /** Whether no other table of the name has acknowledged a write since this one did. */
  private boolean wroteLast;

  private boolean isAsking;
  private @Nullable String lost;

  LatestWrites(Map<UUID, LatestWrites> earlier) {
    this.earlier = earlier;
  }

  synchronized void add(String id, Answer.Ack ack, long madeAtNanos) {
    put(new Slot(ack.bucket(), ack.duplicate()), id);
    if (!ack.duplicate() && madeAtNanos - supersededNanos > 0) {
      supersededNanos = madeAtNanos;
    }
  }

  private void put(Slot slot, String id) {
    wroteLast = true;
    latest.put(slot, new Acknowledged(slot, id, System.nanoTime()));
  }

  private synchronized List<Acknowledged> writes() {
    latest.values().removeIf(write -> write.atNanos() - supersededNanos < 0);
    return List.copyOf(latest.values());
  }

  /** Notes that this is the name's table now. The others have been asked about before its write. */
  synchronized void tookOver() {
    earlier = Map.of();
  }

  /** Notes that another table of the name has been written since. */
  synchronized void gaveWayTo(UUID table, LatestWrites its) {
    Map<UUID, LatestWrites> all = new HashMap<>(earlier);
    all.put(table, its);
    earlier = all;
    wroteLast = false;
  }

  /** The ID of a write that the table was found to lack. */
  synchronized @Nullable String lost() {
    return lost;
  }

  /** Starts afresh, once a loss has been reported. */
  synchronized void clear() {
    latest.clear();
    earlier.values().forEach(LatestWrites::clear);
    earlier = Map.of();
    lost = null;
  }

  /** Whether the table has been asked in this run. If not, that begins in the background. */
  synchronized boolean isCheckedIn(String run, KnownTable table, Api api, Outbox outbox) {
    if (latest.isEmpty() && earlier.isEmpty()) {
      checkedRuns.add(run);
    } else if (!isAsking && !checkedRuns.contains(run)) {
      isAsking = true;
      CompletableFuture<?> unused =
          findLost(table, api, outbox)
              .whenComplete((found, failure) -> answered(run, found, failure));
    }
    return checkedRuns.contains(run);
  }

  private synchronized void answered(
      String run, Optional<String> found, @Nullable Throwable failure) {
    isAsking = false;
    if (failure == null) {
      if (found.isPresent()) {
        lost = found.get();
      } else {
        earlier = Map.of();
      }
      checkedRuns.add(run);
    } else if (failure.getCause() instanceof FirthException refusal && isFinal(refusal.code())) {
      checkedRuns.add(run);
    }
  }

  /** The table is gone, or the token may not ask. The write is then refused for the same reason. */
  private static boolean isFinal(ErrorCode code) {
    return code == ErrorCode.STALE_TABLE || !(code.retry() || code == ErrorCode.UNAUTHENTICATED);
  }

  /** An earlier table's writes are lost unless it was dropped, and the cluster then knows of it. */
  private CompletableFuture<Optional<String>> findLost(KnownTable table, Api api, Outbox outbox) {
    CompletableFuture<Optional<String>> any = CompletableFuture.completedFuture(Optional.empty());
    for (Acknowledged write : writes()) {
      any = orLost(any, write, outbox.ask(new IdQuestion(table, api, write.id())));
    }
    for (var one : earlier.entrySet()) {
      for (Acknowledged write : one.getValue().writes()) {
        any = orLost(any, write, table.clusterKnows(one.getKey(), api));
      }
    }
    return any;
  }

  private static CompletableFuture<Optional<String>> orLost(
      CompletableFuture<Optional<String>> any,
      Acknowledged write,
      CompletableFuture<Boolean> kept) {
    return any.thenCombine(kept, (found, isKept) -> isKept ? found : Optional.of(write.id()));
  }

  /** An earlier table whose loss may be yet to report, until this one has acknowledged a write. */
  synchronized Optional<UUID> unreported() {
    return earlier.entrySet().stream()
        .filter(one -> !wroteLast && !one.getValue().writes().isEmpty())
        .map(Map.Entry::getKey)
        .findFirst();
  }

  /** A line for each write. */
  List<String> save() {
    return writes().stream()
        .map(
            one -> one.slot().bucket() + " " + one.slot().duplicate() + " " + Api.segment(one.id()))
        .toList();
  }

  synchronized void load(List<String> lines) {
    for (String line : lines) {
      String[] words = line.split(" ", 3);
      Slot slot = new Slot(Integer.parseInt(words[0]), Boolean.parseBoolean(words[1]));
      put(slot, URLDecoder.decode(words[2], UTF_8));
    }
  }
}
