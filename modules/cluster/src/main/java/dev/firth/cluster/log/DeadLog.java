package dev.firth.cluster.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.rowformat.LoggedRows;
import dev.firth.runtime.Batched;
import dev.firth.runtime.Crc;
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
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Another incarnation's log, as an heir reads and seals it, or as others read it. What it reads is
 * kept for reuse, within bounds: segments' bytes by the {@link ReplayMemory}, and the indexes of a
 * long log by forgetting what is spent.
 */
public final class DeadLog {
  /** Enough for the index of all but the busiest segments, and for the whole of a quiet one. */
  static final int FIRST_READ_BYTES = 192 << 10;

  /** How far past the recorded position the log may have grown between two heartbeats. */
  private static final int PROBE_SLOTS = 16;

  /** So many slots are read at a time. They are 15 s of log, and a well owner leaves fewer. */
  public static final int WAVE_SLOTS = 256;

  /** Tables with less than this are read together, in one request for each segment. */
  private static final int SMALL_PART_BYTES = 128 << 10;

  /**
   * A sealed log.
   *
   * @param end the slot of its lowest seal
   * @param parts everything from the replay start to the seal that may not be spent, in order
   */
  public record Sealed(long end, List<Part> parts) {}

  /**
   * With damage, the segment's parts come from its trailer, and have no rows to give.
   *
   * @param smallStart where the small parts begin, which take {@code smallLength} between them
   */
  private record Read(
      Segment segment, int smallStart, int smallLength, @Nullable DamagedException damage) {
    Read without(Predicate<Part> unwanted) {
      List<Part> rest = segment.parts().stream().filter(unwanted.negate()).toList();
      return new Read(new Segment(segment.seal(), rest), smallStart, smallLength, damage);
    }
  }

  private final Loop loop;
  private final Storage storage;
  private final String incarnation;
  private final ReplayMemory memory;
  private final Function<List<Part>, CompletableFuture<Predicate<Part>>> spent;

  /** A slot keeps its first reading, sound or not, since its parts may have been given out. */
  private final NavigableMap<Long, Read> slots = new TreeMap<>();

  /** The reads under way of slots that are known to have held data, which a later one can share. */
  private final Map<Long, CompletableFuture<Void>> reading = new HashMap<>();

  private final Map<Long, byte[]> fronts = new HashMap<>();
  private final Map<Long, CompletableFuture<byte[]>> smallParts = new HashMap<>();

  /** The slots from the first up to the second hold data, even those that have been forgotten. */
  private long siftedFrom;

  private long siftedTo;
  private long lastSeenEmpty = -1;
  private long heardEnd = -1;

  /** A reading of a few slots, whose memory the caller accounts for. */
  public DeadLog(Loop loop, Storage storage, String incarnation) {
    this(
        loop,
        storage,
        incarnation,
        new ReplayMemory(Long.MAX_VALUE),
        _ -> completedFuture(_ -> false));
  }

  /** {@code spent} is given parts of a long log, and says which of them nobody will need. */
  public DeadLog(
      Loop loop,
      Storage storage,
      String incarnation,
      ReplayMemory memory,
      Function<List<Part>, CompletableFuture<Predicate<Part>>> spent) {
    this.loop = loop;
    this.storage = storage;
    this.incarnation = incarnation;
    this.memory = memory;
    this.spent = spent;
  }

  public String incarnation() {
    return incarnation;
  }

  /** Reads the indexes that are there now, which harms nothing if the writer turns out alive. */
  public CompletableFuture<List<Part>> peek(long replayStart, long position) {
    long limit = Math.max(position, firstUnread(replayStart)) + PROBE_SLOTS;
    CompletableFuture<List<Part>> parts = new CompletableFuture<>();
    readWaves(replayStart, position, limit, parts);
    return parts;
  }

