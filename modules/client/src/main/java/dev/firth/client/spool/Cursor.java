package dev.firth.client.spool;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * How far the first segment has been sent.
 *
 * <p>It only spares the next run some duplicates, so a disk that is too full for it stops nothing.
 * Past damage it holds only while the segment is unchanged, since a sound copy may be put back.
 */
final class Cursor {
  private final RandomAccessFile file;

  /** Holds the checksum that the segment had when the cursor last passed damage in it. */
  private final Path damaged;

  private boolean owesChecksum;

  Cursor(RandomAccessFile file, Path damaged) {
    this.file = file;
    this.damaged = damaged;
  }

  long load(Segment first) throws IOException {
    if (Files.exists(damaged) && !Arrays.equals(Files.readAllBytes(damaged), first.checksum())) {
      clear();
    }
    byte[] saved = first.cursorAt(0);
    if (file.length() >= saved.length) {
      file.readFully(saved);
    }
    return Math.min(first.offsetIn(saved), first.size);
  }

  void movePast(Entry entry) {
    owesChecksum |= entry.state() != Entry.State.INTACT;
    try {
      if (owesChecksum) {
        Folders.save(damaged, entry.segment.checksum());
        owesChecksum = false;
      }
      file.seek(0);
      file.write(entry.segment.cursorAt(entry.nextStart));
    } catch (IOException ignored) {
      // The next run starts from an earlier place.
    }
  }

  /** Takes no room on the disk. */
  void clear() throws IOException {
    file.setLength(0);
    file.getFD().sync();
    Files.deleteIfExists(damaged);
    owesChecksum = false;
  }
}
