package dev.firth.client;

import dev.firth.wire.Answer;
import java.util.List;

/** A write that is durable, with one part for each bucket that it touched. */
public record WriteResult(String id, List<Answer.Ack> parts) {
  /** How many of its rows the table already had under this ID, from an earlier try or run. */
  public int duplicateRows() {
    return parts.stream().filter(Answer.Ack::duplicate).mapToInt(Answer.Ack::rows).sum();
  }
}
