package dev.firth.cluster.log;

import dev.firth.cluster.Context;
import dev.firth.runtime.Futures;
import dev.firth.wire.TableRef;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * A log for each bucket. Segments are also numbered across all of them, in the order opened, so
 * that one replay start says which may go. No heir seals or reads these logs: a crash loses their
 * rows.
 */
public final class BucketLogs {
  private final Context context;
  private final BooleanSupplier heartbeatsLand;
  private final Consumer<Section> durable;
  private final Map<String, LogWriter> logs = new LinkedHashMap<>();
  private long opened;

  public BucketLogs(Context context, BooleanSupplier heartbeatsLand, Consumer<Section> durable) {
    this.context = context;
    this.heartbeatsLand = heartbeatsLand;
    this.durable = durable;
  }

  public LogWriter of(TableRef table, int bucket) {
    return logs.computeIfAbsent(
        context.self().id() + "/" + table.uuid() + "-" + bucket,
        name -> new LogWriter(context, name, () -> opened++, heartbeatsLand, durable));
  }

  /** Completes once everything appended so far, to any log, is durable. */
  public CompletableFuture<Void> durable() {
    return Futures.each(List.copyOf(logs.values()), LogWriter::durable);
  }

  /** The lowest number of a segment that may yet take a share. */
  public long openSlot() {
    return logs.values().stream().mapToLong(LogWriter::openNumber).reduce(opened, Math::min);
  }

  public CompletableFuture<Void> trim(long replayStart) {
    List<String> keys = new ArrayList<>();
    logs.values().forEach(log -> log.takeKeysBelow(replayStart, keys));
    return context.storage().delete(keys);
  }
}
