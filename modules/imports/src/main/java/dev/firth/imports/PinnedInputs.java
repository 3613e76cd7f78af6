package dev.firth.imports;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Where a plan's inputs are. They are an array with one JSON value for each part, which is stored
 * in one or more pages. Each page is an array and an object of its own, and a worker needs only one
 * range of one page.
 *
 * @param digest of the whole array, however it is cut into pages
 * @param commas the position in the whole array of the bracket or comma before each value, then of
 *     the last bracket
 * @param checksums the CRC32C of each value; null in the plans of earlier releases
 * @param pages null if the whole array is one page
 */
record PinnedInputs(
    String digest,
    List<Integer> commas,
    @Nullable List<Integer> checksums,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Page> pages) {

  /** The values from one part up to the next page's first. Its digest names its object. */
  record Page(String digest, int firstPart) {}

  List<Page> allPages() {
    return pages == null ? List.of(new Page(digest, 0)) : pages;
  }

  Page pageOf(int part) {
    return allPages().reversed().stream()
        .filter(page -> page.firstPart() <= part)
        .findFirst()
        .orElseThrow();
  }

  int pageLength(int page) {
    List<Page> all = allPages();
    int end = page + 1 < all.size() ? commas.get(all.get(page + 1).firstPart()) : commas.getLast();
    return end + 1 - commas.get(all.get(page).firstPart());
  }

  /** Where a part's value starts in its page. */
  int start(int part) {
    return commas.get(part) + 1 - commas.get(pageOf(part).firstPart());
  }

  int length(int part) {
    return commas.get(part + 1) - commas.get(part) - 1;
  }

  /** Whether these are the bytes of a part's value, as far as the plan can tell. */
  boolean isValue(int part, byte[] read) {
    return checksums == null || checksums.get(part) == checksumOf(read, 0, read.length);
  }

  /** Only if it has checksums. */
  int checksum(int part) {
    return Objects.requireNonNull(checksums).get(part);
  }

  static String digestOf(byte[] array) {
    return UUID.nameUUIDFromBytes(array).toString();
  }

  static int checksumOf(byte[] bytes, int start, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, start, length);
    return (int) crc.getValue();
  }
}
