package dev.firth.kafka.group;

import dev.firth.cluster.follow.Restores;
import dev.firth.kafka.group.Offsets.Committed;
import dev.firth.kafka.metadata.OffsetShift;
import dev.firth.kafka.metadata.TableLookups;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.GroupType;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponsePartition;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponseTopic;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestPartition;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopic;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.message.OffsetDeleteResponseData.OffsetDeleteResponsePartition;
import org.apache.kafka.common.message.OffsetDeleteResponseData.OffsetDeleteResponseTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopics;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.jspecify.annotations.Nullable;

/** The requests that commit, fetch and delete a group's offsets. */
final class OffsetRequests {
  private static final Committed NO_OFFSET = new Committed(OffsetFetchResponse.INVALID_OFFSET, "");

  private final Topics topics;
  private final OffsetShift shift;

  OffsetRequests(Topics topics, Restores restores) {
    this.shift = new OffsetShift(restores);
    this.topics = topics;
  }

  CompletableFuture<OffsetCommitResponseData> commit(
      Coordinator coordinator, Sender sender, OffsetCommitRequestData request) {
    return coordinator.unlessTakingOver(
        () -> {
          Set<String> repeated = repeated(coordinator.group(), sender, request);
          return coordinator.apply(
              topics.lookUp(
                  sender,
                  request.topics().stream()
                      .map(OffsetCommitRequestTopic::name)
                      .filter(name -> !repeated.contains(name))),
              found -> {
                // A commit that was ahead of this one may have moved such an offset.
                if (!repeated(coordinator.group(), sender, request).containsAll(repeated)) {
                  throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception();
                }
                toRows(request, found);
                return commit(coordinator, sender, request, found, repeated);
              });
        });
  }

  /**
   * The tables in which a commit only repeats what is stored, and which it need not look up. Java's
   * consumer names all its tables in each commit, which would take more than one trip to the store.
   * It holds only for members, whose heartbeats find out if a table has been replaced.
   */
  private Set<String> repeated(Group group, Sender sender, OffsetCommitRequestData request) {
    if (request.generationIdOrMemberEpoch() < 0
        || request.topics().size() <= TableLookups.AT_ONCE_FOR_EACH) {
      return Set.of();
    }
    Map<String, Boolean> repeats = new HashMap<>();
    for (OffsetCommitRequestTopic asked : request.topics()) {
      repeats.merge(
          asked.name(),
          sender.mayRead(asked.name())
              && asked.partitions().stream().allMatch(one -> isStored(group, asked.name(), one)),
          Boolean::logicalAnd);
    }
    repeats.values().removeIf(all -> !all);
    return repeats.keySet();
  }

  private boolean isStored(Group group, String table, OffsetCommitRequestPartition asked) {
    long offset = asked.committedOffset();
    int epoch = asked.committedLeaderEpoch();
    return !shift.isOld(offset)
        && (epoch < 0 || epoch == shift.epoch())
        && group
            .offsets()
            .has(
                table,
                asked.partitionIndex(),
                new Committed(shift.toRow(offset), asked.committedMetadata()));
  }

  /**
   * Groups store rows' offsets, which mean the same in a restored backup. An offset that was
   * reached in a past which a restore has undone is lowered.
   */
  private void toRows(OffsetCommitRequestData request, Map<String, Topic> found) {
    for (OffsetCommitRequestTopic asked : request.topics()) {
      for (OffsetCommitRequestPartition partition : asked.partitions()) {
        if (found.get(asked.name()) instanceof Topic topic) {
          partition.setCommittedOffset(toRow(topic, partition));
        }
      }
    }
  }

  private long toRow(Topic topic, OffsetCommitRequestPartition partition) {
    int index = partition.partitionIndex();
    long offset = partition.committedOffset();
    return shift
        .resume(offset, partition.committedLeaderEpoch(), topic.uuid(), topic.origin(), index)
        .orElse(topic.has(index) ? topic.starts().get(index) : offset);
  }

