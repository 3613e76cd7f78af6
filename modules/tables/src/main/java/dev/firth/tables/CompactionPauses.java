package dev.firth.tables;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Json;
import dev.firth.runtime.Peers;
import dev.firth.wire.TableName;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;

/**
 * Lets the node that compacts a table slow that table's writers, wherever its buckets are. It is
 * only advice: without an answer, an owner does not pause.
 */
public final class CompactionPauses {
  private static final String FLUSHED = "tables.flushed";

  /** The shortest tick, after which the owner's next flush asks again. */
  private static final long ANSWER_MS = 1_500;

  /** A flush that an owner has uploaded. */
  public record Flushed(TableName table, int files) {}

  private final Peers peers;
  private final Membership owners;
  private ToLongFunction<Flushed> pauseMs = _ -> 0;

  public CompactionPauses(Peers peers, Membership owners) {
    this.peers = peers;
    this.owners = owners;
    peers.serveJson(FLUSHED, Flushed.class, it -> completedFuture(pauseMs.applyAsLong(it)));
  }

  /** Sets how this node answers for the tables that it compacts. */
  public void answerWith(ToLongFunction<Flushed> pauseMs) {
    this.pauseMs = pauseMs;
  }

  /** For how long the owner should take no writes to the table. It never fails. */
  public CompletableFuture<Long> ask(Flushed flushed) {
    String name = flushed.table().toString();
    if (owners.tends(name)) {
      return completedFuture(pauseMs.applyAsLong(flushed));
    }
    return owners
        .tender(name)
        .map(
            tender ->
                peers
                    .call(tender.url(), FLUSHED, Json.write(flushed), ANSWER_MS)
                    .thenApply(answer -> Json.read(answer, Long.class))
                    .exceptionally(_ -> 0L))
        .orElseGet(() -> completedFuture(0L));
  }
}
