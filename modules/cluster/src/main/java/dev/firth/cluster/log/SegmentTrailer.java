package dev.firth.cluster.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.firth.runtime.Crc;
import dev.firth.store.Blob;
import dev.firth.store.Listed;
import dev.firth.store.Storage;
import dev.firth.wire.Basis;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * A redundant list of the buckets that a segment changes, stored at its end and again in the next
 * segment. It is read only when the index is corrupt or the segment is missing, so that only those
 * buckets have to stop.
 */
public final class SegmentTrailer {
  /** The trailer ends with its segment's slot, its own length and its checksum. */
  static final int END_BYTES = Long.BYTES + 2 * Integer.BYTES;

  /** Far more than the tables of any segment take. It bounds what a corrupt length can cost. */
  private static final int MAX_BYTES = 16 << 20;

  private static final int TABLE_FIXED_BYTES = 2 * Long.BYTES + 2 * Short.BYTES;

  private SegmentTrailer() {}

  static byte[] encode(long slot, List<Section> sections) {
    Map<TableRef, BitSet> tables = new LinkedHashMap<>();
    sections.forEach(
        section ->
            tables.computeIfAbsent(section.table(), _ -> new BitSet()).or(section.buckets()));
    int length = END_BYTES;
    for (var table : tables.entrySet()) {
      length += tableBytes(table.getKey(), table.getValue().length());
    }
    ByteBuffer out = ByteBuffer.allocate(length);
    tables.forEach(
        (table, written) -> {
          out.putLong(table.uuid().getMostSignificantBits())
              .putLong(table.uuid().getLeastSignificantBits());
          Segment.putText(out, table.name().toString());
          byte[] buckets = written.toByteArray();
          out.putShort((short) buckets.length).put(buckets);
        });
    out.putLong(slot).putInt(length);
    return out.putInt(Crc.of(out.slice(0, length - Integer.BYTES))).array();
  }

  /**
   * Reads the trailer of a slot from the end of its segment.
   *
   * @see #decode
   */
  static CompletableFuture<Optional<List<Part>>> read(Storage storage, String key, long slot) {
    return endingAt(storage, key, 0).thenApply(trailer -> decode(slot, trailer));
  }

  /** Whether a segment has a part of one of these tables, or no sound trailer to tell. */
  public static CompletableFuture<Boolean> mayName(
      Storage storage, Listed segment, Set<TableRef> tables) {
    return read(storage, segment.key(), Segment.slot(segment))
        .thenApply(
            parts ->
                parts.isEmpty()
                    || parts.get().stream().map(Part::table).anyMatch(tables::contains));
  }

  /** As {@link #read}, from the copy in the next segment that is no filler. */
  static CompletableFuture<Optional<List<Part>>> readCopy(
      Storage storage, String incarnation, long slot) {
    return copyIn(storage, incarnation, slot + 1)
        .thenApply(
            copy ->
                // A copy of an earlier slot's trailer shows that this slot held a filler.
                isSound(copy) && slotOf(copy) < slot ? Optional.of(List.of()) : decode(slot, copy));
  }

  private static CompletableFuture<byte[]> copyIn(Storage storage, String incarnation, long slot) {
    String key = Segment.key(incarnation, slot);
    return endingAt(storage, key, 0)
        .thenCompose(
            own -> {
              if (isSound(own) && slotOf(own) != slot) {
                // A segment under the wrong key says nothing about the slots before that key.
                return CompletableFuture.completedFuture(new byte[0]);
              }
              boolean filler = isSound(own) && own.length == END_BYTES;
              return filler
                  ? copyIn(storage, incarnation, slot + 1)
                  : endingAt(storage, key, own.length);
            });
  }

  private static boolean isSound(byte[] trailer) {
    ByteBuffer in = ByteBuffer.wrap(trailer);
    int checksumAt = trailer.length - Integer.BYTES;
    return trailer.length >= END_BYTES && in.getInt(checksumAt) == Crc.of(in.slice(0, checksumAt));
  }

  private static long slotOf(byte[] trailer) {
    return ByteBuffer.wrap(trailer).getLong(trailer.length - END_BYTES);
  }

  /** What claims to be a trailer that ends so many bytes before its object does. */
  private static CompletableFuture<byte[]> endingAt(Storage storage, String key, int skipped) {
    return last(storage, key, END_BYTES, skipped)
        .thenCompose(
            end -> last(storage, key, Math.clamp(claimedLength(end), 1, MAX_BYTES), skipped));
  }

  private static CompletableFuture<byte[]> last(
      Storage storage, String key, int length, int skipped) {
    return storage
        .getRange(key, -(length + skipped), length + skipped)
        .thenApply(found -> found.map(Blob::bytes).orElseGet(() -> new byte[0]))
        .thenApply(bytes -> Arrays.copyOf(bytes, Math.max(0, bytes.length - skipped)));
  }

  /** How long the trailer says that it is, from its last bytes. It may be nonsense. */
  private static int claimedLength(byte[] end) {
    return end.length < END_BYTES ? 0 : ByteBuffer.wrap(end).getInt(end.length - 2 * Integer.BYTES);
  }

  /**
   * Parts that stand for the segment's unknown shares, or nothing if this is no sound trailer. Each
   * bucket gets an entry that no head can cover, so its rescue must ask for the rows, and fail.
   */
  private static Optional<List<Part>> decode(long slot, byte[] trailer) {
    ByteBuffer in = ByteBuffer.wrap(trailer);
    if (!isSound(trailer) || slotOf(trailer) != slot) {
      return Optional.empty();
    }
    List<Part> parts = new ArrayList<>();
    while (in.remaining() > END_BYTES) {
      TableRef table =
          new TableRef(new UUID(in.getLong(), in.getLong()), TableName.parse(Segment.getText(in)));
      byte[] buckets = new byte[in.getShort()];
      in.get(buckets);
      // Only a bundle began here. The first bucket stands in, so that the damage is reported.
      List<Entry> unknown =
          BitSet.valueOf(buckets.length == 0 ? new byte[] {1} : buckets).stream()
              .mapToObj(
                  bucket ->
                      new Entry(
                          bucket, 1, Entry.UNKNOWN_OFFSET, 0, 0, Basis.NO_SPEC, 0, 0, 0, 0, ""))
              .toList();
      parts.add(
          new Part(
              table, new PartRef(new PartId(slot, 0), Map.of()), 0, 0, null, null, 0, 0, unknown));
    }
    return Optional.of(parts);
  }

  private static int tableBytes(TableRef table, int bucketBits) {
    int nameBytes = table.name().toString().getBytes(UTF_8).length;
    return TABLE_FIXED_BYTES + nameBytes + Math.ceilDiv(bucketBits, Byte.SIZE);
  }
}
