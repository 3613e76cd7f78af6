package dev.firth.kafka.net;

import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;

/** Bounds the topics and partitions of one request, each of which may cost a trip to the store. */
public final class RequestLimits {
  static final int MAX_TOPICS = 2_000;
  static final int MAX_PARTITIONS = 8_192;

  /** Twice what a table's name can have. */
  private static final int MAX_NAME_CHARS = 1_024;

  private RequestLimits() {}

  /** For a request that copies a topic's name into each partition's error. */
  public static void checkName(String topic) {
    if (topic.length() > MAX_NAME_CHARS) {
      throw new FirthException(
          ErrorCode.TOO_LARGE, "A topic's name has over " + MAX_NAME_CHARS + " characters");
    }
  }

  /** Throws if there are too many, which closes the connection. */
  public static <T> void check(Collection<T> topics, Function<T, List<?>> partitions) {
    check(topics.size(), topics.stream().map(partitions).mapToInt(List::size).sum());
  }

  static void check(long topics, long partitions) {
    if (topics > MAX_TOPICS || partitions > MAX_PARTITIONS) {
      throw new FirthException(
          ErrorCode.TOO_LARGE,
          "A request may name at most %d topics and %d partitions"
              .formatted(MAX_TOPICS, MAX_PARTITIONS));
    }
  }
}
