package dev.firth.ids;

import dev.firth.store.DamagedException;
import dev.firth.wire.FirthException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** A range of an object, and the checksum of what must be there. */
record Extent(int position, int length, int checksum) {
  static final int BYTES = 12;

  static int checksum(byte[] bytes, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, 0, length);
    return (int) crc.getValue();
  }

  static FirthException corrupt(String key, String problem) {
    return DamagedException.corrupt(key, "its write IDs " + problem);
  }

  static Extent read(ByteBuffer in) {
    return new Extent(in.getInt(), in.getInt(), in.getInt());
  }

  void write(ByteBuffer out) {
    out.putInt(position).putInt(length).putInt(checksum);
  }

  byte[] verify(String key, byte[] bytes) {
    if (bytes.length != length || checksum(bytes, length) != checksum) {
      throw corrupt(key, "fail their checksum at byte " + position);
    }
    return bytes;
  }
}
