package dev.firth.kafka.metadata;

import dev.firth.cluster.TableOwners;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Looks up tables' owners in bounded time. A table that takes too long is given as it was last
 * seen, so a client that lists thousands of tables has them all after a few tries. Used on the
 * loop.
 */
final class OwnerLookups {
  /** Within the request timeout of 5 s that clients are advised to set. */
  static final long LIMIT_MS = 3_000;

  private static final int REMEMBERED = 20_000;

  private record Seen(CompletableFuture<TableOwners> outcome, long atMs) {}

  private final Loop loop;
  private final TableLookups turns;
  private final Function<TableName, CompletableFuture<TableOwners>> read;
  private final LinkedHashMap<TableName, Seen> seen = new LinkedHashMap<>();

  OwnerLookups(
      Loop loop, TableLookups turns, Function<TableName, CompletableFuture<TableOwners>> read) {
    this.loop = loop;
    this.turns = turns;
    this.read = read;
  }

  /** Each table's lookup, which ends by {@code untilMs}. The longest unseen go first. */
  Map<TableName, CompletableFuture<TableOwners>> start(
      Object connection, Stream<TableName> names, long untilMs) {

    Map<TableName, CompletableFuture<TableOwners>> lookups = new HashMap<>();
    for (TableName name :
        names.distinct().sorted(Comparator.comparingLong(this::seenMs)).toList()) {
      CompletableFuture<TableOwners> lookup = new CompletableFuture<>();
      lookups.put(name, lookup);
      // One that misses its turn is left to the deadline below.
      var _ =
          turns.run(
              connection,
              name.toString(),
              untilMs - loop.nowMs(),
              () -> {
                CompletableFuture<TableOwners> outcome = readAndRemember(name);
                Futures.pipe(outcome, lookup);
                return outcome;
              });
    }
    Loop.Timer deadline =
        loop.schedule(untilMs - loop.nowMs(), () -> lookups.forEach(this::fallBack));
    var _ =
        Futures.each(lookups.values(), lookup -> lookup).whenComplete((_, _) -> deadline.cancel());
    return lookups;
  }

  private long seenMs(TableName name) {
    return seen.get(name) instanceof Seen last ? last.atMs() : Long.MIN_VALUE;
  }

  private CompletableFuture<TableOwners> readAndRemember(TableName name) {
    CompletableFuture<TableOwners> outcome = read.apply(name);
    return outcome.whenComplete(
        (_, error) -> {
          seen.remove(name);
          // INVALID is a table that takes no streams. Unremembered, those would always go first.
          if (error == null
              || (Futures.cause(error) instanceof FirthException refusal
                  && refusal.code() == ErrorCode.INVALID)) {
            seen.put(name, new Seen(outcome, loop.nowMs()));
          }
          if (seen.size() > REMEMBERED) {
            seen.pollFirstEntry();
          }
        });
  }

  private void fallBack(TableName name, CompletableFuture<TableOwners> lookup) {
    if (seen.get(name) instanceof Seen last) {
      Futures.pipe(last.outcome(), lookup);
    } else if (!lookup.isDone()) {
      lookup.completeExceptionally(
          new FirthException(ErrorCode.UNAVAILABLE, "Looking up " + name + " took too long"));
    }
  }
}
