package dev.firth.imports;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;

/** How far an import that has not committed is, how long it has left, and why it has stopped. */
final class Activity {
  /** Without workers' heartbeats, the speed is that of so many of the latest parts. */
  private static final int PARTS_TIMED = 20;

  /** A part that is read but not yet reported is not quite done. */
  private static final double UNREPORTED = 0.99;

  private final Tally tally;
  private final Notes.Summary notes;
  private final long nowMs;
  private final int missing;

  /** When the import was planned, and then when each part was won. */
  private final List<Long> stepsMs = new ArrayList<>();

  Activity(Tally tally, Notes.Summary notes, long nowMs) {
    this.tally = tally;
    this.notes = notes;
    this.nowMs = nowMs;
    this.missing = tally.missing().size();
    stepsMs.add(tally.plan().createdMs());
    tally.parts().values().stream().map(Tally.Count::wonMs).sorted().forEach(stepsMs::add);
  }

  ObjectNode addTo(ObjectNode status, boolean open) {
    String activity = open ? activity() : null;
    boolean running = "running".equals(activity);
    double left = missing - (running ? Math.min(notes.partsUnderWay(), missing * UNREPORTED) : 0);
    double perSecond = notes.workers() > 0 ? notes.partsPerSecond() : recentPartsPerSecond();
    status
        .put("progress", Math.floor(1e4 * (1 - left / tally.plan().request().parts())) / 1e4)
        .put("activity", activity)
        .put("workers", open ? notes.workers() : 0)
        .put("active_at", time(activeMs()))
        .put(
            "seconds_left",
            running && perSecond > 0 ? Long.valueOf((long) Math.ceil(left / perSecond)) : null);
    return notes.failure() instanceof Notes.Failure failure
        ? status.set(
            "error",
            status
                .objectNode()
                .put("part", failure.part())
                .put("message", failure.message())
                .put("at", time(failure.atMs())))
        : status.putNull("error");
  }

  private String activity() {
    Notes.Failure failure = notes.failure();
    if (missing == 0) {
      return failure == null ? "ready" : "failed";
    }
    if (notes.workers() > 0) {
      return "running";
    }
    // Workers that send no heartbeats are seen only by the parts that they win.
    boolean goesOn =
        notes.heardMs() == 0
            && (failure == null || failure.atMs() < stepsMs.getLast())
            && nowMs - stepsMs.getLast() < Notes.SILENT_MS + 2 * longestStepMs();
    return goesOn ? "running" : failure == null ? "idle" : "failed";
  }

  private long activeMs() {
    return Math.max(stepsMs.getLast(), notes.heardMs());
  }

  private List<Long> recentStepsMs() {
    return stepsMs.subList(Math.max(0, stepsMs.size() - PARTS_TIMED - 1), stepsMs.size());
  }

  private long longestStepMs() {
    return recentStepsMs().stream()
        .gather(Gatherers.windowSliding(2))
        .mapToLong(pair -> pair.getLast() - pair.getFirst())
        .max()
        .orElse(0);
  }

  private double recentPartsPerSecond() {
    List<Long> recent = recentStepsMs();
    return (recent.size() - 1) * 1000.0 / Math.max(1, nowMs - recent.getFirst());
  }

  private static String time(long ms) {
    return Instant.ofEpochMilli(ms).toString();
  }
}
