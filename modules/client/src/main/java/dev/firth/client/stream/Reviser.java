package dev.firth.client.stream;

import dev.firth.wire.Answer;
import org.jspecify.annotations.Nullable;

/** What a session needs to carry a write across a change of its table's columns. */
public interface Reviser {
  /** The revision of the table that the rows are encoded for. */
  int revision();

  int schemaId();

  /** Whether a revision is known that {@link #encodeAgain} has not tried. */
  boolean isBehind();

  /**
   * Encodes the values for the latest revision that is known, unless that has over so many buckets,
   * and tells whether it did. The write's {@link Splitter} then gives the new rows.
   */
  boolean encodeAgain(int buckets);

  /** Why the values did not fit the last revision that was tried, if they did not. */
  Answer.@Nullable Refusal misfit();
}
