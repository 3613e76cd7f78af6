package dev.firth.cluster.log;

import dev.firth.runtime.Crc;
import dev.firth.runtime.Json;
import dev.firth.runtime.SummedBody;
import dev.firth.store.Blob;
import dev.firth.store.DamagedException;
import dev.firth.store.Listed;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The format of a log's objects: a header, an index of every share, then the rows, table by table,
 * the {@link SegmentTrailer} of the segment before, and its own. A seal is a header alone. See
 * docs/storage-format.md.
 *
 * @param parts where each table's shares lie, in the order stored
 */
public record Segment(boolean seal, List<Part> parts) {
  public static final String PREFIX = "logs/";
  public static final int HEADER_BYTES = 24;

  private static final int MAGIC = 0x46544c47;
  private static final short FORMAT = 3;

  /** In this format of release 0.3.0, each part has room for a {@link Round}. */
  private static final short FORMAT_WITH_ROUNDS = 2;

  private static final byte[] NO_NOTE = new byte[0];

  /** A round's number has the low bits of a long, and the count of its parts the rest. */
  private static final int NUMBER_BITS = 48;

  private static final short DATA = 0;
  private static final short SEAL = 1;
  private static final int SLOT_AT = 8;
  private static final int INDEX_LENGTH_AT = 16;
  private static final int CHECKSUM_AT = 20;
  private static final int PART_FIXED_BYTES = 38;

  public static String prefix(String incarnation) {
    return PREFIX + incarnation + "/";
  }

  static String key(String incarnation, long slot) {
    return prefix(incarnation) + HexFormat.of().toHexDigits(slot);
  }

  /** The incarnation whose segment this is. Its holdings' keys name it in the same place. */
  public static String writer(Listed object) {
    return object.key().split("/", 3)[1];
  }

  public static long slot(Listed object) {
    return HexFormat.fromHexDigitsToLong(object.key().split("/", 3)[2]);
  }

  public static boolean isSeal(Listed object) {
    return object.size() == HEADER_BYTES;
  }

  /** Whether this is a segment without rows. */
  public static boolean isFiller(Listed object) {
    return object.size() == HEADER_BYTES + SegmentTrailer.END_BYTES;
  }

  static ByteBuf encodeSeal(long slot) {
    return Unpooled.wrappedBuffer(finish(header(FORMAT, SEAL, slot, 0)));
  }

  /**
   * Encodes a segment that shares the sections' chunks. The caller releases it.
   *
   * @param trailers the previous segment's, if there is one, and this one's
   */
  static ByteBuf encode(
      long slot, List<Section> sections, ByteBufAllocator allocator, byte[]... trailers) {
    // Small tables go first and together, so that an heir reads them all in one request.
    Map<TableRef, Integer> tableBytes = new HashMap<>();
    sections.forEach(
        section -> tableBytes.merge(section.table(), section.rowBytes(), Integer::sum));
    List<Section> bySize =
        sections.stream()
            .sorted(
                Comparator.comparing((Section section) -> tableBytes.get(section.table()))
                    .thenComparing(section -> section.table().uuid()))
            .toList();
    List<byte[]> notes =
        bySize.stream()
            .map(section -> section.note() == null ? NO_NOTE : Json.write(section.note()))
            .toList();
    int indexBytes = notes.stream().mapToInt(note -> note.length).sum();
    for (Section section : bySize) {
      int nameBytes = section.table().name().toString().getBytes(StandardCharsets.UTF_8).length;
      indexBytes += PART_FIXED_BYTES + nameBytes + section.entries().remaining();
    }
    ByteBuffer front = header(FORMAT, DATA, slot, indexBytes);
    for (int i = 0; i < bySize.size(); i++) {
      Section section = bySize.get(i);
      UUID uuid = section.table().uuid();
      front.putLong(uuid.getMostSignificantBits()).putLong(uuid.getLeastSignificantBits());
      putText(front, section.table().name().toString());
      front.putInt(notes.get(i).length).put(notes.get(i));
      front.putLong(section.wallMs()).putInt(section.rowBytes());
      front.putInt(section.entries().remaining()).put(section.entries());
    }
    SummedBody body = new SummedBody(allocator);
    body.add(allocator.ioBuffer(front.capacity()).writeBytes(finish(front)));
    bySize.forEach(section -> section.addRowsTo(body));
    ByteBuf end = allocator.ioBuffer(Arrays.stream(trailers).mapToInt(t -> t.length).sum());
    Arrays.stream(trailers).forEach(end::writeBytes);
    body.add(end);
    return body;
  }

