package dev.firth.kafka.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.cluster.Member;
import dev.firth.cluster.TableOwners;
import dev.firth.kafka.net.Api;
import dev.firth.kafka.net.Call;
import dev.firth.kafka.net.RequestLimits;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Gate;
import dev.firth.runtime.Loop;
import dev.firth.server.NodeServices;
import dev.firth.server.auth.Caller;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/**
 * Answers Metadata and DescribeCluster. A topic is a streaming table, a partition is a bucket, and
 * its leader is the bucket's owner. Asking gives no idle bucket an owner and creates no table.
 */
public final class MetadataApi {

  /**
   * A client that gets no answer drops the connection, so a slow table is reported as leaderless.
   */
  private static final long LOOKUP_MS = 3_000;

  private static final int LOOKUPS_AT_ONCE = 64;

  private final NodeServices services;
  private final Brokers brokers;
  private final String clusterId;
  private final TopicIds ids;

  public MetadataApi(NodeServices services, Brokers brokers) {
    this.services = services;
    this.brokers = brokers;
    UUID ofStore = UUID.nameUUIDFromBytes(services.node().storage().uri("").getBytes(UTF_8));
    clusterId = TopicIds.of(ofStore).toString();
    ids = new TopicIds(services.loop(), services.node());
  }

  public List<Api<?>> apis() {
    Loop loop = services.loop();
    return List.of(
        new Api<>(
            ApiKeys.METADATA,
            0,
            12,
            MetadataRequestData.class,
            (request, call) -> Futures.enter(loop::admit, () -> metadata(request, call))),
        new Api<>(
            ApiKeys.DESCRIBE_CLUSTER,
            0,
            0,
            DescribeClusterRequestData.class,
            (_, _) -> Futures.callOn(loop::admit, this::cluster)));
  }

  private DescribeClusterResponseData cluster() {
    var answer =
        new DescribeClusterResponseData()
            .setClusterId(clusterId)
            .setControllerId(brokers.all().getFirst().id());
    for (Broker broker : brokers.all()) {
      answer
          .brokers()
          .add(
              new DescribeClusterResponseData.DescribeClusterBroker()
                  .setBrokerId(broker.id())
                  .setHost(broker.host())
                  .setPort(broker.port()));
    }
    return answer;
  }

  /**
   * A node that is out of service fails here. That closes the connection, so the client moves on.
   */
  private CompletableFuture<MetadataResponseData> metadata(MetadataRequestData request, Call call) {
    boolean all = request.topics() == null || (call.version() == 0 && request.topics().isEmpty());
    if (!all) {
      RequestLimits.check(request.topics(), _ -> List.of());
    }
    Set<Broker> leaders = new HashSet<>();
    Gate lookups = new Gate(LOOKUPS_AT_ONCE);
    return services
        .node()
        .inService()
        .thenCompose(
            _ ->
                all
                    ? visibleTables(call.caller())
                    : completedFuture(request.topics().stream().distinct().toList()))
        .thenCompose(
            asked ->
                Futures.map(
                    asked, topic -> lookups.run(1, () -> describe(topic, call.caller(), leaders))))
        .thenApply(
            topics -> {
              MetadataResponseData answer = withBrokers(leaders);
              topics.stream()
                  .filter(
                      topic ->
                          !all || topic.errorCode() != Errors.UNKNOWN_TOPIC_OR_PARTITION.code())
                  .forEach(answer.topics()::add);
              return answer;
            });
  }

  private CompletableFuture<List<MetadataRequestTopic>> visibleTables(Caller caller) {
    return services
        .node()
        .tables()
        .thenApply(
            names ->
                names.stream()
                    .filter(caller::knows)
                    .map(name -> new MetadataRequestTopic().setName(name.toString()))
                    .toList());
  }

  /** A leader is listed even if it has been found unwell since it was chosen. */
  private MetadataResponseData withBrokers(Set<Broker> leaders) {
    List<Broker> all = brokers.all();
    var answer =
        new MetadataResponseData().setClusterId(clusterId).setControllerId(all.getFirst().id());
    Stream.concat(all.stream(), leaders.stream())
        .distinct()
        .map(
            broker ->
                new MetadataResponseBroker()
                    .setNodeId(broker.id())
                    .setHost(broker.host())
                    .setPort(broker.port()))
        .forEach(answer.brokers()::add);
    return answer;
  }

  private CompletableFuture<MetadataResponseTopic> describe(
      MetadataRequestTopic asked, Caller caller, Set<Broker> leaders) {
    boolean byId = !asked.topicId().equals(Uuid.ZERO_UUID);
    var owners =
        Futures.done()
            .thenCompose(
                _ ->
                    byId
                        ? owners(asked.topicId(), caller)
                        : owners(TableName.parse(requireNonNullElse(asked.name(), "")), caller));
    return Futures.within(services.loop(), LOOKUP_MS, "Looking up a table", owners)
        .thenApply(found -> topic(found, leaders))
        .exceptionally(
            failure -> {
              Errors error = TopicErrors.of(failure, Errors.LEADER_NOT_AVAILABLE);
              boolean unknownId = byId && error == Errors.UNKNOWN_TOPIC_OR_PARTITION;
              return new MetadataResponseTopic()
                  .setName(asked.name())
                  .setTopicId(asked.topicId())
                  .setErrorCode((unknownId ? Errors.UNKNOWN_TOPIC_ID : error).code());
            });
  }

  private CompletableFuture<TableOwners> owners(TableName table, Caller caller) {
    caller.requireAny(table);
    return services.node().owners(table);
  }

  private CompletableFuture<TableOwners> owners(Uuid id, Caller caller) {
    Supplier<FirthException> unknown =
        () -> new FirthException(ErrorCode.NOT_FOUND, "No table has the topic ID " + id);
    return ids.find(id)
        .thenCompose(name -> owners(name.orElseThrow(unknown), caller))
        .thenApply(
            found -> {
              if (!ids.learn(found.table()).equals(id)) {
                throw unknown.get();
              }
              return found;
            });
  }

  private MetadataResponseTopic topic(TableOwners owners, Set<Broker> leaders) {
    String name = owners.table().name().toString();
    var topic = new MetadataResponseTopic().setName(name).setTopicId(ids.learn(owners.table()));
    for (Optional<Member> owner : owners.byBucket()) {
      Broker leader = owner.map(Member::url).flatMap(brokers::of).orElseGet(() -> standIn(name));
      leaders.add(leader);
      topic
          .partitions()
          .add(
              new MetadataResponsePartition()
                  .setPartitionIndex(topic.partitions().size())
                  .setLeaderId(leader.id())
                  .setReplicaNodes(List.of(leader.id()))
                  .setIsrNodes(List.of(leader.id())));
    }
    return topic;
  }

  /** Leads the buckets whose owner is missing, unwell or without a Kafka port, by forwarding. */
  private Broker standIn(String topic) {
    List<Broker> all = brokers.all();
    return all.get(Math.floorMod(topic.hashCode(), all.size()));
  }
}
