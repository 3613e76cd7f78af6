package dev.firth.imports;

import dev.firth.imports.footer.Footers;
import dev.firth.store.Blob;
import java.util.zip.CRC32C;

/**
 * The object that a node checked, so that a commit can tell if another has taken its name.
 *
 * @param footerBytes the length of the footer, with its trailer
 * @param footerCrc tells the same bytes when they are put again, which on some stores changes the
 *     ETag
 */
record FileVersion(String etag, long size, int footerBytes, long footerCrc) {
  /** From a read of the file's end, which holds all of its footer. */
  static FileVersion of(Blob tail) {
    int length = Footers.tailBytes(tail.bytes(), tail.objectSize());
    return new FileVersion(tail.etag(), tail.objectSize(), length, crc(tail.bytes(), length));
  }

  /** Judged from a read of the file's last {@link #footerBytes}. */
  boolean isSameContent(Blob tail) {
    return tail.objectSize() == size && crc(tail.bytes(), footerBytes) == footerCrc;
  }

  private static long crc(byte[] tail, int length) {
    CRC32C crc = new CRC32C();
    crc.update(tail, tail.length - length, length);
    return crc.getValue();
  }
}
