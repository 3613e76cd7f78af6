package dev.firth.cluster.ingest;

import dev.firth.cluster.Context;
import dev.firth.cluster.KnownTable;
import dev.firth.ids.Digest;
import dev.firth.rows.SoughtRows;
import dev.firth.runtime.Futures;
import dev.firth.tables.StreamTable;
import dev.firth.wire.Share;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Judges repeats under IDs that have no digest, as release 0.1.0 stored none. Such a repeat is a
 * duplicate only if its rows are found in the table. Each table has its own.
 */
final class BareIds {
  /** Long enough for the write that waits for an answer to come back for it. */
  private static final long KEEP_MS = 5_000;

  private record Question(String id, int schemaId, int length, long digest) {
    static Question about(Share share) {
      return new Question(
          share.id(), share.schemaId(), share.rows().remaining(), Digest.of(share.rows()));
    }
  }

  private final Context context;
  private final KnownTable known;
  private final Map<List<Question>, CompletableFuture<Boolean>> asked = new HashMap<>();

  BareIds(Context context, KnownTable known) {
    this.context = context;
    this.known = known;
  }

  /**
   * Whether the table has the rows of all these shares of one write. They get one answer, since
   * searches take turns, and a first share's own answer could expire before the last had one.
   */
  CompletableFuture<Boolean> hasRowsOf(List<Share> shares) {
    List<Question> question = shares.stream().map(Question::about).toList();
    CompletableFuture<Boolean> answer = asked.get(question);
    if (answer == null) {
      answer = searchInTurn(shares, known.current());
      asked.put(question, answer);
      Futures.on(
          answer,
          _ -> context.loop().schedule(KEEP_MS, () -> asked.remove(question)),
          _ -> asked.remove(question));
    }
    return answer;
  }

  private CompletableFuture<Boolean> searchInTurn(List<Share> shares, StreamTable table) {
    CompletableFuture<Boolean> all = CompletableFuture.completedFuture(true);
    for (Share share : shares) {
      Share copy = share.detached();
      all =
          all.thenCompose(
              found -> found ? search(copy, table) : CompletableFuture.completedFuture(false));
    }
    return all;
  }

  private CompletableFuture<Boolean> search(Share share, StreamTable table) {
    return context
        .loop()
        .compute(
            () -> SoughtRows.of(table.layout(), share.schemaId(), share.rowCount(), share.rows()))
        .thenCompose(rows -> context.streams().finds(table, rows));
  }
}
