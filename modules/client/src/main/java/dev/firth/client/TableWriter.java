package dev.firth.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.client.net.IoThread;
import dev.firth.client.schema.Snapshot;
import dev.firth.client.stream.Splitter;
import dev.firth.client.stream.Write;
import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Frames;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Writes to one table. Safe for any thread.
 *
 * <p>A write is checked whole, and refused with an exception, before any of it is sent. The call
 * blocks while the client has too much in flight. The write is then retried, with the same ID and
 * bytes, until it is durable, refused for good, or {@link ClientSettings#giveUpAfter} has passed.
 * In that last case its code allows a retry, and it may or may not be in the table. A refusal says
 * if any of the rows were written, or may have been.
 *
 * <p>A bucket's writes are committed, and their futures completed, in the order of the calls.
 * Futures complete on an I/O thread, so what is chained to them must not block.
 *
 * <p>Writes carry on, in order, when the buckets are doubled.
 *
 * <p>If the table is dropped, writes fail with {@link ErrorCode#STALE_TABLE}, even when a new table
 * has the name. {@link FirthClient#table} then gives a writer for the new one.
 */
public final class TableWriter {
  private static final int IDS_PER_REQUEST = 1000;
  private static final long POLL_MS = 200;

  private final KnownTable table;
  private final Api api;
  private final Outbox outbox;
  private final WriteIds ids;

  TableWriter(KnownTable table, Api api, Outbox outbox, WriteIds ids) {
    this.table = table;
    this.api = api;
    this.outbox = outbox;
    this.ids = ids;
  }

  public TableLayout layout() {
    return table.layout(api);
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
    // Any other Iterable may be a view of a cursor, which cannot be read twice.
    Iterable<?> again = rows instanceof Collection ? rows : Snapshot.ofRows(rows);
    try {
      return encode(again, layout());
    } catch (FirthException e) {
      if (e.code() != ErrorCode.INVALID) {
        throw e;
      }
      return encode(again, table.reload(api));
    }
  }

  /** Writes rows, as {@link #encode} takes them, under a new ID. */
  public CompletableFuture<WriteResult> write(Iterable<?> rows) {
    return write(encode(rows));
  }

  public CompletableFuture<WriteResult> write(Rows rows) {
    return write(nextId(), rows);
  }

  public CompletableFuture<WriteResult> write(String id, Iterable<?> rows) {
    return write(id, encode(rows));
  }

  /** Writes under the caller's ID. It may be a new write or a repeat. */
  public CompletableFuture<WriteResult> write(String id, Rows rows) {
    return submit(id, rows);
  }

  /** The same as {@link #write(String, Rows)}, for callers that mark their repeats. */
  public CompletableFuture<WriteResult> resend(String id, Rows rows) {
    return write(id, rows);
  }

  /** Which of these IDs, all of writes that hold this key, are durable; in the order given. */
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
    // A share is committed whole. A duplicate has no offset only if it is long committed.
    return write.parts().stream().allMatch(part -> part.offset() < committed[part.bucket()]);
  }

  private static Rows encode(Iterable<?> rows, TableLayout layout) {
    RowsBuilder builder = new RowsBuilder(layout);
    rows.forEach(builder::add);
    return builder.build();
  }

  private CompletableFuture<WriteResult> submit(String id, Rows rows) {
    Frames.checkId(id);
    if (!rows.layout().table().equals(table.route(0).table())) {
      throw new IllegalArgumentException("The rows were encoded for another table");
    } else if (rows.parts().isEmpty()) {
      return CompletableFuture.completedFuture(new WriteResult(id, List.of()));
    }
    Ending ending = new Ending(rows);
    Write write = new Write(id, rows.layout().schemaId(), ending);
    for (Rows.Part part : rows.parts()) {
      write.add(table.route(part.bucket()), part.rowCount(), part.bytes());
    }
    write.splitWith(ending, rows.layout().buckets());
    outbox.submit(write);
    return ending.result;
  }

  private final class Ending implements Write.Listener, Splitter {
    final CompletableFuture<WriteResult> result = new CompletableFuture<>();
    private final Rows all;
    private final TableLayout layout;

    Ending(Rows all) {
      this.all = all;
      this.layout = all.layout();
    }

    @Override
    public int doubledTo() {
      return table.doubledTo(layout.buckets());
    }

    @Override
    public boolean doubt() {
      table.refresh(api);
      return !table.isGone();
    }

    @Override
    public void split(int rowCount, ByteBuffer rows, int buckets, Write into) {
      for (Rows.Part part : layout.split(rowCount, rows, buckets)) {
        into.add(table.route(part.bucket()), part.rowCount(), part.bytes());
      }
    }

    @Override
    public void splitAll(int buckets, Write into) {
      for (Rows.Part part : all.among(buckets)) {
        into.add(table.route(part.bucket()), part.rowCount(), part.bytes());
      }
    }

    @Override
    public void acknowledged(Write write, List<Answer.Ack> acks) {
      outbox.ended(write.bytes(), null);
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
      outbox.ended(write.bytes(), failure);
      result.completeExceptionally(failure);
    }
  }
}
