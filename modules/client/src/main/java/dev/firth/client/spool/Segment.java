package dev.firth.client.spool;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * One file of a spool. Each record is the file's marker, a length, a CRC-32 and the data.
 *
 * <p>Only the run that made a segment appends to it, so nothing is ever written after a tear. The
 * marker is random and is in the file's name. So neither a row's bytes, nor the blocks of a deleted
 * file that a power cut exposes, can pass for a record.
 *
 * <p>The index has its confirmed length, which tells damage from a torn write.
 *
 * <p>A gap takes the place of records that need no second sending. It is a header whose length
 * counts the whole gap and has its top bit set, and whose CRC-32 is of that length.
 */
final class Segment {
  static final String SUFFIX = ".jvm";
  static final int HEADER_BYTES = Long.BYTES + 2 * Integer.BYTES;
  private static final int GAP = 1 << 31;
  private static final int CURSOR_BYTES = Long.BYTES + Integer.BYTES;
  private static final SecureRandom RANDOM = new SecureRandom();

  record Name(long number, long marker) {
    static Name of(Path file) {
      String[] parts = Folders.stem(file).split("-", 2);
      return new Name(Long.parseLong(parts[0]), HexFormat.fromHexDigitsToLong(parts[1]));
    }

    Path in(Path folder) {
      return folder.resolve(String.format(Locale.ROOT, "%012d-%016x%s", number, marker, SUFFIX));
    }
  }

  final Path path;
  long size;

  /** The end of its last entry that could not be set aside, and so has no other copy. */
  long heldUntil;

  long confirmed;
  private final Name name;
  private final Index index;

  /** Not a channel, which the interrupt of any one caller would close. */
  private @Nullable RandomAccessFile out;

  private @Nullable Object fileKey;

  Segment(Path path, Index index, long confirmed) throws IOException {
    this.path = path;
    this.index = index;
    this.confirmed = confirmed;
    name = Name.of(path);
    // Confirmed bytes that are gone are read as damage.
    size = Math.max(Files.notExists(path) ? 0 : Files.size(path), confirmed);
  }

  static Segment create(Path folder, long number, Index index) throws IOException {
    Name name = new Name(number, RANDOM.nextLong());
    // Takes the slot's room on the disk now, while a failure can still fail the write.
    index.reserve();
    Segment segment = new Segment(Files.createFile(name.in(folder)), index, 0);
    Folders.sync(folder);
    segment.out = new RandomAccessFile(segment.path.toFile(), "rw");
    segment.fileKey = segment.fileKeyAtPath();
    return segment;
  }

  /** Whether its path still leads to the file that is being appended to. */
  boolean isInPlace() throws IOException {
    return Files.exists(path) && Objects.equals(fileKey, fileKeyAtPath());
  }

