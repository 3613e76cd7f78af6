package dev.firth.tables.garbage;

import java.util.List;

/**
 * Objects that no version reached at one moment. Their grace period runs from when the store took
 * this record. Keys are relative to the table's prefix.
 */
record Trash(int format, List<String> metadata, List<String> files) {
  static final int FORMAT = 1;

  Trash withoutFiles() {
    return new Trash(format, metadata, List.of());
  }
}
