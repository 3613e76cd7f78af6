package dev.firth.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.client.net.IoThread;
import dev.firth.client.schema.Snapshot;
import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Frames;
import dev.firth.wire.Timeouts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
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
  private static final long MISFIT_REFRESH_MS = 5_000;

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
   * adds or rescues such rows, a node checks them, and any refusal comes through the future.
   */
  public CompletableFuture<WriteResult> write(Iterable<?> rows) {
    return writeValues(null, rows, true);
  }

  public CompletableFuture<WriteResult> write(Rows rows) {
    return submit(ids.next(table, rows.bucket(), rows.layout().buckets()), rows, false);
  }

  public CompletableFuture<WriteResult> write(String id, Iterable<?> rows) {
    return writeValues(id, rows, true);
  }

  /** Writes under the caller's ID. It may be a new write or a repeat. */
  public CompletableFuture<WriteResult> write(String id, Rows rows) {
    return submit(id, rows, true);
  }

  /**
   * Writes JSON Lines over HTTP under a new ID, and blocks until the node's answer. It does not
   * wait for other writes that are under way.
   */
  public JsonNode writeJsonLines(byte[] lines) {
    return api.postLines(table.writesPath(nextId()), "application/x-ndjson", lines);
  }

  /**
   * Which of these writes, which all hold this key, are durable with these very rows; in the map's
   * order. The rows under used IDs are sent to be compared, and nothing is written.
   */
  public List<Boolean> written(Object key, Map<String, Rows> writes) {
    List<Map.Entry<String, Rows>> all = List.copyOf(writes.entrySet());
    all.forEach(write -> requireOwn(write.getValue()));
    List<Boolean> used = used(key, all.stream().map(Map.Entry::getKey).toList());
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

  /** As {@link #written}, for one write of any keys. Its rows are always sent. */
  public boolean isWritten(String id, Rows rows) {
    requireOwn(rows);
    return Waits.result(new OtherForms(table, api, outbox, id).isWritten(rows));
  }

  /**
   * Which of these IDs, all of writes that hold this key, have been used by a durable write; in the
   * order given. That write may have had other rows: see {@link #written(Object, Map)}.
   */
  List<Boolean> used(Object key, List<String> ids) {
    try {
      return used(layout(), key, ids);
    } catch (FirthException e) {
      if (e.code() != ErrorCode.CONFLICT) {
        throw e;
      }
      return used(table.reload(api), key, ids);
    }
  }

  private List<Boolean> used(TableLayout layout, Object key, List<String> ids) {
    int bucket = layout.bucketOf(key);
    List<Boolean> written = new ArrayList<>(ids.size());
    for (int from = 0; from < ids.size(); from += IDS_PER_REQUEST) {
      List<String> some = ids.subList(from, Math.min(ids.size(), from + IDS_PER_REQUEST));
      written.addAll(table.used(api, bucket, layout.buckets(), some));
    }
    // The answers are those of whichever table had the name, and this throws if that is another.
    table.reload(api);
    return written;
  }

  /** Blocks until every reader that loads the table sees this write. */
  public void awaitVisible(WriteResult write, Duration timeout) {
    long deadlineMs = IoThread.nowMs() + timeout.toMillis();
    // A write is committed whole. A duplicate has no offset only if it is long committed.
    Answer.Ack part = write.parts().stream().filter(it -> it.offset() >= 0).findAny().orElse(null);
    while (part != null && !isVisible(part, deadlineMs - IoThread.nowMs())) {
      if (IoThread.nowMs() >= deadlineMs) {
        throw new FirthException(
            ErrorCode.UNAVAILABLE, "Write " + write.id() + " is durable but not yet visible");
      }
      // A node that is leaving, or of an earlier release, answers at once.
      Waits.sleep(POLL_MS);
    }
  }

  private boolean isVisible(Answer.Ack part, long leftMs) {
    String query =
        "?bucket=%d&offset=%d&wait_ms=%d"
            .formatted(
                part.bucket(), part.offset(), Math.max(0, Math.min(leftMs, Timeouts.SILENT_MS)));
    return part.offset() < table.buckets(api, query).path(part.bucket()).path("committed").asLong();
  }

  /** Those that a durable write has. None of them is an ID that the token may not use. */
  Set<String> usedAmong(List<String> ids) {
    Set<String> used = new HashSet<>();
    try {
      JsonNode answer = api.call("POST", table.path() + "/written", Map.of("ids", ids));
      for (int i = 0; i < ids.size(); i++) {
        if (answer.path("written").path(i).asBoolean()) {
          used.add(ids.get(i));
        }
      }
    } catch (FirthException e) {
      if (e.code() != ErrorCode.FORBIDDEN && e.code() != ErrorCode.INVALID) {
        throw e;
      }
      // One such ID refuses them all, as does a node of 0.6.0 that is asked about several.
      int half = ids.size() / 2;
      if (half > 0) {
        used.addAll(usedAmong(ids.subList(0, half)));
        used.addAll(usedAmong(ids.subList(half, ids.size())));
      }
    }
    return used;
  }

  /** Sends a write of no rows, which fails only if the link, the token or the table does. */
  void requireWritable() {
    api.postLines(table.writesPath(ids.unused()), new byte[0]);
  }

  /** How long ago an earlier table of this name was dropped. Empty if a restore removed it. */
  OptionalLong droppedMsAgo(UUID former) {
    JsonNode ago = api.get(table.path() + "?former=" + former).path("former_dropped_ms_ago");
    return ago.isNumber() ? OptionalLong.of(ago.asLong()) : OptionalLong.empty();
  }

  /** Judges the rows by the layout last seen, and makes no call. */
  CompletableFuture<WriteResult> writeUnasked(String id, Iterable<?> rows) {
    return writeValues(id, rows, false);
  }

  private CompletableFuture<WriteResult> writeValues(
      @Nullable String id, Iterable<?> given, boolean mayAsk) {
    List<Object> copies = new ArrayList<>();
    given.forEach(row -> copies.add(Snapshot.ofRow(row)));
    // A node judges what does not fit a table that may take it, so that needs no look at the table.
    TableLayout known = table.layout(api);
    RowsBuilder builder = new RowsBuilder(known.takesMisfits() || !mayAsk ? known : layout());
    try {
      copies.forEach(builder::addCopy);
    } catch (FirthException misfit) {
      if (!misfit.code().isMisfit()
          || !(layout().takesMisfits() || (mayAsk && wasRescued(id, copies)))) {
        throw misfit;
      }
      return submit(id == null ? nextId() : id, new TypedRows(table, api, copies));
    }
    return id == null ? write(builder.build()) : write(id, builder.build());
  }

  /** Whether the table took these rows under this ID, by rules that it has since given up. */
  private boolean wasRescued(@Nullable String id, List<Object> rows) {
    return id != null
        && layout().hasHadRules()
        && !IoThread.isCurrent()
        && !new TypedRows(table, api, rows).compare(id).isEmpty();
  }

  private void requireOwn(Rows rows) {
    if (!rows.layout().table().equals(table.route(0).table())) {
      throw new IllegalArgumentException("The rows were encoded for another table");
    }
  }

  private CompletableFuture<WriteResult> submit(String id, TypedRows rows) {
    Frames.checkIdOfWrite(id);
    // The table may have columns for such rows by now, and encoded rows cost less.
    table.refreshIfOlder(api, MISFIT_REFRESH_MS);
    return new PendingWrite(table, api, outbox, id, rows).submit();
  }

  private CompletableFuture<WriteResult> submit(String id, Rows rows, boolean mayBeUsed) {
    Frames.checkIdOfWrite(id);
    requireOwn(rows);
    if (rows.parts().isEmpty()) {
      return mayBeUsed
          ? outbox.empties.submit(table, api, id)
          : CompletableFuture.completedFuture(new WriteResult(id, List.of()));
    }
    return new PendingWrite(table, api, outbox, id, rows).submit();
  }
}