  private @Nullable Object fileKeyAtPath() throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
  }

  boolean isSealed() {
    return out == null;
  }

  /** Returns once the record is on the disk. The caller then confirms it. */
  void append(byte[] data) throws IOException {
    RandomAccessFile file = requireNonNull(out);
    try {
      file.seek(size);
      file.write(header(data.length, checksum(data)));
      file.write(data);
      file.getFD().sync();
    } catch (IOException e) {
      file.setLength(size);
      throw e;
    }
  }

  /** Lists so many bytes, which are on the disk, in the index. */
  void confirm(long length) {
    confirmed = length;
    try {
      index.save(name, length);
    } catch (IOException ignored) {
      // The record is safe and will be sent, so a full disk here must not fail its write.
    }
  }

  /** Lists the records that the index has missed, through a crash or its own loss. */
  void confirmUnlisted() throws IOException {
    long length = confirmed;
    for (Entry entry : entriesFrom(confirmed)) {
      if (entry.state() == Entry.State.INTACT) {
        length = entry.end;
      }
    }
    if (length > confirmed) {
      Folders.sync(path);
      confirm(length);
    }
  }

  /** Whether so many bytes are all intact records. */
  boolean isSoundUpTo(long length) throws IOException {
    long sound =
        entriesFrom(0).stream()
            .filter(entry -> entry.state() == Entry.State.INTACT && entry.start < length)
            .mapToLong(entry -> Math.min(entry.end, length) - entry.start)
            .sum();
    return sound == length;
  }

  void hold(Entry entry) {
    settleUntil(entry.start);
    heldUntil = entry.end;
  }

  /** Has no run read what lies between the last held entry and here. */
  void settleUntil(long offset) {
    try {
      markGap(heldUntil, offset);
    } catch (IOException ignored) {
      // Like the cursor, it only spares duplicates.
    }
  }

  void markGap(long start, long end) throws IOException {
    if (start + HEADER_BYTES <= end && end <= path.toFile().length()) {
      overwrite(start, gapHeader(end - start));
    }
  }

  byte[] gapHeader(long length) {
    int field = GAP | Math.toIntExact(length);
    return header(field, checksum(ByteBuffer.allocate(Integer.BYTES).putInt(field).array()));
  }

  private byte[] header(int length, int checksum) {
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    return header.putLong(name.marker()).putInt(length).putInt(checksum).array();
  }

  /** For bytes that are missing, one stands in, so that it is still read as damage. */
  byte[] asStored(Entry entry) {
    byte[] data = entry.data();
    if (entry.state() != Entry.State.INTACT) {
      return data.length > 0 ? data : new byte[1];
    }
    ByteBuffer stored = ByteBuffer.allocate(HEADER_BYTES + data.length);
    return stored.put(header(data.length, checksum(data))).put(data).array();
  }

  /** Takes no room on the disk. */
  void overwrite(long offset, byte[] bytes) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek(offset);
      file.write(bytes);
    }
  }

  void sync() throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.getFD().sync();
    }
  }

  void cut(long length) throws IOException {
    // In this order, no crash leaves the file shorter than the index says.
    boolean isLonger = path.toFile().length() > length;
    if (isLonger) {
      markGap(length, size);
      sync();
    }
    index.save(name, length);
    if (isLonger) {
      try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
        file.setLength(length);
      }
    }
    size = length;
    confirmed = length;
  }

  void delete() throws IOException {
    // In this order, no crash leaves a listed segment without its file.
    index.remove(name);
    Files.deleteIfExists(path);
  }

  void seal() throws IOException {
    RandomAccessFile file = out;
    out = null;
    if (file != null) {
      file.close();
    }
  }

  List<Entry> entriesFrom(long from) throws IOException {
    List<Entry> entries = new ArrayList<>();
    for (long offset = from; offset < size; ) {
      Entry entry = read(offset);
      entries.add(entry);
      offset = entry.nextStart;
    }
    return entries;
  }

  /** The record that starts here or behind a gap, or else the bytes up to the next marker. */
  Entry read(long offset) throws IOException {
    if (Files.notExists(path)) {
      return unreadableEnd(offset, new byte[0]);
    }
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
      long start = pastGaps(file, offset);
      long present = Math.max(0, Math.min(size, file.length()) - start);
      long most = present - HEADER_BYTES;
      if (most > 0) {
        ByteBuffer header = ByteBuffer.wrap(read(file, start, HEADER_BYTES));
        int length = header.getLong() == name.marker() ? header.getInt() : 0;
        if (length > 0 && length <= most) {
          byte[] data = read(file, start + HEADER_BYTES, length);
          if (checksum(data) == header.getInt()) {
            long end = start + HEADER_BYTES + length;
            return new Entry(this, start, end, pastGaps(file, end), data, Entry.State.INTACT);
          }
        }
      }
      return damageAt(file, start, read(file, start, Math.toIntExact(present)));
    }
  }

  private long pastGaps(RandomAccessFile file, long from) throws IOException {
    long offset = from;
    while (offset + HEADER_BYTES <= Math.min(size, file.length())) {
      byte[] header = read(file, offset, HEADER_BYTES);
      int length = ByteBuffer.wrap(header).getInt(Long.BYTES) & ~GAP;
      if (length == 0 || length > size - offset || !Arrays.equals(header, gapHeader(length))) {
        break;
      }
      offset += length;
    }
    return offset;
  }

  private static byte[] read(RandomAccessFile file, long from, int length) throws IOException {
    byte[] bytes = new byte[length];
    file.seek(from);
    file.readFully(bytes);
    return bytes;
  }

  private Entry damageAt(RandomAccessFile file, long start, byte[] rest) throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(rest);
    for (int i = 1; i + Long.BYTES <= rest.length; i++) {
      if (bytes.getLong(i) == name.marker()) {
        long next = pastGaps(file, start + i);
        return new Entry(this, start, start + i, next, Arrays.copyOf(rest, i), Entry.State.DAMAGED);
      }
    }
    return unreadableEnd(start, rest);
  }

  private Entry unreadableEnd(long start, byte[] rest) {
    Entry.State state = start < confirmed ? Entry.State.DAMAGED : Entry.State.UNFINISHED;
    return new Entry(this, start, size, size, rest, state);
  }

  /** A place in this file. Its checksum covers the file's name, so it holds for no other. */
  byte[] cursorAt(long offset) {
    int checksum = checksum((Folders.stem(path) + offset).getBytes(UTF_8));
    return ByteBuffer.allocate(CURSOR_BYTES).putLong(offset).putInt(checksum).array();
  }

  /** Zero, unless the cursor is a sound one of this file. */
  long offsetIn(byte[] cursor) {
    long offset = ByteBuffer.wrap(Arrays.copyOf(cursor, Long.BYTES)).getLong();
    return Arrays.equals(cursor, cursorAt(offset)) ? offset : 0;
  }

  /** Of the whole file, as it is now. */
  byte[] checksum() throws IOException {
    byte[] all = Files.exists(path) ? Files.readAllBytes(path) : new byte[0];
    return ByteBuffer.allocate(Integer.BYTES).putInt(checksum(all)).array();
  }

  static int checksum(byte[] data) {
    CRC32 crc = new CRC32();
    crc.update(data);
    return (int) crc.getValue();
  }
}
