package dev.firth.importworker;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.UUID;

/** Makes aliases: the digests that a table remembers of a file, beside its path. */
final class Alias {
  private Alias() {}

  /** A fact about rows ends with the folders that give them values, such as {@code robot=r1/}. */
  static String of(String fact) {
    return digest(fact.getBytes(UTF_8));
  }

  /** It has only 96 bits, since a plan may hold millions. */
  static String digest(byte[] content) {
    UUID hash = UUID.nameUUIDFromBytes(content);
    ByteBuffer bits = ByteBuffer.allocate(Long.BYTES + Integer.BYTES);
    bits.putLong(hash.getMostSignificantBits()).putInt((int) hash.getLeastSignificantBits());
    return Base64.getUrlEncoder().encodeToString(bits.array());
  }
}
