package dev.firth.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.supplyAsync;

import dev.firth.client.net.Network;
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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * A client's latest acknowledged writes to one table. If a restore has lost any of its writes, it
 * has lost one of these. A restore also begins a new {@linkplain Frames#RUN_HEADER run}, so they
 * are asked for once in each. Safe for any thread.
 */
final class LatestWrites {
  /** After a restart, all the clients of a group ask at once, and their writes wait meanwhile. */
  private static final Executor ASKERS = Network.helpers("firth-written", 128);

  /** A duplicate may be older than the bucket's last new write, and so cannot stand for it. */
  private record Slot(int bucket, boolean duplicate) {}

  private record Acknowledged(Slot slot, String id, long atNanos) {}

  private final Map<Slot, Acknowledged> latest = new HashMap<>(2);
  private final Set<String> checkedRuns = new HashSet<>(2);

  /** A write that was acknowledged before this was durable before a later one was made. */
  private long supersededNanos = System.nanoTime();

  private boolean isAsking;
  private @Nullable String lost;

  synchronized void add(String id, Answer.Ack ack, long madeAtNanos) {
    put(new Slot(ack.bucket(), ack.duplicate()), id);
    if (!ack.duplicate() && madeAtNanos - supersededNanos > 0) {
      supersededNanos = madeAtNanos;
    }
  }

  private void put(Slot slot, String id) {
    latest.put(slot, new Acknowledged(slot, id, System.nanoTime()));
  }

  private synchronized List<Acknowledged> writes() {
    latest.values().removeIf(write -> write.atNanos() - supersededNanos < 0);
    return List.copyOf(latest.values());
  }

  /** The ID of a write that the table was found to lack. */
  synchronized @Nullable String lost() {
    return lost;
  }

  /** Starts afresh, once a loss has been reported. */
  synchronized void clear() {
    latest.clear();
    lost = null;
  }

  /** Whether the table has been asked in this run. If not, that begins in the background. */
  synchronized boolean isCheckedIn(String run, KnownTable table, Api api) {
    if (latest.isEmpty()) {
      checkedRuns.add(run);
    } else if (!isAsking && !checkedRuns.contains(run)) {
      isAsking = true;
      CompletableFuture<?> unused =
          findLost(writes(), table, api)
              .whenComplete((found, failure) -> answered(run, found, failure));
    }
    return checkedRuns.contains(run);
  }

  private synchronized void answered(
      String run, Optional<String> found, @Nullable Throwable failure) {
    isAsking = false;
    if (failure == null) {
      found.ifPresent(id -> lost = id);
      checkedRuns.add(run);
    } else if (failure.getCause() instanceof FirthException refusal && isFinal(refusal.code())) {
      checkedRuns.add(run);
    }
  }

  /** The table is gone, or the token may not ask. A conflict is a doubling amid the question. */
  private static boolean isFinal(ErrorCode code) {
    return code == ErrorCode.STALE_TABLE || !(code.retry() || code == ErrorCode.CONFLICT);
  }

  private static CompletableFuture<Optional<String>> findLost(
      List<Acknowledged> writes, KnownTable table, Api api) {
    CompletableFuture<Integer> buckets = supplyAsync(() -> table.reload(api).buckets(), ASKERS);
    CompletableFuture<Optional<String>> any = CompletableFuture.completedFuture(Optional.empty());
    for (Acknowledged write : writes) {
      any =
          any.thenCombine(
              buckets.thenApplyAsync(count -> ifLost(write, count, table, api), ASKERS),
              (one, other) -> one.or(() -> other));
    }
    return any;
  }

  private static Optional<String> ifLost(
      Acknowledged write, int buckets, KnownTable table, Api api) {
    // A restore may have undone the doubling that made its bucket.
    if (table.used(api, write.slot().bucket() % buckets, buckets, List.of(write.id())).get(0)) {
      return Optional.empty();
    }
    // The answer is that of whichever table had the name, and this throws if that is another.
    table.reload(api);
    return Optional.of(write.id());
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
