package dev.firth.imports;

import dev.firth.runtime.Json;
import dev.firth.store.Blob;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;

/** A JSON record on the store. */
interface Versioned {
  int FORMAT = 1;

  int format();

  static <T extends Versioned> T parse(Blob blob, Class<T> type) {
    T record = Json.read(blob.bytes(), type);
    if (record.format() != FORMAT) {
      throw new FirthException(
          ErrorCode.INTERNAL,
          "An import's %s has format %d, which this version of Firth cannot read"
              .formatted(type.getSimpleName(), record.format()));
    }
    return record;
  }
}
