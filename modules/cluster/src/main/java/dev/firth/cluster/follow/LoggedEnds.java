package dev.firth.cluster.follow;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.groupingBy;

import dev.firth.cluster.bundle.StoredOutcomes;
import dev.firth.cluster.checkpoint.Holdings;
import dev.firth.cluster.log.DeadLog;
import dev.firth.cluster.log.Note;
import dev.firth.cluster.log.Part;
import dev.firth.cluster.log.ReplayMemory;
import dev.firth.cluster.log.TableParts;
import dev.firth.cluster.membership.NodeRecord;
import dev.firth.cluster.membership.Progress;
import dev.firth.cluster.membership.StoredRoster;
import dev.firth.runtime.Batched;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.store.DamagedException;
import dev.firth.store.Storage;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds how far the logs in a backup take each bucket. It only reads.
 *
 * <p>A row counts only if it has the same offset in the cluster that ran on after the backup and in
 * the restored one. So a table's rows in a log end at the first bundle that the backup leaves
 * undecided: the two clusters may decide it differently, which moves all later rows. That is also
 * why the ends that a takeover finds afterwards would not do.
 */
final class LoggedEnds {
  /** A bucket of a table. */
  record Bucket(UUID table, int number) {}

  private record End(Bucket bucket, long offset) {}

  /** Only indexes are read, and none is read twice. */
  private final ReplayMemory memory = new ReplayMemory(64 << 20);

  private final Loop loop;
  private final Storage storage;

  /** By coordinator. */
  private final Map<String, CompletableFuture<StoredOutcomes>> outcomes = new HashMap<>();

  private LoggedEnds(Loop loop, Storage storage) {
    this.loop = loop;
    this.storage = storage;
  }

  /** The offset after each bucket's last such row. Damage leaves ends out, and never raises one. */
  static CompletableFuture<Map<Bucket, Long>> read(Loop loop, Storage storage) {
    LoggedEnds logs = new LoggedEnds(loop, storage);
    return orNone(StoredRoster.members(storage))
        .thenCompose(
            all -> Batched.flatMap(all, Batched.FILES, one -> orNone(logs.ofLog(one.id()))))
        .thenApply(
            ends -> ends.stream().collect(Collectors.toMap(End::bucket, End::offset, Math::max)));
  }

  private CompletableFuture<List<End>> ofLog(String writer) {
    return NodeRecord.read(storage, writer)
        .thenCompose(
            record ->
                record.value().state() == NodeRecord.State.RETIRED
                    ? completedFuture(List.<Part>of())
                    : parts(writer, record.value().progress()))
        .thenCompose(
            parts ->
                Batched.flatMap(
                    parts.stream().collect(groupingBy(Part::table)).values(),
                    Batched.RECORDS,
                    ofOne -> orNone(ofTable(ofOne))));
  }

  /** In the order in which they were logged. */
  private CompletableFuture<List<Part>> parts(String writer, Progress progress) {
    DeadLog log = new DeadLog(loop, storage, writer, memory, _ -> completedFuture(_ -> false));
    return Futures.both(
        Holdings.read(storage, progress.holdings())
            .thenCompose(
                holdings ->
                    Batched.flatMap(
                        holdings.keptBelow(progress.replayStart()).entrySet(),
                        Batched.RECORDS,
                        slot -> log.kept(slot.getKey(), slot.getValue()))),
        toTheEnd(log, progress),
        (kept, rest) ->
            completedFuture(
                // A lost segment may have held an abort, which changes the offsets before it.
                log.peekedEnd(progress.replayStart()).orElseThrow() < progress.position()
                    ? List.of()
                    : Stream.concat(kept.stream(), rest.stream()).toList()));
  }

  private static CompletableFuture<List<Part>> toTheEnd(DeadLog log, Progress progress) {
    return log.peek(progress.replayStart(), progress.position())
        .thenCompose(
            parts ->
                log.peekedEnd(progress.replayStart()).isPresent()
                    ? completedFuture(parts)
                    : toTheEnd(log, progress));
  }

  private CompletableFuture<List<End>> ofTable(List<Part> logged) {
    if (logged.stream().anyMatch(Part::isUnreadable)) {
      return completedFuture(List.of());
    }
    TableParts parts = new TableParts(logged);
    return parts
        .outcomes(this::outcomeOf)
        .thenApply(commits -> parts.counted(commits).stream().flatMap(LoggedEnds::ends).toList());
  }

  private static Stream<End> ends(Part part) {
    return part.entries().stream()
        .map(entry -> new End(new Bucket(part.table().uuid(), entry.bucket()), entry.endOffset()));
  }

  /** Nothing runs on a backup, so no coordinator can forget an abort while the logs are read. */
  private CompletableFuture<Optional<Boolean>> outcomeOf(Note.Tentative bundle) {
    return outcomes
        .computeIfAbsent(bundle.coordinator(), id -> StoredOutcomes.read(storage, id))
        .thenApply(stored -> Optional.ofNullable(stored.commits(bundle.bundle())));
  }

  /** A backup must open even if it is damaged, or has no cluster yet. */
  static <T> CompletableFuture<List<T>> orNone(CompletableFuture<List<T>> found) {
    return found.exceptionallyCompose(
        error ->
            switch (Futures.cause(error)) {
              case DamagedException _ -> completedFuture(List.of());
              case FirthException e when e.code() == ErrorCode.NOT_FOUND ->
                  completedFuture(List.of());
              default -> CompletableFuture.failedFuture(error);
            });
  }
}
