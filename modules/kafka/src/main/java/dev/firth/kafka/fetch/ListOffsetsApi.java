package dev.firth.kafka.fetch;

import dev.firth.cluster.follow.BucketReader;
import dev.firth.kafka.metadata.OffsetShift;
import dev.firth.kafka.metadata.TableLookups;
import dev.firth.kafka.metadata.TopicErrors;
import dev.firth.kafka.net.Api;
import dev.firth.kafka.net.Call;
import dev.firth.kafka.net.RequestLimits;
import dev.firth.node.Node;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.runtime.api.Access.Scope;
import dev.firth.server.NodeServices;
import dev.firth.tables.StreamTable;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/** Answers ListOffsets: a partition's earliest offset, its latest, or the one at a time. */
public final class ListOffsetsApi {
  /** Within the request timeout of 5 s that clients are advised to set. */
  static final long ANSWER_MS = 4_000;

  private static final int FIRST_VERSION_WITH_EPOCH = 4;

  record Position(long offset, long timestampMs) {
    static final Position NONE = at(-1);

    static Position at(long offset) {
      return new Position(offset, RecordBatch.NO_TIMESTAMP);
    }
  }

  private final Loop loop;
  private final Node node;
  private final TableLookups lookups;
  private final BucketReader reader;
  private final TimeSearch search;
  private final OffsetShift shift;

  public ListOffsetsApi(NodeServices services, TableLookups lookups, OffsetShift shift) {
    this.lookups = lookups;
    this.shift = shift;
    loop = services.loop();
    node = services.node();
    reader = node.reader();
    search = new TimeSearch(loop, reader);
  }

  public Api<?> api() {
    return new Api<>(
        ApiKeys.LIST_OFFSETS,
        1,
        6,
        ListOffsetsRequestData.class,
        (request, call) -> {
          RequestLimits.check(request.topics(), ListOffsetsTopic::partitions);
          return Futures.enter(
                  loop::admit, () -> Futures.map(request.topics(), topic -> list(topic, call)))
              .thenApply(new ListOffsetsResponseData()::setTopics);
        });
  }

  /** The topic's table, if the caller may read it. */
  static CompletableFuture<StreamTable> lookUp(
      Node node, TableLookups lookups, String topic, Call call) {
    return node.inService()
        .thenCompose(
            _ -> {
              TableName name = TableName.parse(topic);
              call.caller().require(Scope.READ, name);
              return lookups.run(call.session(), topic, ANSWER_MS, () -> node.reader().table(name));
            });
  }

  static void requireBucket(StreamTable table, int bucket) {
    if (bucket < 0 || bucket >= table.layout().buckets()) {
      throw new FirthException(ErrorCode.NOT_FOUND, table.ref() + " has no bucket " + bucket);
    }
  }

  private CompletableFuture<ListOffsetsTopicResponse> list(ListOffsetsTopic topic, Call call) {
    boolean withEpoch = call.version() >= FIRST_VERSION_WITH_EPOCH;
    CompletableFuture<StreamTable> table = lookUp(node, lookups, topic.name(), call);
    return Futures.map(topic.partitions(), partition -> answer(table, partition, withEpoch))
        .thenApply(new ListOffsetsTopicResponse().setName(topic.name())::setPartitions);
  }

  private CompletableFuture<ListOffsetsPartitionResponse> answer(
      CompletableFuture<StreamTable> table, ListOffsetsPartition asked, boolean withEpoch) {
    var answer = new ListOffsetsPartitionResponse().setPartitionIndex(asked.partitionIndex());
    var position =
        table.thenCompose(found -> find(found, asked.partitionIndex(), asked.timestamp()));
    return Futures.within(loop, ANSWER_MS, "Finding an offset", position)
        .thenApply(
            found ->
                answer
                    .setOffset(shift.toKafka(found.offset()))
                    .setTimestamp(found.timestampMs())
                    .setLeaderEpoch(withEpoch ? shift.epochIn(table.join().origin()) : -1))
        .exceptionally(
            error ->
                answer.setErrorCode(
                    Futures.cause(error) instanceof UnsupportedVersionException
                        ? Errors.UNSUPPORTED_VERSION.code()
                        : TopicErrors.of(error, ReadErrors.RETRY).code()));
  }

  private CompletableFuture<Position> find(StreamTable table, int bucket, long timeMs) {
    if (timeMs == ListOffsetsRequest.EARLIEST_TIMESTAMP) {
      return reader.earliest(table.ref(), bucket).thenApply(Position::at);
    } else if (timeMs == ListOffsetsRequest.LATEST_TIMESTAMP) {
      return reader.latest(table.ref(), bucket).thenApply(Position::at);
    } else if (timeMs < 0) {
      // Later versions give other negative times meanings, such as the highest timestamp.
      throw Errors.UNSUPPORTED_VERSION.exception();
    }
    return search.find(table, bucket, timeMs, loop.nowMs() + ANSWER_MS);
  }
}
