package dev.firth.imports.loaded;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A loaded file in 16 bytes: 96 bits of the SHA-256 of its name, and 32 of its version's.
 *
 * @param version 0 if it is not known
 */
record FileHash(long high, int low, int version) {
  static final int BYTES = 16;

  static final Comparator<FileHash> BY_NAME =
      Comparator.comparingLong(FileHash::high).thenComparingInt(FileHash::low);

  private static final Pattern PSEUDONYM = Pattern.compile("/?\\x00([0-9a-f]{64})");

  static FileHash of(SourceFile file) {
    ByteBuffer name = hashName(file.name());
    int version = file.version().isEmpty() ? 0 : sha256(file.version()).getInt() | 1;
    return new FileHash(name.getLong(), name.getInt(), version);
  }

  /** Stands for a name and has its hash. That of a file on a disk still starts with a slash. */
  static String pseudonym(String name) {
    return (name.startsWith("/") ? "/\0" : "\0") + HexFormat.of().formatHex(hashName(name).array());
  }

  static boolean isPseudonym(String name) {
    return PSEUDONYM.matcher(name).matches();
  }

  private static ByteBuffer hashName(String name) {
    Matcher pseudonym = PSEUDONYM.matcher(name);
    return pseudonym.matches()
        ? ByteBuffer.wrap(HexFormat.of().parseHex(pseudonym.group(1)))
        : sha256(name);
  }

  static FileHash at(ByteBuffer entries, int index) {
    int at = index * BYTES;
    return new FileHash(entries.getLong(at), entries.getInt(at + 8), entries.getInt(at + 12));
  }

  void writeTo(ByteBuffer entries) {
    entries.putLong(high).putInt(low).putInt(version);
  }

  boolean differsFrom(FileHash sameName) {
    return version != 0 && sameName.version != 0 && version != sameName.version;
  }

  private static ByteBuffer sha256(String text) {
    try {
      return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(text.getBytes(UTF_8)));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
