package dev.firth.cluster.log;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.rows.LoggedRows;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.store.Blob;
import dev.firth.store.DamagedException;
import dev.firth.store.Listed;
import dev.firth.store.Storage;
import dev.firth.wire.TableRef;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Another incarnation's log, as an heir reads and seals it, or as a helper reads it. What it reads
 * is kept for reuse.
 */
public final class DeadLog {
  /** Enough for the index of all but the busiest segments, and for the whole of a quiet one. */
  private static final int FIRST_READ_BYTES = 192 << 10;

  /** How far past the recorded position the log may have grown between two heartbeats. */
  private static final int PROBE_SLOTS = 16;

  /** Parts below this size are read together, in one request for each segment. */
  private static final int SMALL_PART_BYTES = 128 << 10;

  /**
   * A sealed log.
   *
   * @param end the slot of its lowest seal
   * @param parts everything from the replay start to the seal, in order
   */
  public record Sealed(long end, List<Part> parts) {}

  /** With damage, the segment's parts come from its trailer, and have no rows to give. */
  private record Read(Segment segment, byte[] front, @Nullable DamagedException damage) {}

  private final Loop loop;
  private final Storage storage;
  private final String incarnation;

  /** A slot keeps its first reading, sound or not, since its parts may have been given out. */
  private final Map<Long, Read> slots = new HashMap<>();

  private final Map<Long, CompletableFuture<byte[]>> smallParts = new HashMap<>();
  private long lastSeenEmpty = -1;
  private long heardEnd = -1;

  public DeadLog(Loop loop, Storage storage, String incarnation) {
    this.loop = loop;
    this.storage = storage;
    this.incarnation = incarnation;
  }

  public String incarnation() {
    return incarnation;
  }

  /** Reads the indexes that are there now, which harms nothing if the writer turns out alive. */
  public CompletableFuture<List<Part>> peek(long replayStart, long position) {
    long limit = Math.max(position, firstUnread(replayStart)) + PROBE_SLOTS;
    List<Long> unread =
        LongStream.range(replayStart, limit).boxed().filter(s -> !slots.containsKey(s)).toList();
    return Futures.each(unread, slot -> readSlot(slot, position))
        .thenApply(
            _ -> {
              long end = firstUnread(replayStart);
              lastSeenEmpty = end < limit ? end : -1;
              return parts(replayStart, end);
            });
  }

  /**
   * Seals the log of a frozen record, at the first empty slot. Every slot from the replay start up
   * to the seal has then been seen occupied, so no hole can fill later and revive what lies beyond.
   */
  public CompletableFuture<Sealed> seal(long replayStart, long position) {
    long end = firstUnread(replayStart);
    if (slots.containsKey(end) || end == heardEnd) {
      return completedFuture(new Sealed(end, parts(replayStart, end)));
    }
    if (end == lastSeenEmpty && end >= position) {
      lastSeenEmpty = -1;
      return storage
          .createLarge(Segment.key(incarnation, end), Segment.encodeSeal(end))
          .thenCompose(
              won ->
                  won
                      ? completedFuture(new Sealed(end, parts(replayStart, end)))
                      : readSlot(end, position).thenCompose(_ -> seal(replayStart, position)));
    }
    return peek(replayStart, position)
        .thenCompose(
            _ -> {
              long reached = firstUnread(replayStart);
              return reached < position
                  ? keepCopy(reached, DamagedException.missing(Segment.key(incarnation, reached)))
                  : Futures.done();
            })
        .whenComplete((_, error) -> storage.damage().report(null, error))
        .thenCompose(_ -> seal(replayStart, position));
  }

  /** Takes another heir's word for where {@link #seal} has found or put the seal. */
  public void sealedAt(long end) {
    heardEnd = end;
  }

  /** Reads a part's shares, and checks each against its digest. */
  public CompletableFuture<List<LoggedRows>> rows(Part part) {
    return bytes(part)
        .thenCompose(bytes -> loop.compute(() -> shares(part, bytes)))
        .whenComplete((_, error) -> storage.damage().report(part.table().name(), error));
  }

  /**
   * Reads a table's shares in one segment of a live log. Its writer may have deleted that since, so
   * a failure is no sign of damage.
   */
  public CompletableFuture<List<LoggedRows>> rows(TableRef table, long slot) {
    return readSlot(slot, 0)
        .thenCompose(
            _ -> {
              Part part =
                  Optional.ofNullable(slots.get(slot)).stream()
                      .flatMap(read -> read.segment().parts().stream())
                      .filter(found -> found.table().equals(table))
                      .findAny()
                      .orElseThrow(() -> DamagedException.missing(Segment.key(incarnation, slot)));
              return bytes(part).thenCompose(bytes -> loop.bulk(() -> shares(part, bytes)));
            });
  }

  /** The segments of all logs, without the seals. */
  public static CompletableFuture<List<Listed>> segments(Storage storage) {
    return storage
        .list(Segment.PREFIX)
        .thenApply(
            found ->
                found.stream().filter(object -> object.size() > Segment.HEADER_BYTES).toList());
  }

