package dev.firth.imports;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.runtime.Json;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Where a plan's inputs are: one JSON value for each part, in an array that is an object of its
 * own. The list of a large import is megabytes long, and a worker needs only one range of it.
 *
 * @param digest of the array, which also names its object
 * @param commas the position of the bracket or comma before each value, then of the last bracket
 * @param checksums the CRC32C of each value; null in the plans of earlier releases
 */
record PinnedInputs(String digest, List<Integer> commas, @Nullable List<Integer> checksums) {
  /** The array's bytes, with their description. */
  record Encoded(byte[] bytes, PinnedInputs pinned) {}

  static Encoded encode(JsonNode inputs, int parts) {
    if (!inputs.isArray() || inputs.size() != parts) {
      throw new FirthException(
          ErrorCode.INVALID, "'inputs' must be an array with one value for each part");
    }
    ByteArrayOutputStream array = new ByteArrayOutputStream();
    List<Integer> commas = new ArrayList<>();
    List<Integer> checksums = new ArrayList<>();
    for (JsonNode input : inputs) {
      commas.add(array.size());
      array.write(array.size() == 0 ? '[' : ',');
      byte[] value = Json.write(input);
      array.writeBytes(value);
      checksums.add(checksum(value));
    }
    commas.add(array.size());
    array.write(']');
    byte[] bytes = array.toByteArray();
    return new Encoded(bytes, new PinnedInputs(digestOf(bytes), commas, checksums));
  }

  /** Whether these are the bytes of a part's value, as far as the plan can tell. */
  boolean isValue(int part, byte[] read) {
    return checksums == null || checksums.get(part) == checksum(read);
  }

  /** Only if it has checksums. */
  int checksum(int part) {
    return Objects.requireNonNull(checksums).get(part);
  }

  boolean isWhole(byte[] read) {
    return digest.equals(digestOf(read));
  }

  private static String digestOf(byte[] array) {
    return UUID.nameUUIDFromBytes(array).toString();
  }

  private static int checksum(byte[] value) {
    CRC32C crc = new CRC32C();
    crc.update(value);
    return (int) crc.getValue();
  }

  int start(int part) {
    return commas.get(part) + 1;
  }

  int length(int part) {
    return commas.get(part + 1) - start(part);
  }

  int wholeLength() {
    return commas.getLast() + 1;
  }
}
