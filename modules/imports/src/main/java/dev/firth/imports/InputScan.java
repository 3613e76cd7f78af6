package dev.firth.imports;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.imports.PinnedInputs.Page;
import dev.firth.imports.loaded.SourceFile;
import dev.firth.runtime.Json;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Checks a plan's inputs a page at a time, and notes where each part's value is. */
final class InputScan {
  /** A commit holds about 50 bytes for each, and as many for each alias. */
  static final int MAX_FILES = 2_000_000;

  private static final int MAX_BYTES = 1 << 30;

  private final int parts;
  private final boolean mustNameFiles;
  private final boolean reliesOnInputs;
  private final MessageDigest whole = md5();
  private final List<Page> pages = new ArrayList<>();
  private final List<Integer> commas = new ArrayList<>(List.of(0));
  private final List<Integer> checksums = new ArrayList<>();
  private int files;
  private @Nullable JsonNode otherText;

  InputScan(PlanRequest request) {
    this.parts = request.parts();
    this.mustNameFiles = request.mustNameFiles();
    this.reliesOnInputs = request.reliesOnInputs();
  }

  /** Takes the next page, which is an array of one value or more as {@link Json} writes it. */
  InputScan add(byte[] page) throws IOException {
    if (commas.getLast() + page.length > MAX_BYTES) {
      throw tooLarge("take 1 GiB");
    }
    whole.update((byte) (pages.isEmpty() ? '[' : ','));
    whole.update(page, 1, page.length - 2);
    pages.add(new Page(PinnedInputs.digestOf(page), checksums.size()));
    findValues(page);
    checkFiles(page);
    return this;
  }

  PinnedInputs finish() {
    if (checksums.size() != parts) {
      throw GivenInputs.notOneForEachPart();
    } else if (mustNameFiles && files == 0) {
      throw namesNoFiles();
    }
    whole.update((byte) ']');
    return new PinnedInputs(
        asUuid(whole.digest()), commas, checksums, pages.size() == 1 ? null : pages);
  }

  static FirthException namesNoFiles() {
    return new FirthException(
        ErrorCode.INVALID,
        "With 'new_files', a plan's inputs must name its files: as URIs, absolute paths, or objects with a 'uri'. For rows that come from no files, give a 'fingerprint' too, or 'append' instead");
  }

  private void findValues(byte[] page) throws IOException {
    int pageStart = commas.getLast();
    try (JsonParser values = Json.MAPPER.createParser(page)) {
      values.nextToken();
      values.nextToken();
      for (int start = 1; start < page.length; ) {
        if (checksums.size() == parts) {
          throw GivenInputs.notOneForEachPart();
        }
        int next =
            values.skipChildren().nextToken() == JsonToken.END_ARRAY
                ? page.length
                : (int) values.currentTokenLocation().getByteOffset();
        checksums.add(PinnedInputs.checksumOf(page, start, next - 1 - start));
        commas.add(pageStart + next - 1);
        start = next;
      }
    }
  }

  private void checkFiles(byte[] page) throws IOException {
    files += SourceFile.inInputs(page).size();
    if (files > MAX_FILES) {
      throw tooLarge("name " + MAX_FILES + " files");
    }
    if (reliesOnInputs && otherText == null) {
      otherText = SourceFile.firstOtherText(page).orElse(null);
    }
  }

  /** Only new inputs are held to this, so a stored plan can always be sent again. */
  void requireOnlyFilesOrNone() {
    if (otherText != null && files > 0) {
      throw new FirthException(
          ErrorCode.INVALID,
          "The table must remember each input, but %s is neither a URI nor an absolute path. If it names no file, put it in an object"
              .formatted(otherText));
    }
  }

  private static FirthException tooLarge(String limit) {
    return new FirthException(
        ErrorCode.TOO_LARGE,
        "A plan's inputs may %s. Load them in several imports, with new_files (firth import --new-files)"
            .formatted(limit));
  }

  /** What {@link UUID#nameUUIDFromBytes} gives, which needs all the bytes at once. */
  private static String asUuid(byte[] md5) {
    md5[6] = (byte) ((md5[6] & 0x0f) | 0x30);
    md5[8] = (byte) ((md5[8] & 0x3f) | 0x80);
    ByteBuffer halves = ByteBuffer.wrap(md5);
    return new UUID(halves.getLong(), halves.getLong()).toString();
  }

  private static MessageDigest md5() {
    try {
      return MessageDigest.getInstance("MD5");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
