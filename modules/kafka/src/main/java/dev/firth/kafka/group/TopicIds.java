package dev.firth.kafka.group;

import java.util.UUID;
import org.apache.kafka.common.Uuid;

/** A topic's ID is its table's UUID. */
final class TopicIds {
  private TopicIds() {}

  static Uuid id(UUID table) {
    return new Uuid(table.getMostSignificantBits(), table.getLeastSignificantBits());
  }

  static UUID uuid(Uuid topic) {
    return new UUID(topic.getMostSignificantBits(), topic.getLeastSignificantBits());
  }
}
