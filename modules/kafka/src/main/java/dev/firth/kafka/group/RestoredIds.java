package dev.firth.kafka.group;

import dev.firth.kafka.metadata.TopicIds;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.ApiMessage;

/** Groups know tables by their UUIDs, and clients by {@link TopicIds#inEpoch}. */
final class RestoredIds {
  private RestoredIds() {}

  /** Turns a request's or an answer's topic IDs from either kind into the other. */
  static void swap(ApiMessage message, int epoch) {
    switch (message) {
      case ConsumerGroupHeartbeatRequestData beat when beat.topicPartitions() != null ->
          beat.topicPartitions().forEach(t -> t.setTopicId(TopicIds.inEpoch(t.topicId(), epoch)));
      case ConsumerGroupHeartbeatResponseData beat when beat.assignment() != null ->
          beat.assignment()
              .topicPartitions()
              .forEach(t -> t.setTopicId(TopicIds.inEpoch(t.topicId(), epoch)));
      case ConsumerGroupDescribeResponseData described ->
          described.groups().stream()
              .flatMap(group -> group.members().stream())
              .flatMap(member -> Stream.of(member.assignment(), member.targetAssignment()))
              .flatMap(assignment -> assignment.topicPartitions().stream())
              .forEach(t -> t.setTopicId(TopicIds.inEpoch(t.topicId(), epoch)));
      default -> {}
    }
  }
}