  private static OffsetCommitResponseData commit(
      Coordinator coordinator,
      Sender sender,
      OffsetCommitRequestData request,
      Map<String, Topic> found,
      Set<String> repeated) {
    Group group = coordinator.group();
    group.requireMayCommit(sender, request);
    group.commits().admit(sender.link(), lowered(group, request, found), coordinator.nowMs());
    group.noteUsedBy(sender);
    OffsetCommitResponseData answer = new OffsetCommitResponseData();
    for (OffsetCommitRequestTopic asked : request.topics()) {
      var results = new OffsetCommitResponseTopic().setName(asked.name());
      answer.topics().add(results);
      for (OffsetCommitRequestPartition partition : asked.partitions()) {
        int index = partition.partitionIndex();
        Committed committed =
            new Committed(partition.committedOffset(), partition.committedMetadata());
        short code =
            repeated.contains(asked.name())
                ? Errors.NONE.code()
                : GroupErrors.codeOf(
                    () ->
                        group
                            .offsets()
                            .commit(
                                require(
                                    group, sender, found, asked.name(), index, committed.offset()),
                                index,
                                committed));
        results
            .partitions()
            .add(new OffsetCommitResponsePartition().setPartitionIndex(index).setErrorCode(code));
      }
    }
    return answer;
  }

  private static Map<CommitOrder.Client, Boolean> lowered(
      Group group, OffsetCommitRequestData request, Map<String, Topic> found) {
    String member = group.members().isEmpty() ? "" : request.memberId();
    Map<CommitOrder.Client, Boolean> lowers = new HashMap<>();
    if (!member.isEmpty()) {
      lowers.put(CommitOrder.Client.of(member, "", 0), false);
    }
    for (OffsetCommitRequestTopic asked : request.topics()) {
      for (OffsetCommitRequestPartition partition : asked.partitions()) {
        int index = partition.partitionIndex();
        if (found.get(asked.name()) instanceof Topic topic && topic.has(index)) {
          long stored = group.offsets().find(topic, index).orElse(NO_OFFSET).offset();
          lowers.merge(
              CommitOrder.Client.of(member, topic.name(), index),
              partition.committedOffset() < stored,
              Boolean::logicalOr);
        }
      }
    }
    return lowers;
  }

  /** The request is for one group. Without topics it asks for all that the sender may read. */
  CompletableFuture<OffsetFetchResponseData> fetch(
      Coordinator coordinator, Sender sender, OffsetFetchRequestData request) {
    Group group = coordinator.group();
    List<OffsetFetchRequestTopics> asked = topicsOf(request, sender);
    Stream<String> names =
        asked == null
            ? group.offsets().tables().stream()
            : asked.stream().map(OffsetFetchRequestTopics::name);
    return coordinator.apply(
        topics.lookUp(sender, names),
        found -> {
          found.values().forEach(group::beginIfAssigned);
          var answer = new OffsetFetchResponseGroup().setGroupId(group.id());
          for (OffsetFetchRequestTopics topic :
              asked == null ? allOf(group, found) : withoutRepeats(asked)) {
            answer.topics().add(fetch(group, sender, topic, found.get(topic.name())));
          }
          return new OffsetFetchResponse.Builder(answer).build(sender.version()).data();
        });
  }

  static @Nullable List<OffsetFetchRequestTopics> topicsOf(
      OffsetFetchRequestData request, Sender sender) {
    return ((OffsetFetchRequest) Messages.wrap(request, sender.version()))
        .groups()
        .getFirst()
        .topics();
  }

  private OffsetFetchResponseTopics fetch(
      Group group, Sender sender, OffsetFetchRequestTopics asked, @Nullable Topic topic) {
    var results = new OffsetFetchResponseTopics().setName(asked.name());
    Errors error = sender.mayRead(asked.name()) ? Errors.NONE : Errors.TOPIC_AUTHORIZATION_FAILED;
    for (int index : asked.partitionIndexes()) {
      Committed committed =
          topic == null ? NO_OFFSET : group.offsets().find(topic, index).orElse(NO_OFFSET);
      results
          .partitions()
          .add(
              new OffsetFetchResponsePartitions()
                  .setPartitionIndex(index)
                  .setCommittedOffset(shift.toKafka(committed.offset()))
                  .setCommittedLeaderEpoch(
                      topic == null || committed.offset() < 0 ? -1 : shift.epochIn(topic.origin()))
                  .setMetadata(committed.metadata())
                  .setErrorCode(error.code()));
    }
    return results;
  }

