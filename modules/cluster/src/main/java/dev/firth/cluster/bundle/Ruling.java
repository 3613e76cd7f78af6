package dev.firth.cluster.bundle;

import dev.firth.wire.Answer;
import java.util.List;

/** What follows for a write from all its owners' findings. */
sealed interface Ruling {
  Ruling NEW = new Log(List.of());
  Ruling LATER = new Later();

  /** It is to be logged, but for the buckets in which an earlier release has left its rows. */
  record Log(List<Answer.Ack> stored) implements Ruling {}

  /** Its ID is used, and it adds no rows. {@code parts} are where the same rows already lie. */
  record Duplicate(List<Answer.Ack> parts) implements Ruling {}

  record Refuse(Answer.Refusal refusal) implements Ruling {}

  /** It must be proposed again. */
  record Later() implements Ruling {}
}
