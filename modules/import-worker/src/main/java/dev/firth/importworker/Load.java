package dev.firth.importworker;

import dev.firth.client.ImportPlan;

/**
 * How a job's rows relate to those that its table has.
 *
 * @param skipChanged with {@link Mode#NEW_FILES}, whether to leave out a file that has changed
 *     since the table loaded it
 * @param allowCopies whether to load a new file that repeats the rows of another
 * @param discardStreamedRows whether the rows that it replaces may have been streamed
 */
public record Load(
    Mode mode, boolean skipChanged, boolean allowCopies, boolean discardStreamedRows) {
  /** What the job does if the table exists. */
  public enum Mode {
    /** Makes the first load, or adds new files to a streaming table that no import made. */
    PLAIN,
    APPEND,
    NEW_FILES,
    REPLACE,
    REPLACE_PARTITIONS
  }

  public Load {
    if (skipChanged && mode != Mode.NEW_FILES) {
      throw new IllegalArgumentException("--skip-changed needs --new-files");
    }
    if (allowCopies && mode != Mode.NEW_FILES && mode != Mode.PLAIN) {
      throw new IllegalArgumentException(
          "--allow-copies is implied by --append and by a replacement");
    }
    if (discardStreamedRows && mode != Mode.REPLACE && mode != Mode.REPLACE_PARTITIONS) {
      throw new IllegalArgumentException(
          "--discard-streamed-rows needs --replace or --replace-partitions");
    }
  }

  /** Whether the same command is meant to be run night after night, each time as a new import. */
  boolean recurs() {
    return mode != Mode.PLAIN && mode != Mode.APPEND;
  }

  boolean replaces() {
    return mode == Mode.REPLACE || mode == Mode.REPLACE_PARTITIONS;
  }

  /** Tells the plan of an import into a table that exists. */
  ImportPlan state(ImportPlan plan, boolean takesStreams) {
    return switch (mode) {
      case PLAIN -> takesStreams ? plan : plan.withoutAppend();
      case APPEND -> plan.withAppend();
      case NEW_FILES -> plan.withNewFiles();
      case REPLACE -> plan.replacingTable();
      case REPLACE_PARTITIONS -> plan.replacingPartitions();
    };
  }
}
