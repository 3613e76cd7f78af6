package dev.firth.client.stream;

import dev.firth.wire.Answer;
import org.jspecify.annotations.Nullable;

/** What a session needs to carry a write across a change of its table. */
public interface Source {
  /** Has the table looked up again in the background. False if it is known to be gone. */
  boolean refresh();

  /** Whether {@link #encodeAgain} would now give another revision of the rows, or another route. */
  boolean isBehind();

  /** Whether the table, as last seen, has this bucket. A restore may undo a doubling. */
  boolean hasBucket(int bucket);

  /** The values in the latest revision that is known, or null if they do not fit it. */
  @Nullable Payload encodeAgain();

  /** Why the values did not fit the last revision that was tried, if they did not. */
  Answer.@Nullable Refusal misfit();
}
