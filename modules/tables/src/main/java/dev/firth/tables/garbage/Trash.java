package dev.firth.tables.garbage;

import java.util.List;

/**
 * Objects that no version reached at one moment, and when their grace period ends. Keys are
 * relative to the table's prefix.
 *
 * @param definition the head's at that moment. An outside commit since may have added a file again.
 */
record Trash(int format, long dueMs, long definition, List<String> metadata, List<String> files) {
  static final int FORMAT = 1;

  Trash withoutFiles() {
    return new Trash(format, dueMs, definition, metadata, List.of());
  }
}