  /** Deletes a retired incarnation's log, but for the seal, which must outlast its writer. */
  public static CompletableFuture<Void> erase(Storage storage, String incarnation, long end) {
    String seal = Segment.key(incarnation, end);
    return storage
        .list(Segment.prefix(incarnation))
        .thenCompose(
            found ->
                storage.delete(
                    found.stream().map(Listed::key).filter(key -> !key.equals(seal)).toList()));
  }

  private List<LoggedRows> shares(Part part, ByteBuffer bytes) {
    List<LoggedRows> shares = new ArrayList<>();
    for (Entry entry : part.entries()) {
      shares.add(Section.take(entry, bytes));
      if (Entry.digestOf(shares.getLast().bytes()) != entry.digest()) {
        throw Segment.corrupt(
            Segment.key(incarnation, part.slot()),
            "the rows of %s, bucket %d, offset %d fail their checksum"
                .formatted(part.table(), entry.bucket(), entry.offset()));
      }
    }
    return shares;
  }

  private CompletableFuture<ByteBuffer> bytes(Part part) {
    Read read = requireNonNull(slots.get(part.slot()));
    if (read.damage() != null) {
      return CompletableFuture.failedFuture(read.damage());
    }
    int position = Math.toIntExact(part.position());
    if (position + part.length() <= read.front().length) {
      return completedFuture(ByteBuffer.wrap(read.front(), position, part.length()));
    }
    if (!isSmall(part.length())) {
      return range(part.slot(), position, part.length()).thenApply(ByteBuffer::wrap);
    }
    List<Part> parts = read.segment().parts();
    int start = Math.toIntExact(parts.getFirst().position());
    int length = parts.stream().mapToInt(Part::length).filter(this::isSmall).sum();
    return smallParts
        .computeIfAbsent(part.slot(), slot -> range(slot, start, length))
        .thenApply(bytes -> ByteBuffer.wrap(bytes, position - start, part.length()));
  }

  private CompletableFuture<byte[]> range(long slot, long position, int length) {
    String key = Segment.key(incarnation, slot);
    return storage
        .getRange(key, position, length)
        .thenApply(
            found ->
                Optional.of(found.orElseThrow(() -> DamagedException.missing(key)).bytes())
                    .filter(bytes -> bytes.length == length)
                    .orElseThrow(() -> Segment.corrupt(key, "it is cut short")));
  }

  /** The slots below {@code position} are known to have held data. */
  private CompletableFuture<Void> readSlot(long slot, long position) {
    String key = Segment.key(incarnation, slot);
    return storage
        .getRange(key, 0, FIRST_READ_BYTES / loop.scale())
        .thenCompose(
            first -> {
              int needed = first.map(blob -> Segment.frontBytes(key, blob.bytes())).orElse(0);
              return needed > FIRST_READ_BYTES / loop.scale()
                  ? storage.getRange(key, 0, needed)
                  : completedFuture(first);
            })
        .thenCompose(front -> front.isEmpty() ? Futures.done() : keep(slot, front.get()))
        .exceptionallyCompose(
            error ->
                Futures.cause(error) instanceof DamagedException damage
                    ? keepTrailer(slot, position, damage)
                    : CompletableFuture.failedFuture(error));
  }

  /** Learns which buckets a segment with a corrupt index stops, so that the others can go on. */
  private CompletableFuture<Void> keepTrailer(long slot, long position, DamagedException damage) {
    return SegmentTrailer.read(storage, damage.key(), slot)
        .thenCompose(
            parts ->
                // A later slot may hold a damaged seal, which the writer's next segment knows
                // nothing of.
                parts.isEmpty() && slot < position
                    ? keepCopy(slot, damage)
                    : Futures.done().thenRun(() -> keepDamaged(slot, parts, damage)));
  }

  private CompletableFuture<Void> keepCopy(long slot, DamagedException damage) {
    return SegmentTrailer.readCopy(storage, Segment.key(incarnation, slot + 1), slot)
        .thenAccept(parts -> keepDamaged(slot, parts, damage));
  }

  private void keepDamaged(long slot, Optional<List<Part>> parts, DamagedException damage) {
    slots.putIfAbsent(
        slot, new Read(new Segment(false, parts.orElseThrow(() -> damage)), new byte[0], damage));
  }

  private CompletableFuture<Void> keep(long slot, Blob front) {
    return loop.compute(() -> Segment.decode(Segment.key(incarnation, slot), slot, front))
        .thenAccept(segment -> slots.putIfAbsent(slot, new Read(segment, front.bytes(), null)));
  }

  /** The first slot that is not known to hold data: a seal, or one unread or empty. */
  private long firstUnread(long from) {
    long slot = from;
    while (slots.get(slot) instanceof Read read && !read.segment().seal()) {
      slot++;
    }
    return slot;
  }

  private List<Part> parts(long from, long to) {
    return LongStream.range(from, to)
        .mapToObj(slot -> requireNonNull(slots.get(slot)))
        .flatMap(read -> read.segment().parts().stream())
        .toList();
  }

  private boolean isSmall(int partBytes) {
    return partBytes < SMALL_PART_BYTES / loop.scale();
  }
}
