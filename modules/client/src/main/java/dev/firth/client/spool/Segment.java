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
import java.util.HexFormat;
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
 * <p>A note beside the file has its confirmed length, which tells damage from a torn write. The
 * note is not synced, so after a power cut it may say too little, but never too much.
 */
final class Segment {
  static final String SUFFIX = ".jvm";
  static final int HEADER_BYTES = Long.BYTES + 2 * Integer.BYTES;
  static final String NOTE_PREFIX = "confirmed-";
  static final int NOTE_BYTES = Long.BYTES + Integer.BYTES;
  private static final SecureRandom RANDOM = new SecureRandom();

  final Path path;
  final Path note;
  long size;

  private long confirmed;
  private final String stem;
  private final long marker;

  /** Not a channel, which the interrupt of any one caller would close. */
  private @Nullable RandomAccessFile out;

  private @Nullable Object fileKey;

  Segment(Path path) throws IOException {
    this.path = path;
    stem = Folders.stem(path);
    marker = HexFormat.fromHexDigitsToLong(stem.substring(stem.indexOf('-') + 1));
    note = path.resolveSibling(NOTE_PREFIX + stem);
    confirmed = Files.exists(note) ? offsetIn(Files.readAllBytes(note)) : 0;
    // What was cut from the confirmed bytes is read as damage.
    size = Math.max(Files.size(path), confirmed);
  }

  static Segment create(Path folder, long number) throws IOException {
    String name = String.format(Locale.ROOT, "%012d-%016x%s", number, RANDOM.nextLong(), SUFFIX);
    Segment segment = new Segment(Files.createFile(folder.resolve(name)));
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
      file.write(header.putLong(marker).putInt(data.length).putInt(checksum(data)).array());
      file.write(data);
      file.getFD().sync();
    } catch (IOException e) {
      file.setLength(size);
      throw e;
    }
  }

  void confirm(long addedBytes) {
    size += addedBytes;
    confirmed = size;
    try (RandomAccessFile file = new RandomAccessFile(note.toFile(), "rw")) {
      file.write(cursorAt(confirmed));
    } catch (IOException ignored) {
      // The record is safe and will be sent, so a full disk here must not fail its write.
    }
  }

  void delete() throws IOException {
    Files.deleteIfExists(note);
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
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
      long present = Math.max(0, Math.min(size, file.length()) - start);
      long most = present - HEADER_BYTES;
      if (most > 0) {
        ByteBuffer header = ByteBuffer.wrap(read(file, start, HEADER_BYTES));
        int length = header.getLong() == marker ? header.getInt() : 0;
        if (length > 0 && length <= most) {
          byte[] data = read(file, start + HEADER_BYTES, length);
          if (checksum(data) == header.getInt()) {
            return new Entry(stem, start, start + HEADER_BYTES + length, data, Entry.State.INTACT);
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
      if (bytes.getLong(i) == marker) {
        return new Entry(stem, start, start + i, Arrays.copyOf(rest, i), Entry.State.DAMAGED);
      }
    }
    Entry.State state = start < confirmed ? Entry.State.DAMAGED : Entry.State.UNFINISHED;
    return new Entry(stem, start, size, rest, state);
  }

  /** A place in this file. Its checksum covers the file's name, so it holds for no other. */
  byte[] cursorAt(long offset) {
    int checksum = checksum((stem + offset).getBytes(UTF_8));
    return ByteBuffer.allocate(NOTE_BYTES).putLong(offset).putInt(checksum).array();
  }

  /** Zero, unless the cursor is a sound one of this file. */
  long offsetIn(byte[] cursor) {
    long offset = ByteBuffer.wrap(Arrays.copyOf(cursor, Long.BYTES)).getLong();
    return Arrays.equals(cursor, cursorAt(offset)) ? offset : 0;
  }

  private static int checksum(byte[] data) {
    CRC32 crc = new CRC32();
    crc.update(data);
    return (int) crc.getValue();
  }
}
