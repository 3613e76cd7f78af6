package dev.firth.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.firth.wire.BadRow;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One bulk import, as its planner or a worker sees it. It holds no state, so any number of threads
 * and processes may act on one ID, and any call may be repeated. Calls block, retry by themselves,
 * and throw {@link dev.firth.wire.FirthException} when they are refused.
 */
public final class BulkImport {
  /** After so long, a node answers a report with its progress, and is asked again. */
  private static final Duration REPORT_WAIT = Duration.ofSeconds(10);

  /** A commit's work grows with the files that the table has had, and with those it replaces. */
  private static final Duration COMMIT_TIMEOUT = Duration.ofMinutes(1);

  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /**
   * One try at a part.
   *
   * @param location the folder that this attempt alone writes into, without a final slash
   * @param input what the plan pinned for the part; a missing node if it pinned nothing
   * @param maxBadRows how many rows the whole import may set aside
   * @param inputChecksum tells an amended input from the plan's. The report gives it back.
   */
  public record Attempt(
      int part,
      String id,
      String location,
      JsonNode input,
      long maxBadRows,
      @Nullable Integer inputChecksum) {
    /** An attempt at an import that has not been amended. */
    public Attempt(int part, String id, String location, JsonNode input) {
      this(part, id, location, input, 0, null);
    }
  }

  /** How many of a report's files have been checked, and how many of those copied. */
  public record Progress(int files, int checked, int copied) {}

  private final Api api;
  private final String path;

  BulkImport(Api api, String id) {
    this.api = api;
    this.path = "/api/imports/" + Api.segment(id);
  }

  /** Opens the import, or resumes it. Fails with CONFLICT if the ID has another plan. */
  public ImportStatus plan(ImportPlan plan) {
    JsonNode body = InputPages.sendAhead(api, plan.body().path("table")::asText, plan.body());
    return new ImportStatus(api.call("PUT", path, body, timeoutOf(body)));
  }

  public ImportStatus status() {
    return new ImportStatus(call("GET", "", null));
  }

  /** The array that {@link ImportPlan#withInputs} pinned, or a JSON null. */
  public JsonNode inputs() {
    JsonNode first = call("GET", "/inputs?page=0", null);
    for (int page = 1; page < first.path("pages").asInt(); page++) {
      JsonNode next = call("GET", "/inputs?page=" + page, null);
      if (!next.path("digest").equals(first.path("digest"))) {
        throw new FirthException(
            ErrorCode.UNAVAILABLE, "The inputs were amended while they were read. Ask again");
      }
      first.withArrayProperty("inputs").addAll(next.withArrayProperty("inputs"));
    }
    return first.path("inputs");
  }

  /** Pins other inputs, one for each part. Fails with CONFLICT if that of a won part differs. */
  public ImportStatus amendInputs(List<? extends JsonNode> inputs) {
    ObjectNode whole = JsonNodeFactory.instance.objectNode();
    whole.putArray("inputs").addAll(inputs);
    JsonNode body = InputPages.sendAhead(api, () -> status().table(), whole);
    return new ImportStatus(api.call("POST", path + "/amend", body, timeoutOf(body)));
  }

  /** Lets the import commit with up to so many rows set aside, in all its parts together. */
  public ImportStatus allowBadRows(long most) {
    return new ImportStatus(call("POST", "/amend", Map.of("max_bad_rows", most)));
  }

  /**
   * Keeps an attempt's bad rows. Its report must then count them: {@link PartReport#withBadRows}.
   */
  public void setAside(Attempt attempt, List<BadRow> rows) {
    call(
        "PUT",
        "/parts/" + attempt.part() + "/bad-rows",
        Map.of("attempt", attempt.id(), "rows", rows));
  }

  /** The rows that were set aside by the attempt that won a part. */
  public List<BadRow> badRows(int part) {
    List<BadRow> rows = new ArrayList<>();
    for (JsonNode row : call("GET", "/parts/" + part + "/bad-rows", null).path("rows")) {
      rows.add(
          new BadRow(
              row.path("file").asText(),
              row.path("line").asLong(),
              row.path("reason").asText(),
              row.path("text").asText()));
    }
    return rows;
  }