  /** Reads the parts that some tables have in a slot below the replay start. */
  public CompletableFuture<List<Part>> kept(long slot, Set<TableRef> tables) {
    boolean known = slots.containsKey(slot);
    return (known ? Futures.done() : readSlot(slot, 0))
        .thenApply(
            _ -> {
              if (!(slots.get(slot) instanceof Read read)) {
                throw DamagedException.missing(Segment.key(incarnation, slot));
              }
              Read theirs = read.without(part -> !tables.contains(part.table()));
              slots.put(slot, known ? read : theirs);
              return theirs.segment().parts();
            })
        .whenComplete(
            (_, error) -> tables.forEach(table -> storage.damage().report(table.name(), error)));
  }

  /**
   * Seals the log of a frozen record, at the first empty slot. Every slot from the replay start up
   * to the seal has then been seen occupied, so no hole can fill later and revive what lies beyond.
   */
  public CompletableFuture<Sealed> seal(long replayStart, long position) {
    long end = firstUnread(replayStart);
    if (end >= position && (slots.containsKey(end) || end == heardEnd)) {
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
              if (reached >= position) {
                return Futures.done();
              }
              // A drop may have put a seal in the place of the lost segment.
              slots.remove(reached);
              return keepCopy(reached, DamagedException.missing(Segment.key(incarnation, reached)));
            })
        .whenComplete((_, error) -> storage.damage().report(null, error))
        .thenCompose(_ -> seal(replayStart, position));
  }

  /**
   * Seals a log whose record cannot be read, and answers with the lowest seal's slot. Only the
   * record could tell a lost segment, which its writer has passed, from one that has yet to land.
   * So every gap gets a seal, and so does the end. The lowest is put last, and shows that the rest
   * are there.
   *
   * @param from a slot that the log has reached, and from which on it has not been trimmed
   */
  public static CompletableFuture<Long> sealAsListed(
      Storage storage, String incarnation, long from) {
    return storage
        .list(Segment.prefix(incarnation))
        .thenCompose(
            all -> {
              List<Long> empty = new ArrayList<>();
              long last = all.isEmpty() ? from : Segment.slot(all.getLast());
              long first = Math.max(from, last - LogWriter.MOST_SLOTS_AHEAD);
              long next = first;
              for (Listed object : all.stream().filter(it -> Segment.slot(it) >= first).toList()) {
                long slot = Segment.slot(object);
                LongStream.range(next, slot).forEach(empty::add);
                if (Segment.isSeal(object) && empty.isEmpty()) {
                  return completedFuture(slot);
                }
                next = slot + 1;
              }
              empty.add(next);
              return Batched.each(
                      empty.subList(1, empty.size()),
                      Batched.RECORDS,
                      slot -> putSeal(storage, incarnation, slot))
                  .thenCompose(_ -> putSeal(storage, incarnation, empty.getFirst()))
                  .thenCompose(_ -> sealAsListed(storage, incarnation, from));
            });
  }

  private static CompletableFuture<Void> putSeal(Storage storage, String incarnation, long slot) {
    return storage.put(Segment.key(incarnation, slot), Segment.encodeSeal(slot));
  }

  /** Takes another heir's word for where {@link #seal} has found or put the seal. */
  public void sealedAt(long end) {
    heardEnd = end;
  }

  /**
   * Reads some parts' shares, and checks each against its digest. A live log's writer may have
   * deleted the segment since, so only the caller can tell whether a failure is damage.
   */
  public CompletableFuture<List<LoggedRows>> rows(List<Part> parts) {
    return Futures.map(parts, this::bytes)
        .thenCompose(
            read ->
                loop.compute(
                    () ->
                        IntStream.range(0, parts.size())
                            .boxed()
                            .flatMap(i -> shares(parts.get(i), read.get(i)).stream())
                            .toList()));
  }

  /** Names the segment that makes a part {@linkplain Part#isUnreadable unreadable} as damage. */
  public void reportDamage(Part part) {
    if (slots.get(part.slot()) instanceof Read read) {
      storage.damage().report(part.table().name(), read.damage());
    }
  }

  /** Reads a table's parts in some slots, each of which must have any. */
  public CompletableFuture<List<Part>> parts(TableRef table, List<Long> named) {
    return Futures.each(named, slot -> readSlot(slot, 0))
        .thenApply(_ -> named.stream().flatMap(slot -> partsIn(slot, table).stream()).toList());
  }

  /** Reads some of a table's parts, and gives them their true offsets. */
  public CompletableFuture<List<Part>> named(TableRef table, List<PartRef> refs) {
    return Futures.each(
            refs.stream().map(ref -> ref.id().slot()).distinct().toList(),
            slot -> readSlot(slot, 0))
        .thenApply(_ -> refs.stream().map(ref -> part(table, ref)).toList());
  }

  private Part part(TableRef table, PartRef ref) {
    long slot = ref.id().slot();
    return partsIn(slot, table).stream()
        .filter(part -> part.id().equals(ref.id()))
        .findAny()
        .orElseThrow(() -> DamagedException.missing(Segment.key(incarnation, slot)))
        .skipping(ref.skipped());
  }

  private List<Part> partsIn(long slot, TableRef table) {
    List<Part> found =
        parts(slot, slot + 1).stream().filter(part -> part.table().equals(table)).toList();
    if (found.isEmpty()) {
      throw DamagedException.missing(Segment.key(incarnation, slot));
    }
    return found;
  }

  /** The slot that the last {@link #peek} found empty or sealed, if it came so far. */
  public OptionalLong peekedEnd(long replayStart) {
    long end = firstUnread(replayStart);
    return end == lastSeenEmpty || slots.containsKey(end)
        ? OptionalLong.of(end)
        : OptionalLong.empty();
  }

  /** Whether the slot holds no segment now. It may have been deleted, or hold the seal. */
  public CompletableFuture<Boolean> lacksSegment(long slot) {
    return storage
        .getRange(Segment.key(incarnation, slot), 0, Segment.HEADER_BYTES + 1)
        .thenApply(found -> found.isEmpty() || found.get().bytes().length == Segment.HEADER_BYTES);
  }

  /** The segments of all logs, without the seals. */
  public static CompletableFuture<List<Listed>> segments(Storage storage) {
    return storage
        .list(Segment.PREFIX)
        .thenApply(found -> found.stream().filter(object -> !Segment.isSeal(object)).toList());
  }

  /** Deletes a retired incarnation's log, but for the seals, which must outlast its writer. */
  public static CompletableFuture<Void> erase(Storage storage, String incarnation, long end) {
    return storage
        .list(Segment.prefix(incarnation))
        .thenCompose(
            found ->
                storage.delete(
                    found.stream()
                        .filter(it -> Segment.slot(it) != end && !Segment.isSeal(it))
                        .map(Listed::key)
                        .toList()));
  }

  private void readWaves(
      long replayStart, long position, long limit, CompletableFuture<List<Part>> parts) {
    long from = firstUnread(replayStart);
    long to = Math.min(limit, from + WAVE_SLOTS);
    List<Long> unread =
        LongStream.range(from, to).boxed().filter(s -> !slots.containsKey(s)).toList();
    Futures.on(
        Futures.each(unread, slot -> readSlot(slot, position))
            .thenCompose(
                _ -> position - replayStart > WAVE_SLOTS ? sift(replayStart) : Futures.done()),
        _ -> {
          long end = firstUnread(replayStart);
          if (end >= to && to < limit && !slots.containsKey(end)) {
            readWaves(replayStart, position, limit, parts);
          } else {
            lastSeenEmpty = end < to ? end : -1;
            parts.complete(parts(replayStart, end));
          }
        },
        parts::completeExceptionally);
  }

  /** Forgets the spent parts of the slots that have been read in an unbroken run. */
  private CompletableFuture<Void> sift(long replayStart) {
    long from = isSifted(replayStart) ? siftedTo : replayStart;
    long to = firstUnread(from);
    Map<Long, Read> reads = new TreeMap<>(slots.subMap(from, to));
    return spent
        .apply(parts(from, to))
        .thenAccept(
            isSpent -> {
              // Another reading may have got further meanwhile.
              if (to <= siftedTo) {
                return;
              }
              reads.forEach((slot, read) -> slots.put(slot, read.without(isSpent)));
              slots.subMap(from, to).values().removeIf(read -> read.segment().parts().isEmpty());
              siftedFrom = from <= siftedTo ? siftedFrom : from;
              siftedTo = to;
            });
  }

  private boolean isSifted(long slot) {
    return slot >= siftedFrom && slot < siftedTo;
  }

  private List<LoggedRows> shares(Part part, ByteBuffer bytes) {
    List<LoggedRows> shares = new ArrayList<>();
    for (Entry entry : part.entries()) {
      if (entry.isClaim()) {
        continue;
      }
      shares.add(Section.take(entry, bytes, part.wallMs()));
      if (Crc.of(shares.getLast().bytes()) != entry.checksum()) {
        throw Segment.corrupt(
            Segment.key(incarnation, part.slot()),
            "the rows of %s, bucket %d, offset %d fail their checksum"
                .formatted(part.table(), entry.bucket(), entry.offset()));
      }
    }
    return shares;
  }

  private CompletableFuture<ByteBuffer> bytes(Part part) {
    long slot = part.slot();
    Read read = slots.get(slot);
    if (read != null && read.damage() != null) {
      return CompletableFuture.failedFuture(read.damage());
    }
    int position = Math.toIntExact(part.position());
    if (fronts.get(slot) instanceof byte[] front && position + part.length() <= front.length) {
      return completedFuture(ByteBuffer.wrap(front, position, part.length()));
    }
    if (read == null || position + part.length() > read.smallStart() + read.smallLength()) {
      return range(slot, position, part.length()).thenApply(ByteBuffer::wrap);
    }
    CompletableFuture<byte[]> small = smallParts.get(slot);
    if (small == null) {
      small = range(slot, read.smallStart(), read.smallLength());
      memory.cache(smallParts, slot, small, read.smallLength());
    }
    return small.thenApply(
        bytes -> ByteBuffer.wrap(bytes, position - read.smallStart(), part.length()));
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
    if (reading.get(slot) instanceof CompletableFuture<Void> underWay) {
      return underWay;
    }
    CompletableFuture<Void> read =
        memory.read(FIRST_READ_BYTES / loop.scale(), () -> readFront(slot, position));
    if (slot < position) {
      reading.put(slot, read);
      var _ = read.whenComplete((_, _) -> reading.remove(slot));
    }
    return read;
  }

  private CompletableFuture<Void> readFront(long slot, long position) {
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
    return SegmentTrailer.readCopy(storage, incarnation, slot)
        .thenAccept(parts -> keepDamaged(slot, parts, damage));
  }

  private void keepDamaged(long slot, Optional<List<Part>> parts, DamagedException damage) {
    slots.putIfAbsent(
        slot, new Read(new Segment(false, parts.orElseThrow(() -> damage)), 0, 0, damage));
  }

  private CompletableFuture<Void> keep(long slot, Blob front) {
    return loop.compute(() -> Segment.decode(Segment.key(incarnation, slot), slot, front))
        .thenAccept(
            segment -> {
              List<Part> parts = segment.parts();
              int start = parts.isEmpty() ? 0 : Math.toIntExact(parts.getFirst().position());
              Map<TableRef, Integer> tableBytes = new HashMap<>();
              parts.forEach(part -> tableBytes.merge(part.table(), part.length(), Integer::sum));
              int length =
                  tableBytes.values().stream().filter(this::isSmall).reduce(0, Integer::sum);
              if (slots.putIfAbsent(slot, new Read(segment, start, length, null)) == null) {
                memory.cache(fronts, slot, front.bytes(), front.bytes().length);
              }
            });
  }

  /** The first slot that is not known to hold data: a seal, or one unread or empty. */
  private long firstUnread(long from) {
    long slot = isSifted(from) ? siftedTo : from;
    while (slots.get(slot) instanceof Read read && !read.segment().seal()) {
      slot++;
    }
    return slot;
  }

  private List<Part> parts(long from, long to) {
    return slots.subMap(from, to).values().stream()
        .flatMap(read -> read.segment().parts().stream())
        .toList();
  }

  private boolean isSmall(int partBytes) {
    return partBytes < SMALL_PART_BYTES / loop.scale();
  }
}