  /** How many leading bytes {@link #decode} needs, judged from the header. */
  static int frontBytes(String key, byte[] start) {
    ByteBuffer in = checkHeader(key, start);
    int indexBytes = in.getInt(INDEX_LENGTH_AT);
    if (indexBytes < 0 || indexBytes > Integer.MAX_VALUE - HEADER_BYTES) {
      throw corrupt(key, "its index has an impossible length");
    }
    return HEADER_BYTES + indexBytes;
  }

  static boolean isSeal(String key, byte[] start) {
    return checkHeader(key, start).getShort(6) != DATA;
  }

  /** A segment that is cut short behind its index passes, so that only the rows it lacks fail. */
  static Segment decode(String key, long slot, Blob front) {
    int frontBytes = frontBytes(key, front.bytes());
    if (frontBytes > front.bytes().length) {
      throw corrupt(key, "it ends inside its index");
    }
    ByteBuffer in = ByteBuffer.wrap(front.bytes(), 0, frontBytes);
    if (in.getInt(CHECKSUM_AT) != checksum(in, frontBytes)) {
      throw corrupt(key, "its index fails its checksum");
    }
    if (in.getLong(SLOT_AT) != slot) {
      throw corrupt(key, "it belongs in slot " + in.getLong(SLOT_AT));
    }
    List<Part> parts = new ArrayList<>();
    long position = frontBytes;
    in.position(HEADER_BYTES);
    while (in.hasRemaining()) {
      parts.add(readPart(in, slot, position, parts.isEmpty() ? null : parts.getLast()));
      position += parts.getLast().length();
    }
    return new Segment(isSeal(key, front.bytes()), parts);
  }

  static FirthException corrupt(String key, String problem) {
    return DamagedException.corrupt(key, problem);
  }

  static void putText(ByteBuffer out, String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    out.putShort((short) bytes.length).put(bytes);
  }

  static String getText(ByteBuffer in) {
    byte[] bytes = new byte[Short.toUnsignedInt(in.getShort())];
    in.get(bytes);
    return new String(bytes, StandardCharsets.UTF_8);
  }

  static String skipText(ByteBuffer in) {
    int length = Short.toUnsignedInt(in.getShort());
    in.position(in.position() + length);
    return "";
  }

  /** A table's parts lie next to each other. */
  private static Part readPart(ByteBuffer in, long slot, long position, @Nullable Part previous) {
    TableRef table =
        new TableRef(new UUID(in.getLong(), in.getLong()), TableName.parse(getText(in)));
    int index = previous != null && previous.table().equals(table) ? previous.id().index() + 1 : 0;
    Round round = in.getShort(4) == FORMAT_WITH_ROUNDS ? readRound(in) : null;
    Note note = in.getShort(4) == FORMAT ? readNote(in) : null;
    long loggedWallMs = in.getLong();
    int rowBytes = in.getInt();
    int entryBytes = in.getInt();
    ByteBuffer entries = in.slice(in.position(), entryBytes);
    in.position(in.position() + entryBytes);
    return new Part(
        table,
        new PartRef(new PartId(slot, index), Map.of()),
        // The other parts of a bundle must be able to end a version at its very time.
        note == null ? loggedWallMs : loggedWallMs - 1,
        loggedWallMs,
        note,
        round,
        position,
        rowBytes,
        Entry.readAll(entries, in.getShort(4) == FORMAT));
  }

  private static @Nullable Note readNote(ByteBuffer in) {
    byte[] note = new byte[in.getInt()];
    in.get(note);
    return note.length == 0 ? null : Json.read(note, Note.class);
  }

  private static @Nullable Round readRound(ByteBuffer in) {
    long term = in.getLong();
    long number = in.getLong() & ((1L << NUMBER_BITS) - 1);
    return number == 0 ? null : new Round(term, number);
  }

  private static ByteBuffer checkHeader(String key, byte[] start) {
    ByteBuffer in = ByteBuffer.wrap(start);
    if (start.length < HEADER_BYTES || in.getInt(0) != MAGIC) {
      throw corrupt(key, "it does not start as a segment does");
    }
    if (in.getShort(4) < 1 || in.getShort(4) > FORMAT) {
      throw corrupt(key, "it has format " + in.getShort(4) + ", which this release cannot read");
    }
    return in;
  }

  private static ByteBuffer header(short format, short kind, long slot, int indexBytes) {
    return ByteBuffer.allocate(HEADER_BYTES + indexBytes)
        .putInt(MAGIC)
        .putShort(format)
        .putShort(kind)
        .putLong(slot)
        .putInt(indexBytes)
        .putInt(0);
  }

  private static ByteBuffer finish(ByteBuffer front) {
    return front.putInt(CHECKSUM_AT, checksum(front, front.capacity())).clear();
  }

  private static int checksum(ByteBuffer front, int length) {
    return Crc.of(front.slice(0, CHECKSUM_AT), front.slice(HEADER_BYTES, length - HEADER_BYTES));
  }
}
