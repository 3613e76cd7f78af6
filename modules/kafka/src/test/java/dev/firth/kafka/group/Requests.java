package dev.firth.kafka.group;

import dev.firth.kafka.metadata.TopicIds;
import dev.firth.runtime.api.Access;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData.JoinGroupResponseMember;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData.MemberIdentity;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData.SyncGroupRequestAssignment;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.utils.Utils;

/** Requests about one group and one table, and what their answers say. */
final class Requests {
  static final String GROUP = "alerts";
  static final String TABLE = "fleet.events";
  static final int SESSION_MS = 10_000;
  static final int REBALANCE_MS = 20_000;

  private static final AtomicLong SENT = new AtomicLong();

  private Requests() {}

  /** Its connection is newer than any commit. */
  static Sender sender(ApiMessage request, Access access) {
    return sender(request, access, link(0, Long.MAX_VALUE));
  }

  static Sender.Link link(long connection, long openedMs) {
    return new Sender.Link("connection " + connection, SENT.incrementAndGet(), openedMs);
  }

  static Sender sender(ApiMessage request, Access access, Sender.Link link) {
    return new Sender(version(request), "client", "host", access, Sender.User.ADMIN, link);
  }

  static Sender sender(ApiMessage request, Sender.User user) {
    return new Sender(
        version(request), "client", "host", Access.OPEN, user, link(0, Long.MAX_VALUE));
  }

  private static short version(ApiMessage message) {
    return (short) Math.min(9, message.highestSupportedVersion());
  }

  static FindCoordinatorRequestData find() {
    return new FindCoordinatorRequestData().setCoordinatorKeys(List.of(GROUP));
  }

  static JoinGroupRequestData join(String member, String... tables) {
    var subscription =
        new ConsumerPartitionAssignor.Subscription(
            tables.length == 0 ? List.of(TABLE) : List.of(tables));
    var request =
        new JoinGroupRequestData()
            .setGroupId(GROUP)
            .setMemberId(member)
            .setProtocolType("consumer")
            .setSessionTimeoutMs(SESSION_MS)
            .setRebalanceTimeoutMs(REBALANCE_MS);
    request
        .protocols()
        .add(
            new JoinGroupRequestProtocol()
                .setName("range")
                .setMetadata(Utils.toArray(ConsumerProtocol.serializeSubscription(subscription))));
    return request;
  }

  /**
   * A leader deals four partitions out in turn, starting with another member in each generation.
   */
  static SyncGroupRequestData sync(JoinGroupResponseData joined) {
    var request =
        new SyncGroupRequestData()
            .setGroupId(GROUP)
            .setMemberId(joined.memberId())
            .setGenerationId(joined.generationId());
    int count = joined.members().size();
    for (JoinGroupResponseMember member : joined.members()) {
      List<TopicPartition> partitions =
          IntStream.range(0, 4)
              .filter(p -> (p + joined.generationId()) % count == joined.members().indexOf(member))
              .mapToObj(p -> new TopicPartition(TABLE, p))
              .toList();
      ByteBuffer bytes =
          ConsumerProtocol.serializeAssignment(
              new ConsumerPartitionAssignor.Assignment(partitions));
      request
          .assignments()
          .add(
              new SyncGroupRequestAssignment()
                  .setMemberId(member.memberId())
                  .setAssignment(Utils.toArray(bytes)));
    }
    return request;
  }

  static List<Integer> partitions(SyncGroupResponseData synced) {
    return ConsumerProtocol.deserializeAssignment(ByteBuffer.wrap(synced.assignment()))
        .partitions()
        .stream()
        .map(TopicPartition::partition)
        .toList();
  }

  static List<Integer> partitions(ConsumerGroupHeartbeatResponseData beat) {
    return beat.assignment().topicPartitions().stream()
        .flatMap(table -> table.partitions().stream())
        .toList();
  }

  static HeartbeatRequestData heartbeat(JoinGroupResponseData joined) {
    return new HeartbeatRequestData()
        .setGroupId(GROUP)
        .setMemberId(joined.memberId())
        .setGenerationId(joined.generationId());
  }

  static LeaveGroupRequestData leave(String member) {
    return new LeaveGroupRequestData()
        .setGroupId(GROUP)
        .setMembers(List.of(new MemberIdentity().setMemberId(member)));
  }

  /** A heartbeat of the newer protocol that says nothing. */
  static ConsumerGroupHeartbeatRequestData beat(String member, int epoch) {
    return new ConsumerGroupHeartbeatRequestData()
        .setGroupId(GROUP)
        .setMemberId(member)
        .setMemberEpoch(epoch);
  }

  /** One that says everything. */
  static ConsumerGroupHeartbeatRequestData beat(
      String member, int epoch, UUID table, List<Integer> owned) {
    var partitions =
        new ConsumerGroupHeartbeatRequestData.TopicPartitions()
            .setTopicId(TopicIds.of(table))
            .setPartitions(owned);
    return beat(member, epoch)
        .setRebalanceTimeoutMs(REBALANCE_MS)
        .setSubscribedTopicNames(List.of(TABLE))
        .setTopicPartitions(List.of(partitions));
  }

  /** By a client that is no member. */
  static OffsetCommitRequestData commit(int partition, long offset) {
    var one =
        new OffsetCommitRequestPartition().setPartitionIndex(partition).setCommittedOffset(offset);
    return new OffsetCommitRequestData()
        .setGroupId(GROUP)
        .setTopics(
            List.of(new OffsetCommitRequestTopic().setName(TABLE).setPartitions(List.of(one))));
  }

  static OffsetCommitRequestData commit(String member, int generation, int partition, long offset) {
    return commit(partition, offset).setMemberId(member).setGenerationIdOrMemberEpoch(generation);
  }

  static OffsetCommitRequestData commit(JoinGroupResponseData joined, int partition, long offset) {
    return commit(joined.memberId(), joined.generationId(), partition, offset);
  }

  static OffsetFetchRequestData fetch(List<Integer> partitions) {
    var table = new OffsetFetchRequestTopics().setName(TABLE).setPartitionIndexes(partitions);
    return new OffsetFetchRequestData()
        .setGroups(
            List.of(new OffsetFetchRequestGroup().setGroupId(GROUP).setTopics(List.of(table))));
  }

  static List<Long> offsets(OffsetFetchResponseData answer) {
    return answer.groups().getFirst().topics().getFirst().partitions().stream()
        .map(OffsetFetchResponsePartitions::committedOffset)
        .toList();
  }

  /** An error anywhere in the answer. */
  static Errors error(ApiMessage answer) {
    short version = version(answer);
    return AbstractResponse.parseResponse(
            ApiKeys.forId(answer.apiKey()),
            MessageUtil.toByteBufferAccessor(answer, version),
            version)
        .errorCounts()
        .keySet()
        .stream()
        .filter(error -> error != Errors.NONE)
        .findFirst()
        .orElse(Errors.NONE);
  }
}
