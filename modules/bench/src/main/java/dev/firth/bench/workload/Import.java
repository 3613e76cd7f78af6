package dev.firth.bench.workload;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonProperty;
import org.jspecify.annotations.Nullable;

/**
 * A bulk import of rows like those of a group. Each worker writes one part.
 *
 * @param retriedWorkers how many workers write their part twice, and report both attempts
 * @param plannerCrashAfter the number of reports after which a new planner takes over
 */
public record Import(
    double atS,
    String like,
    Into into,
    int workers,
    Integer filesPerWorker,
    double mb,
    int retriedWorkers,
    @Nullable Integer plannerCrashAfter) {

  /** The table that an import fills. */
  public enum Into {
    @JsonProperty("new")
    NEW,
    @JsonProperty("existing")
    EXISTING
  }

  public Import {
    Rules.notNegative(atS, "at_s");
    Rules.given(like, "like");
    into = requireNonNullElse(into, Into.NEW);
    Rules.positive(workers, "workers");
    filesPerWorker = requireNonNullElse(filesPerWorker, 1);
    Rules.positive(filesPerWorker, "files_per_worker");
    Rules.positive(mb, "mb");
    Rules.require(
        0 <= retriedWorkers && retriedWorkers <= workers,
        "retried_workers must be from 0 to workers");
    Rules.require(
        plannerCrashAfter == null || (0 <= plannerCrashAfter && plannerCrashAfter <= workers),
        "planner_crash_after must be from 0 to workers");
  }
}
