package dev.firth.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.client.net.IoThread;
import dev.firth.client.schema.Snapshot;
import dev.firth.client.stream.Payload;
import dev.firth.client.stream.Source;
import dev.firth.client.stream.Write;
import dev.firth.wire.Answer;
import dev.firth.wire.Basis;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Frames;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Writes to one table. Safe for any thread.
 *
 * <p>A write is checked whole, and refused with an exception, before any of it is sent. The call
 * blocks while the client has too much in flight. The write is then retried, with the same ID and
 * bytes, until it is durable, refused for good, or {@link ClientSettings#giveUpAfter} has passed.
 * In that last case its code allows a retry, and it may or may not be in the table. A refusal says
 * if the rows were written, or may have been.
 *
 * <p>A bucket's writes are committed, and their futures completed, in the order of the calls.
 * Futures complete on an I/O thread, so what is chained to them must not block.
 *
 * <p>Writes carry on, in order, when the buckets are doubled. When the table's columns change,
 * those that are under way are encoded again.
 *
 * <p>If the table is dropped, writes fail with {@link ErrorCode#STALE_TABLE}, even when a new table
 * has the name. {@link FirthClient#table} then gives a writer for the new one.
 */
public final class TableWriter {
  private static final int IDS_PER_REQUEST = 1000;
  private static final int COMPARED_AT_ONCE = 64;
  private static final long POLL_MS = 200;

  private final KnownTable table;
  private final Api api;
  final Outbox outbox;
  private final WriteIds ids;

  TableWriter(KnownTable table, Api api, Outbox outbox, WriteIds ids) {
    this.table = table;
    this.api = api;
    this.outbox = outbox;
    this.ids = ids;
  }

  public TableLayout layout() {
    return new TableLayout(table.layout(api), () -> table.reload(api));
  }

  /** Asks the cluster for the layout, where {@link #layout} gives the one last seen. */
  public TableLayout reloadLayout() {
    return table.reload(api);
  }

  /**
   * A write ID that has never been used: {@code writer/nonce:number}. The nonce is random, because
   * a restarted robot can trust neither its clock nor its disk.
   */
  public String nextId() {
    return ids.next(table);
  }

  /**
   * Checks and encodes rows, each a {@link Map} from column names to values or a record. Before
   * refusing one, it asks whether the schema has changed.
   */
  public Rows encode(Iterable<?> rows) {
    RowsBuilder builder = new RowsBuilder(layout());
    rows.forEach(builder::add);
    return builder.build();
  }

  /**
   * Writes rows, as {@link #encode} takes them, under a new ID. If they do not fit, and the table
   * adds or rescues such rows, the call blocks until they and all earlier writes are answered.
   */
  public CompletableFuture<WriteResult> write(Iterable<?> rows) {
    return writeValues(null, rows);
  }

  public CompletableFuture<WriteResult> write(Rows rows) {
    return write(ids.next(table, rows.bucket(), rows.layout().buckets()), rows);
  }

  public CompletableFuture<WriteResult> write(String id, Iterable<?> rows) {
    return writeValues(id, rows);
  }

  /** Writes under the caller's ID. It may be a new write or a repeat. */
  public CompletableFuture<WriteResult> write(String id, Rows rows) {
    return submit(id, rows);
  }

  /**
   * Which of these writes, which all hold this key, are durable with these very rows; in the map's
   * order. The rows under used IDs are sent to be compared, and nothing is written.
   */
  public List<Boolean> written(Object key, Map<String, Rows> writes) {
    List<Map.Entry<String, Rows>> all = List.copyOf(writes.entrySet());
    all.forEach(write -> requireOwn(write.getValue()));
    List<Boolean> used = written(key, all.stream().map(Map.Entry::getKey).toList());
    List<CompletableFuture<Boolean>> same = new ArrayList<>(all.size());
    for (int i = 0; i < all.size(); i++) {
      if (i >= COMPARED_AT_ONCE) {
        Waits.result(same.get(i - COMPARED_AT_ONCE));
      }
      Rows rows = all.get(i).getValue();
      same.add(
          used.get(i) && !rows.parts().isEmpty()
              ? new OtherForms(table, api, outbox, all.get(i).getKey()).isWritten(rows)
              : CompletableFuture.completedFuture(false));
    }
    return same.stream().map(Waits::result).toList();
  }

  /**
   * Which of these IDs, all of writes that hold this key, have been used by a durable write; in the
   * order given. That write may have had other rows: see {@link #written(Object, Map)}.
   */
  public List<Boolean> written(Object key, List<String> ids) {
    try {
      return written(layout(), key, ids);
    } catch (FirthException e) {
      if (e.code() != ErrorCode.CONFLICT) {
        throw e;
      }
      return written(table.reload(api), key, ids);
    }
  }

  private List<Boolean> written(TableLayout layout, Object key, List<String> ids) {
    int bucket = layout.bucketOf(key);
    List<Boolean> written = new ArrayList<>(ids.size());
    for (int from = 0; from < ids.size(); from += IDS_PER_REQUEST) {
      List<String> some = ids.subList(from, Math.min(ids.size(), from + IDS_PER_REQUEST));
      api.call(
              "POST",
              table.path() + "/written",
              Map.of("bucket", bucket, "buckets", layout.buckets(), "ids", some))
          .path("written")
          .forEach(answer -> written.add(answer.asBoolean()));
    }
    return written;
  }

  /** Blocks until every reader that loads the table sees this write. */
  public void awaitVisible(WriteResult write, Duration timeout) {
    long deadlineMs = IoThread.nowMs() + timeout.toMillis();
    while (!isVisible(write)) {
      if (IoThread.nowMs() >= deadlineMs) {
        throw new FirthException(
            ErrorCode.UNAVAILABLE, "Write " + write.id() + " is durable but not yet visible");
      }
      Waits.sleep(POLL_MS);
    }
  }

  private boolean isVisible(WriteResult write) {
    JsonNode buckets = table.buckets(api);
    long[] committed = new long[buckets.size()];
    for (JsonNode bucket : buckets) {
      committed[bucket.path("bucket").asInt()] = bucket.path("committed").asLong();
    }
    // A write is committed whole. A duplicate has no offset only if it is long committed.
    return write.parts().stream().allMatch(part -> part.offset() < committed[part.bucket()]);
  }

  /** Sends a write of no rows, which fails only if the link, the token or the table does. */
  void requireWritable() {
    api.postLines(table.writesPath(ids.unused()), new byte[0]);
  }

  private CompletableFuture<WriteResult> writeValues(@Nullable String id, Iterable<?> given) {
    List<Object> copies = new ArrayList<>();
    given.forEach(row -> copies.add(Snapshot.of(row)));
    RowsBuilder builder = new RowsBuilder(layout());
    try {
      copies.forEach(builder::addCopy);
    } catch (FirthException misfit) {
      if (misfit.code() != ErrorCode.INVALID || IoThread.isCurrent()) {
        throw misfit;
      }
      FirthException refusal = refusalOf(copies, misfit);
      if (refusal != null && !wasRescued(id, copies)) {
        throw refusal;
      }
      outbox.awaitEarlier();
      return CompletableFuture.completedFuture(
          new JsonWrite(table, api, id == null ? nextId() : id, copies).send());
    }
    return id == null ? write(builder.build()) : write(id, builder.build());
  }

  /** Why rows that do not fit may not go as JSON either, if they may not. */
  private @Nullable FirthException refusalOf(List<Object> rows, FirthException misfit) {
    if (!layout().takesMisfits()) {
      return misfit;
    }
    String field = layout().jsonLines().untypedField(rows);
    if (field == null) {
      return null;
    }
    return new FirthException(
        ErrorCode.INVALID,
        "The new field '"
            + field
            + "' holds bytes, a time or a decimal, which would lose its type."
            + " Add the column with its type first");
  }

  /** Whether the table took these rows under this ID, by rules that it has since given up. */
  private boolean wasRescued(@Nullable String id, List<Object> rows) {
    return id != null
        && layout().hasHadRules()
        && !new JsonWrite(table, api, id, rows).compare().isEmpty();
  }

  private void requireOwn(Rows rows) {
    if (!rows.layout().table().equals(table.route(0).table())) {
      throw new IllegalArgumentException("The rows were encoded for another table");
    }
  }

  private CompletableFuture<WriteResult> submit(String id, Rows rows) {
    Frames.checkIdOfWrite(id);
    requireOwn(rows);
    if (rows.parts().isEmpty()) {
      return CompletableFuture.completedFuture(new WriteResult(id, List.of()));
    }
    Ending ending = new Ending(id, rows);
    // Rows that were built before a change would be turned back, with all that are under way.
    Payload latest = ending.isBehind() ? ending.encodeAgain() : null;
    Write write = new Write(id, latest == null ? ending.payload() : latest, ending);
    write.follow(ending, rows.source() == null ? 0 : rows.source().bytes());
    outbox.submit(write);
    return ending.result;
  }

  private final class Ending implements Write.Listener, Source {
    final CompletableFuture<WriteResult> result = new CompletableFuture<>();
    private final String id;
    private Rows all;
    private TableLayout tried;
    private Answer.@Nullable Refusal misfit;

    Ending(String id, Rows all) {
      this.id = id;
      // The parts need not be kept beside their joined copy.
      this.all =
          all.parts().size() == 1
              ? all
              : new Rows(all.layout(), List.of(all.joined()), null, all.source());
      this.tried = all.layout();
    }

    /** Rows that were given encoded name no revision, since they cannot be encoded for another. */
    Payload payload() {
      return table.payload(
          id, all, all.source() == null ? 0 : all.layout().revision(), Basis.Claim.NEW);
    }

    @Override
    public boolean refresh() {
      table.refresh(api);
      return !table.isGone();
    }

    @Override
    public boolean isBehind() {
      TableLayout latest = table.layout(api);
      return latest.buckets() < tried.buckets()
          || (all.source() != null && !latest.hasColumnsOf(tried));
    }

    @Override
    public @Nullable Payload encodeAgain() {
      tried = table.layout(api);
      try {
        all = all.source() == null ? all : all.source().encode(tried);
        misfit = null;
        return payload();
      } catch (FirthException e) {
        misfit = new Answer.Refusal(e.code(), e.getMessage());
        return null;
      }
    }

    @Override
    public Answer.@Nullable Refusal misfit() {
      return misfit;
    }

    @Override
    public @Nullable CompletableFuture<List<Answer.Ack>> compareOtherwise(
        Write write, ErrorCode code) {
      return all.source() instanceof RowsBuilder.Values values
          ? new OtherForms(table, api, outbox, write.id()).compare(all, values, code)
          : null;
    }

    @Override
    public void acknowledged(Write write, List<Answer.Ack> acks) {
      Answer.Refusal wentBack = outbox.offsets.check(table, write.number(), acks);
      if (wentBack != null) {
        refused(write, wentBack);
        return;
      }
      outbox.ended(write, null);
      result.complete(new WriteResult(write.id(), acks));
    }

    @Override
    public void refused(Write write, Answer.Refusal refusal) {
      if (refusal.code() == ErrorCode.STALE_TABLE) {
        table.markGone();
      } else if (refusal.code() == ErrorCode.CONFLICT) {
        // The caller is told to encode the rows again, in the current schema.
        table.refresh(api);
      }
      FirthException failure =
          new FirthException(refusal.code(), "Write " + write.id() + ": " + refusal.message());
      outbox.ended(write, failure);
      result.completeExceptionally(failure);
    }
  }
}
