package dev.firth.kafka.fetch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.kafka.metadata.OffsetShift;
import dev.firth.kafka.metadata.TableLookups;
import dev.firth.kafka.net.Api;
import dev.firth.kafka.net.Call;
import dev.firth.kafka.net.RequestLimits;
import dev.firth.node.Node;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.server.NodeServices;
import dev.firth.tables.StreamTable;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.OffsetForLeaderTopicResult;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * Answers OffsetForLeaderEpoch, by which a consumer learns that a log was cut back below its
 * position. Only a restore does that, so every partition's leader epoch is that of the last
 * restore, whoever leads it.
 */
public final class EpochEndsApi {
  private final Loop loop;
  private final Node node;
  private final TableLookups lookups;
  private final OffsetShift shift;

  public EpochEndsApi(NodeServices services, TableLookups lookups, OffsetShift shift) {
    this.lookups = lookups;
    this.loop = services.loop();
    this.node = services.node();
    this.shift = shift;
  }

  public Api<?> api() {
    return new Api<>(
        ApiKeys.OFFSET_FOR_LEADER_EPOCH,
        2,
        4,
        OffsetForLeaderEpochRequestData.class,
        (request, call) -> {
          request.topics().forEach(topic -> RequestLimits.checkName(topic.topic()));
          return Futures.enter(
                  loop::admit, () -> Futures.map(request.topics(), topic -> answer(topic, call)))
              .thenApply(
                  topics -> {
                    var answer = new OffsetForLeaderEpochResponseData();
                    topics.forEach(answer.topics()::add);
                    return answer;
                  });
        });
  }

  /** Clients also ask after each change of leader. That needs no look at the table. */
  private CompletableFuture<OffsetForLeaderTopicResult> answer(
      OffsetForLeaderTopic topic, Call call) {
    boolean current =
        topic.partitions().stream().allMatch(asked -> asked.leaderEpoch() == shift.epoch());
    CompletableFuture<Function<OffsetForLeaderPartition, CompletableFuture<Long>>> ends =
        current
            ? completedFuture(_ -> completedFuture(Long.MAX_VALUE))
            : ListOffsetsApi.lookUp(node, lookups, topic.topic(), call)
                .thenApply(table -> asked -> endOf(table, asked));
    return Futures.map(
            topic.partitions(),
            asked -> {
              var answer = new EpochEndOffset().setPartition(asked.partition());
              return Futures.within(
                      loop,
                      ListOffsetsApi.ANSWER_MS,
                      "Finding an offset",
                      ends.thenCompose(end -> end.apply(asked)))
                  .thenApply(
                      end ->
                          answer
                              .setEndOffset(end)
                              .setLeaderEpoch(Math.min(asked.leaderEpoch(), shift.epoch())))
                  .exceptionally(error -> answer.setErrorCode(ReadErrors.of(error).code()));
            })
        .thenApply(new OffsetForLeaderTopicResult().setTopic(topic.topic())::setPartitions);
  }

  private CompletableFuture<Long> endOf(StreamTable table, OffsetForLeaderPartition asked) {
    int bucket = asked.partition();
    ListOffsetsApi.requireBucket(table, bucket);
    OptionalLong end = shift.endOf(asked.leaderEpoch(), table.ref().uuid(), bucket);
    // The answer must be below the client's offset. An old offset of 0 leads to the earliest row.
    return end.isPresent() || shift.isOld(0)
        ? completedFuture(end.orElse(0))
        : node.reader().earliest(table.ref(), bucket);
  }
}
