package dev.firth.client;

import static java.util.stream.Collectors.toUnmodifiableMap;

import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Notices that a cluster has gone back to an older copy of its store: a table lacks one of the
 * client's {@link LatestWrites}, or gives it an offset again. The latter also shows a store that
 * went back under running nodes.
 */
final class RestoreWatch {
  private static final class Reached {
    long write = -1;
    long endOffset;
  }

  private record Bucket(TableRef table, int number) {}

  private final Map<Bucket, Reached> byBucket = new HashMap<>(2);
  private final Map<TableName, TableRef> lastWritten = new HashMap<>(2);
  private final Map<TableRef, LatestWrites> byTable;
  private final @Nullable Consumer<FirthException> onLoss;

  /** Without {@code onLoss}, the first write that is acknowledged after a loss fails. */
  RestoreWatch(@Nullable Consumer<FirthException> onLoss) {
    this(onLoss, new ConcurrentHashMap<>(2));
  }

  private RestoreWatch(
      @Nullable Consumer<FirthException> onLoss, Map<TableRef, LatestWrites> byTable) {
    this.onLoss = onLoss;
    this.byTable = byTable;
  }

  /** For a new session, which numbers its writes anew. Late acks of the old cannot mislead it. */
  synchronized RestoreWatch successor() {
    RestoreWatch next = new RestoreWatch(onLoss, byTable);
    byBucket.forEach((bucket, reached) -> next.reachedIn(bucket).endOffset = reached.endOffset);
    return next;
  }

  private Reached reachedIn(Bucket bucket) {
    return byBucket.computeIfAbsent(bucket, unused -> new Reached());
  }

  LatestWrites latestIn(TableRef table) {
    LatestWrites known = byTable.get(table);
    if (known != null) {
      return known;
    }
    Map<UUID, LatestWrites> earlier =
        byTable.entrySet().stream()
            .filter(one -> one.getKey().name().equals(table.name()))
            .collect(toUnmodifiableMap(one -> one.getKey().uuid(), Map.Entry::getValue));
    return byTable.computeIfAbsent(table, unused -> new LatestWrites(earlier));
  }

  /**
   * Takes the acks of the client's write with this number, and returns the failure to report if
   * earlier writes are gone.
   */
  synchronized Answer.@Nullable Refusal check(
      TableRef table, String id, long write, long madeAtNanos, List<Answer.Ack> acks) {
    LatestWrites latest = latestIn(table);
    String lost = latest.lost();
    String sign = lost == null ? null : "the table no longer has the acknowledged write " + lost;
    for (Answer.Ack ack : acks) {
      Reached reached = reachedIn(new Bucket(table, ack.bucket()));
      if (ack.duplicate() || write <= reached.write) {
        continue;
      }
      if (ack.offset() < reached.endOffset) {
        sign =
            "at offset %d of bucket %d, where earlier writes had reached %d"
                .formatted(ack.offset(), ack.bucket(), reached.endOffset);
      }
      reached.write = write;
      reached.endOffset = ack.offset() + ack.rows();
    }
    if (lost != null) {
      // The other buckets would report the same restore again.
      byBucket
          .entrySet()
          .removeIf(one -> one.getKey().table().equals(table) && one.getValue().write != write);
    }
    Answer.Refusal wentBack = null;
    if (sign != null) {
      wentBack = report(id, sign);
      latest.clear();
    }
    latest.add(id, acks.get(0), madeAtNanos);
    if (!table.equals(lastWritten.put(table.name(), table))) {
      latest.tookOver();
      // A restore may bring one of the name's other tables back, in place of this one.
      byTable.forEach(
          (other, its) -> {
            if (other.name().equals(table.name()) && !other.equals(table)) {
              its.gaveWayTo(table.uuid(), latest);
            }
          });
    }
    return wentBack;
  }

  private Answer.@Nullable Refusal report(String id, String sign) {
    String message =
        ("It was written, but %s. The cluster has gone back to an older copy of its store."
                + " Send the writes since that copy again under their IDs")
            .formatted(sign);
    if (onLoss == null) {
      return new Answer.Refusal(ErrorCode.CONFLICT, message);
    }
    onLoss.accept(new FirthException(ErrorCode.CONFLICT, "Write " + id + ": " + message));
    return null;
  }

  /** What a later process needs, to go on watching this table. */
  String save(TableRef table) {
    UUID watched = latestIn(table).unreported().orElse(table.uuid());
    List<String> lines = new ArrayList<>(List.of(watched.toString()));
    lines.addAll(latestIn(new TableRef(watched, table.name())).save());
    return String.join("\n", lines);
  }

  /** Gives the table that was watched, if any. */
  @Nullable UUID load(TableName name, String saved) {
    List<String> lines = saved.lines().toList();
    if (lines.isEmpty()) {
      return null;
    }
    UUID watched = UUID.fromString(lines.get(0));
    latestIn(new TableRef(watched, name)).load(lines.subList(1, lines.size()));
    return watched;
  }
}