  /** Starts a new attempt. Fails with CONFLICT once the import is committed or aborted. */
  public Attempt attempt(int part) {
    JsonNode answer = call("POST", "/parts/" + part + "/attempts", null);
    return new Attempt(
        part,
        answer.path("attempt").asText(),
        answer.path("location").asText(),
        answer.path("input"),
        answer.path("max_bad_rows").asLong(),
        answer.hasNonNull("input_checksum") ? answer.get("input_checksum").asInt() : null);
  }

  /**
   * Reports the Parquet files, by URI, that hold all of a part's rows. It waits for as long as
   * nodes are at work on them. Unless the plan has a count of rows, give a {@link PartReport} with
   * one.
   *
   * @return false if another attempt has won the part. Nothing need be cleaned up.
   */
  public boolean report(Attempt attempt, List<String> files) {
    return report(attempt, PartReport.of(files));
  }

  /** As the first, with {@link PartReport#withPartitions partition values}. */
  public boolean report(
      Attempt attempt, List<String> files, Map<String, ? extends Map<String, ?>> partitions) {
    return report(attempt, PartReport.of(files).withPartitions(partitions));
  }

  /** As the first, with all that a report can say. */
  public boolean report(Attempt attempt, PartReport report) {
    return report(attempt, report, unheard -> {});
  }

  /** As the last, and tells how far the nodes are every ten seconds. */
  public boolean report(Attempt attempt, PartReport report, Consumer<Progress> listener) {
    return await("PUT", "", attempt, report, listener).path("accepted").asBoolean();
  }

  /**
   * Has some of an attempt's files checked and copied while the others are still being written,
   * which shortens the report. That must list them again, with the same settings.
   */
  public void handIn(Attempt attempt, PartReport some) {
    await("POST", "/files", attempt, some, unheard -> {});
  }

  /**
   * Tells the import's status how far a worker is. Call it about every 10 s.
   *
   * @param worker any name for this process, with the characters of an import's ID
   * @param partsUnderWay the sum of the fractions that it has done of parts not yet reported
   * @param partsPerSecond its speed; null once it has stopped
   */
  public void heartbeat(String worker, double partsUnderWay, @Nullable Double partsPerSecond) {
    Map<String, ?> body =
        partsPerSecond == null
            ? Map.of("stopped", true)
            : Map.of("parts_under_way", partsUnderWay, "parts_per_second", partsPerSecond);
    call("PUT", "/workers/" + Api.segment(worker), body);
  }

  /** Tells the import's status why a part could not be done. It can still be tried again. */
  public void reportFailure(int part, String message) {
    call("PUT", "/parts/" + part + "/failure", Map.of("message", message));
  }

  /** Adds every part in one version. Fails with CONFLICT if one is missing, or after an abort. */
  public ImportStatus commit() {
    return commitWith("");
  }

  /** Commits as if the plan had been made {@link ImportPlan#withAppend}. */
  public ImportStatus commitAppending() {
    return commitWith("?append=true");
  }

  /** Commits as if the plan had been made {@link ImportPlan#withoutAppend}. */
  public ImportStatus commitWithoutAppend() {
    return commitWith("?append=false");
  }

  /** Commits a plan that replaces rows, even if some of those were streamed. */
  public ImportStatus commitDiscardingStreamedRows() {
    return commitWith("?discard_streamed_rows=true");
  }

  /** Fails with CONFLICT if the import has committed. */
  public ImportStatus abort() {
    return new ImportStatus(call("POST", "/abort", null));
  }

  /** A node reads all the pages that a request names. */
  private static Duration timeoutOf(JsonNode body) {
    return TIMEOUT.plusSeconds(body.path("input_pages").size());
  }

  private ImportStatus commitWith(String query) {
    return new ImportStatus(api.call("POST", path + "/commit" + query, null, COMMIT_TIMEOUT));
  }

  private JsonNode await(
      String method,
      String below,
      Attempt attempt,
      PartReport report,
      Consumer<Progress> listener) {
    String target =
        path + "/parts/" + attempt.part() + below + "?wait_ms=" + REPORT_WAIT.toMillis();
    while (true) {
      JsonNode answer = api.call(method, target, report.body(attempt), REPORT_WAIT.plus(TIMEOUT));
      if (!answer.has("copied")) {
        return answer;
      }
      listener.accept(
          new Progress(
              answer.path("files").asInt(),
              answer.path("checked").asInt(),
              answer.path("copied").asInt()));
    }
  }

  private JsonNode call(String method, String below, @Nullable Object body) {
    return api.call(method, path + below, body, TIMEOUT);
  }
}
