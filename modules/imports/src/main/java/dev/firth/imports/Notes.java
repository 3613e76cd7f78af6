package dev.firth.imports;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Loop;
import dev.firth.store.Checksums;
import dev.firth.store.Listed;
import dev.firth.store.Storage;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What workers and nodes have said about an import: how far each worker is, and what went wrong.
 * Only the status reads it. Nothing is decided by it, so a note may be lost or late.
 */
final class Notes {
  /** A worker that has said nothing for so long is taken for gone. */
  static final long SILENT_MS = 30_000;

  static final String NOTES = "imports/notes/";
  private static final String WORKER = "worker-";
  static final String FAILED = "failed-";
  private static final String COMMIT = "commit";
  private static final int MESSAGE_CHARS = 2_000;

  /** The others are taken to be like these, so that a status costs the same with 2,000 workers. */
  private static final int WORKERS_READ = 32;

  /** What a worker says of itself. */
  record Heartbeat(double partsUnderWay, double partsPerSecond, boolean stopped) {}

  /**
   * Why a part failed.
   *
   * @param part null if it is the commit that was refused
   */
  record Failure(@Nullable Integer part, String message, long atMs) {}

  /**
   * All that bears on a status.
   *
   * @param workers how many are at work
   * @param heardMs when a worker last said anything, or 0
   * @param failure the latest that has not been made good
   */
  record Summary(
      int workers,
      double partsUnderWay,
      double partsPerSecond,
      long heardMs,
      @Nullable Failure failure) {
    static final Summary NONE = new Summary(0, 0, 0, 0, null);
  }

  private record WorkerNote(int format, Heartbeat heartbeat) implements Versioned {}

  private record FailureNote(int format, Failure failure) implements Versioned {}

  private final Loop loop;
  private final Storage storage;

  Notes(Loop loop, Storage storage) {
    this.loop = loop;
    this.storage = storage;
  }

  CompletableFuture<Void> heartbeat(Plan plan, String worker, Heartbeat heartbeat) {
    if (!(heartbeat.partsUnderWay() >= 0 && heartbeat.partsPerSecond() >= 0)) {
      throw new FirthException(ErrorCode.INVALID, "A worker's progress cannot be negative");
    }
    return put(folder(plan) + WORKER + worker, new WorkerNote(Versioned.FORMAT, heartbeat));
  }

  CompletableFuture<Void> failed(Plan plan, @Nullable Integer part, String message) {
    String cut = message.length() > MESSAGE_CHARS ? message.substring(0, MESSAGE_CHARS) : message;
    return put(
        folder(plan) + FAILED + (part == null ? COMMIT : part),
        new FailureNote(Versioned.FORMAT, new Failure(part, cut, loop.wallMs())));
  }

  /** Notes why some work was refused with this code, before its caller is told. */
  <T> CompletableFuture<T> noting(
      Plan plan, @Nullable Integer part, ErrorCode code, Supplier<CompletableFuture<T>> work) {
    return Futures.done()
        .thenCompose(_ -> work.get())
        .exceptionallyCompose(
            error ->
                Futures.cause(error) instanceof FirthException refusal && refusal.code() == code
                    ? Futures.orLog(
                            failed(plan, part, String.valueOf(refusal.getMessage())),
                            "Noting why import " + plan.id() + " failed")
                        .thenCompose(_ -> failedFuture(error))
                    : failedFuture(error));
  }

  CompletableFuture<Summary> read(Tally tally) {
    String folder = folder(tally.plan());
    List<Integer> missing = tally.missing();
    Set<String> unmended =
        (missing.isEmpty() ? Stream.of(COMMIT) : missing.stream().map(String::valueOf))
            .map(what -> folder + FAILED + what)
            .collect(Collectors.toSet());
    return storage
        .list(folder)
        .thenCompose(
            all -> {
              List<Listed> workers =
                  all.stream().filter(note -> note.key().startsWith(folder + WORKER)).toList();
              List<Listed> lately =
                  workers.stream()
                      .filter(note -> note.modifiedMs() > loop.wallMs() - SILENT_MS)
                      .toList();
              long heardMs = workers.stream().mapToLong(Listed::modifiedMs).max().orElse(0);
              Stream<Listed> failure =
                  all.stream()
                      .filter(note -> unmended.contains(note.key()))
                      .max(Comparator.comparingLong(Listed::modifiedMs))
                      .stream();
              return get(lately.stream().limit(WORKERS_READ), WorkerNote.class)
                  .thenCombine(
                      get(failure, FailureNote.class),
                      (sample, failures) -> sum(sample, lately.size(), heardMs, failures));
            });
  }

  private static Summary sum(
      List<WorkerNote> sample, int workers, long heardMs, List<FailureNote> failures) {
    double scale = (double) workers / Math.max(1, sample.size());
    List<Heartbeat> working =
        sample.stream().map(WorkerNote::heartbeat).filter(beat -> !beat.stopped()).toList();
    return new Summary(
        (int) Math.round(scale * working.size()),
        scale * working.stream().mapToDouble(Heartbeat::partsUnderWay).sum(),
        scale * working.stream().mapToDouble(Heartbeat::partsPerSecond).sum(),
        heardMs,
        failures.isEmpty() ? null : failures.getFirst().failure());
  }

  private <T extends Versioned> CompletableFuture<List<T>> get(
      Stream<Listed> notes, Class<T> type) {
    return Futures.map(
            notes.map(Listed::key).toList(),
            key ->
                storage
                    .get(key)
                    .thenApply(found -> found.map(blob -> Versioned.parse(key, blob, type))))
        .thenApply(found -> found.stream().flatMap(Optional::stream).toList());
  }

  private CompletableFuture<Void> put(String key, Versioned note) {
    return storage.touch(key, Checksums.add(Json.write(note)));
  }

  private static String folder(Plan plan) {
    return NOTES + plan.nonce() + "/";
  }
}
