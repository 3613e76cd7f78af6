package dev.firth.cluster.follow;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.cluster.Member;
import dev.firth.cluster.membership.Liveness;
import dev.firth.cluster.membership.StoredRoster;
import dev.firth.runtime.Batched;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.runtime.Timing;
import dev.firth.store.DamagedException;
import dev.firth.store.Listed;
import dev.firth.store.Storage;
import dev.firth.store.Stored;
import dev.firth.tables.Head;
import dev.firth.tables.iceberg.Keys;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records {@link Restores}. Only a node that starts does so, before it joins, and it dates the
 * restore by the store's clock at that start. So a restore has a later epoch than every one that it
 * undoes, however long ago the backup was copied into place.
 */
public final class RestoreRecorder {
  private static final Logger LOG = LoggerFactory.getLogger(RestoreRecorder.class);

  private final Loop loop;
  private final Storage storage;

  public RestoreRecorder(Loop loop, Storage storage) {
    this.loop = loop;
    this.storage = storage;
  }

  /**
   * Makes a store whose objects have kept their times look like a copy, so that the next node to
   * start records a restore. Fails, and writes nothing, if a node runs.
   */
  public CompletableFuture<Void> mark() {
    return StoredRoster.members(storage)
        .thenCompose(members -> Liveness.firstHeard(loop, storage, members))
        .thenCompose(
            heard -> {
              if (heard.isPresent()) {
                throw new FirthException(
                    ErrorCode.CONFLICT,
                    "%s at %s is running. Mark a restore before any node is started"
                        .formatted(heard.get().name(), heard.get().url()));
              }
              return CopyCheck.markAsCopy(loop, storage);
            });
  }

  /**
   * The restores, for a node that starts. If the store is a copy, that is first recorded as one.
   * Any number of nodes may do so at once, and one may die at any step.
   *
   * @param prepare completes before the restore is recorded
   */
  public CompletableFuture<Restores> open(
      CopyCheck check, Supplier<CompletableFuture<Void>> prepare) {
    return Restores.load(storage)
        .thenCompose(
            earlier ->
                earlier.lack(check.copies())
                    ? recordUnlessRunning(check, prepare).thenCompose(_ -> Restores.load(storage))
                    : completedFuture(earlier));
  }

  /**
   * A restore stops every node. So if one runs, it has either recorded this restore just now, or a
   * tool has rewritten the objects in place.
   */
  private CompletableFuture<Void> recordUnlessRunning(
      CopyCheck check, Supplier<CompletableFuture<Void>> prepare) {
    return LoggedEnds.orNone(StoredRoster.members(storage))
        .thenCompose(
            members ->
                anyRuns(members)
                    .thenCompose(runs -> runs ? Futures.done() : record(check, members, prepare)));
  }

  /** It listens twice, since a node that hung through the restore beats just before it exits. */
  private CompletableFuture<Boolean> anyRuns(List<Member> members) {
    return Liveness.firstHeard(loop, storage, members)
        .thenCompose(
            heard ->
                heard.isEmpty()
                    ? completedFuture(heard)
                    : loop.sleep(Timing.SILENT_MS)
                        .thenCompose(_ -> Liveness.firstHeard(loop, storage, members)))
        .thenApply(Optional::isPresent);
  }

  /**
   * Nodes that start together work out the same key, and only the first put counts. Its offsets are
   * the backup's, as no node joins before that put. A node that comes so late as to get another
   * time finds the record, since it reads the restores after that time.
   */
  private CompletableFuture<Void> record(
      CopyCheck check, List<Member> members, Supplier<CompletableFuture<Void>> prepare) {
    List<Listed> copies = check.copies();
    return check
        .firstSeenMs()
        .thenCompose(
            seenMs ->
                Restores.load(storage)
                    .thenCompose(
                        earlier -> {
                          if (!earlier.lack(copies)) {
                            return Futures.done();
                          }
                          long timeMs = seenMs.orElseThrow();
                          LOG.warn(
                              "The store was copied into place or marked, which counts as a restore at {}",
                              Instant.ofEpochMilli(timeMs));
                          return prepare
                              .get()
                              .thenCompose(_ -> store(earlier, timeMs, members, copies));
                        }));
  }

  private CompletableFuture<Void> store(
      Restores earlier, long timeMs, List<Member> members, List<Listed> copies) {
    return Futures.both(
        running(members),
        offsets(),
        (running, offsets) -> earlier.add(storage, timeMs, running, offsets, copies));
  }

  private CompletableFuture<Set<String>> running(List<Member> members) {
    return Liveness.live(storage, members)
        .thenApply(
            live ->
                live.stream().map(each -> each.value().member().id()).collect(Collectors.toSet()));
  }

  private CompletableFuture<Map<UUID, List<Long>>> offsets() {
    return storage
        .list(Keys.HEADS)
        .thenCompose(heads -> Batched.flatMap(heads, Batched.RECORDS, head -> tableAt(head.key())))
        .thenCombine(
            LoggedEnds.read(loop, storage),
            (tables, logged) ->
                tables.stream()
                    .collect(
                        Collectors.toMap(
                            Head.Table::uuid, table -> ends(table, logged), (one, _) -> one)));
  }

  private static List<Long> ends(Head.Table table, Map<LoggedEnds.Bucket, Long> logged) {
    List<Long> committed = table.progress().offsets();
    return IntStream.range(0, committed.size())
        .mapToObj(
            n ->
                Math.max(
                    committed.get(n),
                    logged.getOrDefault(new LoggedEnds.Bucket(table.uuid(), n), 0L)))
        .toList();
  }

  /** A damaged head gives no table, so that the table's consumers go back to its earliest row. */
  private CompletableFuture<List<Head.Table>> tableAt(String key) {
    return storage
        .get(key)
        .thenApply(
            found -> Stored.require(key, found, Head.class).value().visible().stream().toList())
        .exceptionallyCompose(
            error ->
                Futures.cause(error) instanceof DamagedException
                    ? completedFuture(List.of())
                    : CompletableFuture.failedFuture(error));
  }
}
