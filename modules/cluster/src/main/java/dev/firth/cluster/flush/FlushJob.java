package dev.firth.cluster.flush;

import dev.firth.cluster.log.PartRef;
import dev.firth.cluster.log.Section;
import dev.firth.tables.Flush;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One flush in progress, from its first row until the table's head has committed it. */
final class FlushJob {
  final List<Section> sections = new ArrayList<>();
  final List<PartRef> parts = new ArrayList<>();
  final CompletableFuture<Void> committed = new CompletableFuture<>();

  /** Completes when the table is found stuck. The node then no longer counts on the job's end. */
  final CompletableFuture<Void> setAside = new CompletableFuture<>();

  final FileAccount.Debt files;
  final long sinceMs;
  final long oldestAckWallMs;
  long newestAckWallMs;
  long throughMs;
  long tie;
  long bytes;
  long usedBytes;
  long cost;
  long cutMs;
  long encodedMs;
  long uploadedMs;
  boolean due;
  boolean proven;
  boolean urgent;
  boolean offered;
  boolean covered;
  @Nullable Flush uploaded;

  FlushJob(long sinceMs, long oldestAckWallMs, FileAccount.Debt files) {
    this.files = files;
    this.sinceMs = sinceMs;
    this.oldestAckWallMs = oldestAckWallMs;
  }

  List<Long> slots() {
    return parts.stream().map(part -> part.id().slot()).distinct().toList();
  }
}
