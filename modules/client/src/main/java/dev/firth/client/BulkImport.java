package dev.firth.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One bulk import, as its planner or a worker sees it. It holds no state, so any number of threads
 * and processes may act on one ID, and any call may be repeated. Calls block, retry by themselves,
 * and throw {@link dev.firth.wire.FirthException} when they are refused.
 */
public final class BulkImport {
  /** A report waits its turn behind the other workers' while the node reads their files. */
  private static final Duration REPORT_TIMEOUT = Duration.ofMinutes(1);

  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /**
   * One try at a part.
   *
   * @param location the folder that this attempt alone writes into, without a final slash
   * @param input what the plan pinned for the part; a missing node if it pinned nothing
   */
  public record Attempt(int part, String id, String location, JsonNode input) {}

  private final Api api;
  private final String path;

  BulkImport(Api api, String id) {
    this.api = api;
    this.path = "/api/imports/" + Api.segment(id);
  }

  /** Opens the import, or resumes it. Fails with CONFLICT if the ID has another plan. */
  public ImportStatus plan(ImportPlan plan) {
    return new ImportStatus(call("PUT", "", plan.body()));
  }

  public ImportStatus status() {
    return new ImportStatus(call("GET", "", null));
  }

  /** The array that {@link ImportPlan#withInputs} pinned, or a JSON null. */
  public JsonNode inputs() {
    return call("GET", "/inputs", null).path("inputs");
  }

  /** Starts a new attempt. Fails with CONFLICT once the import is committed or aborted. */
  public Attempt attempt(int part) {
    JsonNode answer = call("POST", "/parts/" + part + "/attempts", null);
    return new Attempt(
        part,
        answer.path("attempt").asText(),
        answer.path("location").asText(),
        answer.path("input"));
  }

  /**
   * Reports the Parquet files, by URI, that hold all of a part's rows.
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
    String part = path + "/parts/" + attempt.part();
    return api.call("PUT", part, report.body(attempt.id()), REPORT_TIMEOUT)
        .path("accepted")
        .asBoolean();
  }

  /** Adds every part in one version. Fails with CONFLICT if one is missing, or after an abort. */
  public ImportStatus commit() {
    return new ImportStatus(call("POST", "/commit", null));
  }

  /** Commits as if the plan had been made {@link ImportPlan#withAppend}. */
  public ImportStatus commitAppending() {
    return new ImportStatus(call("POST", "/commit?append=true", null));
  }

  /** Commits as if the plan had been made {@link ImportPlan#withoutAppend}. */
  public ImportStatus commitWithoutAppend() {
    return new ImportStatus(call("POST", "/commit?append=false", null));
  }

  /** Fails with CONFLICT if the import has committed. */
  public ImportStatus abort() {
    return new ImportStatus(call("POST", "/abort", null));
  }

  private JsonNode call(String method, String below, @Nullable Object body) {
    return api.call(method, path + below, body, TIMEOUT);
  }
}