  /** Repeats would let a small request make a huge answer. */
  private static List<OffsetFetchRequestTopics> withoutRepeats(
      List<OffsetFetchRequestTopics> asked) {
    Map<String, Set<Integer>> byName = new LinkedHashMap<>();
    asked.forEach(
        topic ->
            byName
                .computeIfAbsent(topic.name(), _ -> new LinkedHashSet<>())
                .addAll(topic.partitionIndexes()));
    return byName.entrySet().stream()
        .map(
            topic ->
                new OffsetFetchRequestTopics()
                    .setName(topic.getKey())
                    .setPartitionIndexes(List.copyOf(topic.getValue())))
        .toList();
  }

  private static List<OffsetFetchRequestTopics> allOf(Group group, Map<String, Topic> found) {
    return found.values().stream()
        .map(
            topic ->
                new OffsetFetchRequestTopics()
                    .setName(topic.name())
                    .setPartitionIndexes(
                        IntStream.range(0, topic.partitions())
                            .filter(index -> group.offsets().find(topic, index).isPresent())
                            .boxed()
                            .toList()))
        .filter(topic -> !topic.partitionIndexes().isEmpty())
        .toList();
  }

  CompletableFuture<OffsetDeleteResponseData> delete(
      Coordinator coordinator, Sender sender, OffsetDeleteRequestData request) {
    return coordinator.unlessTakingOver(
        () -> coordinator.apply(() -> deleteNow(coordinator, sender, request)));
  }

  /** It looks up no table, so that the offsets in a dropped one can be deleted too. */
  private static OffsetDeleteResponseData deleteNow(
      Coordinator coordinator, Sender sender, OffsetDeleteRequestData request) {
    Group group = coordinator.group();
    group.requireExists(sender);
    group.requireOwnedBy(sender);
    Set<String> subscribed = group.members().tables();
    OffsetDeleteResponseData answer = new OffsetDeleteResponseData();
    for (OffsetDeleteRequestTopic asked : request.topics()) {
      var results = new OffsetDeleteResponseTopic().setName(asked.name());
      answer.topics().add(results);
      Errors error =
          subscribed.contains(asked.name()) ? Errors.GROUP_SUBSCRIBED_TO_TOPIC : Errors.NONE;
      for (OffsetDeleteRequestPartition partition : asked.partitions()) {
        if (error == Errors.NONE) {
          group.offsets().delete(asked.name(), partition.partitionIndex());
          group.commits().deleted(sender.link(), coordinator.nowMs());
        }
        results
            .partitions()
            .add(
                new OffsetDeleteResponsePartition()
                    .setPartitionIndex(partition.partitionIndex())
                    .setErrorCode(error.code()));
      }
    }
    return answer;
  }

  /** A member is told that it has lost its partitions, as that is what programs handle. */
  private static Errors oldOffsetError(Membership members) {
    if (members.isEmpty()) {
      return Errors.OFFSET_OUT_OF_RANGE;
    }
    return members.type() == GroupType.CLASSIC
        ? Errors.ILLEGAL_GENERATION
        : Errors.UNKNOWN_MEMBER_ID;
  }

  private static Topic require(
      Group group,
      Sender sender,
      Map<String, Topic> found,
      String name,
      int partition,
      long offset) {
    if (found.get(name) instanceof Topic topic) {
      // This comes first, since clients retry a commit in an unknown partition for minutes.
      if (topic.isOfPredecessor(partition, offset)) {
        throw oldOffsetError(group.members()).exception();
      } else if (topic.has(partition)) {
        return topic;
      }
    }
    throw (sender.mayRead(name)
            ? Errors.UNKNOWN_TOPIC_OR_PARTITION
            : Errors.TOPIC_AUTHORIZATION_FAILED)
        .exception();
  }
}
