package dev.firth.imports;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.runtime.Json;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * Where a plan's inputs are: one JSON value for each part, in an array that is an object of its
 * own. The list of a large import is megabytes long, and a worker needs only one range of it.
 *
 * @param digest of the array, which also names its object
 * @param commas the position of the bracket or comma before each value, then of the last bracket
 */
record PinnedInputs(String digest, List<Integer> commas) {
  /** The array's bytes, with their description. */
  record Encoded(byte[] bytes, PinnedInputs pinned) {}

  static Encoded encode(JsonNode inputs, int parts) {
    if (!inputs.isArray() || inputs.size() != parts) {
      throw new FirthException(
          ErrorCode.INVALID, "'inputs' must be an array with one value for each part");
    }
    ByteArrayOutputStream array = new ByteArrayOutputStream();
    List<Integer> commas = new ArrayList<>();
    for (JsonNode input : inputs) {
      commas.add(array.size());
      array.write(array.size() == 0 ? '[' : ',');
      array.writeBytes(Json.write(input));
    }
    commas.add(array.size());
    array.write(']');
    byte[] bytes = array.toByteArray();
    return new Encoded(bytes, new PinnedInputs(UUID.nameUUIDFromBytes(bytes).toString(), commas));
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
