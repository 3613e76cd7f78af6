package dev.firth.cluster.bundle;

import dev.firth.wire.Answer;
import java.util.List;

/** What follows for a write from all its owners' findings. */
sealed interface Ruling {
  Ruling NEW = new Log();
  Ruling LATER = new Later();

  record Log() implements Ruling {}

  /** Its ID is used, and it adds no rows. {@code parts} are where the same rows already lie. */
  record Duplicate(List<Answer.Ack> parts) implements Ruling {}

  record Refuse(Answer.Refusal refusal) implements Ruling {}

  /** It must be proposed again. */
  record Later() implements Ruling {}
}
