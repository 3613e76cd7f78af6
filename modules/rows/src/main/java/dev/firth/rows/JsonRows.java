package dev.firth.rows;

import java.util.List;

/** Reads a write from JSON. */
public final class JsonRows {
  private JsonRows() {}

  /** Checked rows by ascending bucket; empty if the body has no rows. */
  public static List<BucketRows> parse(RowSchema schema, byte[] body, boolean lines) {
    throw new UnsupportedOperationException();
  }
}
