package dev.firth.upkeep;

import dev.firth.tables.TableFiles.LiveFile;

/**
 * A live file that a node wrote, and that is worth merging with others.
 *
 * @param wallMs when it was named
 */
record SmallFile(LiveFile live, long wallMs) {
  String uri() {
    return live.file().location();
  }

  long bytes() {
    return live.file().fileSizeInBytes();
  }
}
