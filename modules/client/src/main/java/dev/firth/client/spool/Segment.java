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
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Map;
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
 */
final class Segment {
  static final String SUFFIX = ".jvm";
  static final int HEADER_BYTES = Long.BYTES + 2 * Integer.BYTES;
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

  /** The starts and ends of the stretches before such entries, which need no second sending. */
  private final Map<Long, Long> settled = new HashMap<>();

  private long confirmed;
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
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    try {
      file.seek(size);
      file.write(header.putLong(name.marker()).putInt(data.length).putInt(checksum(data)).array());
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
    for (long offset = confirmed; offset < size; ) {
      Entry entry = read(offset);
      offset = entry.end;
      if (entry.state() == Entry.State.INTACT) {
        length = offset;
      }
    }
    if (length > confirmed) {
      Folders.sync(path);
      confirm(length);
    }
  }

  void hold(Entry entry) {
    if (heldUntil < entry.start) {
      settled.put(heldUntil, entry.start);
    }
    heldUntil = entry.end;
  }

  long skipSettled(long offset) {
    return settled.getOrDefault(offset, offset);
  }

  void cutAfterHeld() throws IOException {
    // In this order, no crash leaves the file shorter than the index says.
    index.save(name, heldUntil);
    if (path.toFile().length() > heldUntil) {
      try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
        file.setLength(heldUntil);
      }
    }
    size = heldUntil;
    confirmed = heldUntil;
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

  /** The record that starts here, or else the bytes up to the next marker. */
  Entry read(long start) throws IOException {
    if (Files.notExists(path)) {
      return damageAt(start, new byte[0]);
    }
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
      long present = Math.max(0, Math.min(size, file.length()) - start);
      long most = present - HEADER_BYTES;
      if (most > 0) {
        ByteBuffer header = ByteBuffer.wrap(read(file, start, HEADER_BYTES));
        int length = header.getLong() == name.marker() ? header.getInt() : 0;
        if (length > 0 && length <= most) {
          byte[] data = read(file, start + HEADER_BYTES, length);
          if (checksum(data) == header.getInt()) {
            return new Entry(this, start, start + HEADER_BYTES + length, data, Entry.State.INTACT);
          }
        }
      }
      return damageAt(start, read(file, start, Math.toIntExact(present)));
    }
  }

  private static byte[] read(RandomAccessFile file, long from, int length) throws IOException {
    byte[] bytes = new byte[length];
    file.seek(from);
    file.readFully(bytes);
    return bytes;
  }

  private Entry damageAt(long start, byte[] rest) {
    ByteBuffer bytes = ByteBuffer.wrap(rest);
    for (int i = 1; i + Long.BYTES <= rest.length; i++) {
      if (bytes.getLong(i) == name.marker()) {
        return new Entry(this, start, start + i, Arrays.copyOf(rest, i), Entry.State.DAMAGED);
      }
    }
    Entry.State state = start < confirmed ? Entry.State.DAMAGED : Entry.State.UNFINISHED;
    return new Entry(this, start, size, rest, state);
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
