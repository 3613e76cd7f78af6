package dev.firth.standin.s3;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.stream.LongStream;

/** The checksum that Amazon's command line sends by default, which the JDK lacks. */
final class Crc64Nvme extends MessageDigest {
  private static final long REFLECTED_POLYNOMIAL = 0x9a6c9329ac4bc9b5L;
  private static final long[] TABLE = LongStream.range(0, 256).map(Crc64Nvme::divide).toArray();

  private long remainder = -1;

  Crc64Nvme() {
    super("CRC64NVME");
  }

  @Override
  protected void engineUpdate(byte input) {
    remainder = TABLE[(int) (remainder ^ input) & 0xff] ^ (remainder >>> 8);
  }

  @Override
  protected void engineUpdate(byte[] input, int offset, int length) {
    for (int i = offset; i < offset + length; i++) {
      engineUpdate(input[i]);
    }
  }

  @Override
  protected byte[] engineDigest() {
    byte[] digest = ByteBuffer.allocate(Long.BYTES).putLong(~remainder).array();
    engineReset();
    return digest;
  }

  @Override
  protected void engineReset() {
    remainder = -1;
  }

  private static long divide(long octet) {
    long rest = octet;
    for (int bit = 0; bit < Byte.SIZE; bit++) {
      rest = (rest >>> 1) ^ ((rest & 1) == 0 ? 0 : REFLECTED_POLYNOMIAL);
    }
    return rest;
  }
}
