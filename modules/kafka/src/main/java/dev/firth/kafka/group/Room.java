package dev.firth.kafka.group;

import org.apache.kafka.common.protocol.Errors;

/** Keeps a group's record within its limits. */
interface Room {
  /** Throws the refusal unless the record may grow by so many bytes, which may be none or fewer. */
  void take(long bytes, Errors refusal);
}
