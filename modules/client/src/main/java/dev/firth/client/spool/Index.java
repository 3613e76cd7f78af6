package dev.firth.client.spool;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * The list of a spool's segments, which shows when one is missing or has lost its end.
 *
 * <p>Each has a slot with its number, its marker, its confirmed length and a checksum. Slots are
 * overwritten, so a full disk can still be emptied.
 */
final class Index {
  static final int SLOT_BYTES = 4 * Long.BYTES;

  private final Path path;
  private final Map<Segment.Name, Integer> slots = new HashMap<>();
  private final BitSet used = new BitSet();

  Index(Path path) {
    this.path = path;
  }

  /** Reads or creates the file, and returns each listed segment's confirmed length. */
  Map<Segment.Name, Long> load() throws IOException {
    if (!Files.exists(path)) {
      Files.createFile(path);
    }
    Map<Segment.Name, Long> listed = new HashMap<>();
    byte[] all = Files.readAllBytes(path);
    for (int slot = 0; slot < all.length / SLOT_BYTES; slot++) {
      byte[] saved = Arrays.copyOfRange(all, slot * SLOT_BYTES, (slot + 1) * SLOT_BYTES);
      ByteBuffer fields = ByteBuffer.wrap(saved);
      Segment.Name name = new Segment.Name(fields.getLong(), fields.getLong());
      long confirmed = fields.getLong();
      if (Arrays.equals(saved, encode(name, confirmed))) {
        listed.put(name, confirmed);
        slots.put(name, slot);
        used.set(slot);
      }
    }
    return listed;
  }

  /** Makes the file long enough for one more segment. */
  void reserve() throws IOException {
    write(used.nextClearBit(0), new byte[SLOT_BYTES], false);
  }

  void save(Segment.Name name, long confirmed) throws IOException {
    int slot = slots.computeIfAbsent(name, unused -> used.nextClearBit(0));
    used.set(slot);
    write(slot, encode(name, confirmed), true);
  }

  /** Returns once the disk no longer lists it. */
  void remove(Segment.Name name) throws IOException {
    Integer slot = slots.get(name);
    if (slot != null) {
      write(slot, new byte[SLOT_BYTES], true);
      slots.remove(name);
      used.clear(slot);
    }
  }

  private void write(int slot, byte[] bytes, boolean sync) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek((long) slot * SLOT_BYTES);
      file.write(bytes);
      if (sync) {
        file.getFD().sync();
      }
    }
  }

  private static byte[] encode(Segment.Name name, long confirmed) {
    ByteBuffer slot = ByteBuffer.allocate(SLOT_BYTES);
    slot.putLong(name.number()).putLong(name.marker()).putLong(confirmed);
    int checksum = Segment.checksum(Arrays.copyOf(slot.array(), slot.position()));
    return slot.putLong(Integer.toUnsignedLong(checksum)).array();
  }
}
