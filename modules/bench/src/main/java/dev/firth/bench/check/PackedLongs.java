package dev.firth.bench.check;

import com.github.luben.zstd.Zstd;

/**
 * Records of a few longs each, compressed, since a run keeps one or more for every write. The same
 * byte of every record is stored together, so bytes that change slowly take almost no room.
 *
 * @param width the longs in a record
 */
public record PackedLongs(int records, int width, byte[] bytes) {
  private static final int FASTEST_LEVEL = 1;

  static PackedLongs of(long[] values, int width) {
    int records = values.length / width;
    byte[] planes = new byte[values.length * Long.BYTES];
    for (int plane = 0, to = 0; plane < width * Long.BYTES; plane++) {
      int shift = Byte.SIZE * (plane % Long.BYTES);
      for (int at = plane / Long.BYTES; at < values.length; at += width) {
        planes[to++] = (byte) (values[at] >>> shift);
      }
    }
    return new PackedLongs(
        records, width, records == 0 ? planes : Zstd.compress(planes, FASTEST_LEVEL));
  }

  long[] unpack() {
    long[] values = new long[records * width];
    byte[] planes = records == 0 ? bytes : Zstd.decompress(bytes, values.length * Long.BYTES);
    for (int plane = 0, from = 0; plane < width * Long.BYTES; plane++) {
      int shift = Byte.SIZE * (plane % Long.BYTES);
      for (int at = plane / Long.BYTES; at < values.length; at += width) {
        values[at] |= (planes[from++] & 0xffL) << shift;
      }
    }
    return values;
  }
}
