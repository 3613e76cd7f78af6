package dev.firth.imports;

import dev.firth.store.Blob;
import dev.firth.store.Stored;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.Optional;

/** A JSON record on the store. */
interface Versioned {
  int FORMAT = 1;

  int format();

  static <T extends Versioned> T parse(String key, Blob blob, Class<T> type) {
    T record = Stored.require(key, Optional.of(blob), type).value();
    if (record.format() != FORMAT) {
      throw new FirthException(
          ErrorCode.INTERNAL,
          "An import's %s has format %d, which this version of Firth cannot read"
              .formatted(type.getSimpleName(), record.format()));
    }
    return record;
  }
}
