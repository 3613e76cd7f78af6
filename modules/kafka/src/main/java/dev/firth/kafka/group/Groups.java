package dev.firth.kafka.group;

import static java.util.Objects.requireNonNull;

import dev.firth.kafka.metadata.Broker;
import dev.firth.kafka.metadata.TableLookups;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Gate;
import dev.firth.runtime.Loop;
import dev.firth.store.Storage;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest;

/**
 * A node's consumer groups, as protocol code: it owns no threads and no sockets. Used on the loop.
 */
final class Groups {
  private final Coordinators coordinators;
  private final MemberRequests members;
  private final OffsetRequests offsets;

  /** Bounds the answers that repeat a whole group, and wait for the store. */
  private final Gate wholeGroups = new Gate(GroupLimits.NODE_BYTES);

  Groups(Loop loop, Storage storage, TableLookups lookups, ClusterView cluster) {
    Topics topics = new Topics(lookups, cluster);
    coordinators = new Coordinators(loop, storage, cluster);
    members = new MemberRequests(topics);
    offsets = new OffsetRequests(topics, cluster.restores());
  }

  /**
   * Answers a request for one group. Fails with {@link Coordinators.Elsewhere} if it is another
   * node's.
   */
  CompletableFuture<ApiMessage> answer(Sender sender, Messages.Part part) {
    return admit(sender, part.group())
        .thenCompose(
            _ ->
                coordinators.with(
                    part.group(),
                    own ->
                        dispatch(own, sender, part.request()).thenApply(ApiMessage.class::cast)));
  }

  Stream<Group> coordinated() {
    return coordinators.groups();
  }

  CompletableFuture<FindCoordinatorResponseData> findCoordinator(
      Sender sender, FindCoordinatorRequestData request) {
    if (sender.version() >= FindCoordinatorRequest.MIN_BATCHED_VERSION) {
      GroupLimits.requireFewGroups(request.coordinatorKeys().size());
      return Futures.map(request.coordinatorKeys(), key -> find(sender, request, key))
          .thenApply(new FindCoordinatorResponseData()::setCoordinators);
    }
    return find(sender, request, request.key())
        .thenApply(
            found ->
                new FindCoordinatorResponseData()
                    .setErrorCode(found.errorCode())
                    .setErrorMessage(found.errorMessage())
                    .setNodeId(found.nodeId())
                    .setHost(found.host())
                    .setPort(found.port()));
  }

  private CompletableFuture<FindCoordinatorResponseData.Coordinator> find(
      Sender sender, FindCoordinatorRequestData request, String key) {
    var answer =
        new FindCoordinatorResponseData.Coordinator().setKey(key).setNodeId(-1).setPort(-1);
    return Futures.done()
        .thenCompose(
            _ -> {
              if (request.keyType() != FindCoordinatorRequest.CoordinatorType.GROUP.id()) {
                // Of the errors that this request can have, clients give up only on this one.
                throw Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED.exception(
                    "Firth has no transactions. Unset transactional.id.");
              }
              return admit(sender, key);
            })
        .thenCompose(_ -> coordinators.find(key))
        .thenApply(node -> Broker.at(requireNonNull(node.kafka())))
        .thenApply(
            broker -> answer.setNodeId(broker.id()).setHost(broker.host()).setPort(broker.port()))
        .exceptionally(
            failure -> {
              ApiException why = GroupErrors.of(failure);
              return answer
                  .setErrorCode(Errors.forException(why).code())
                  .setErrorMessage(why.getMessage());
            });
  }

  /** Refuses what can be refused without reading the group. */
  private static CompletableFuture<Void> admit(Sender sender, String group) {
    return Futures.done()
        .thenRun(
            () -> {
              sender.requireMayUse(group, List.of());
              var _ = GroupRecord.key(group);
            });
  }

  private CompletableFuture<? extends ApiMessage> dispatch(
      Coordinator own, Sender sender, ApiMessage request) {
    return switch (request) {
      case JoinGroupRequestData join -> members.join(own, sender, join);
      case SyncGroupRequestData sync -> members.sync(own, sender, sync);
      case HeartbeatRequestData beat -> members.heartbeat(own, sender, beat);
      case LeaveGroupRequestData leave -> members.leave(own, sender, leave);
      case ConsumerGroupHeartbeatRequestData beat -> members.consumerHeartbeat(own, sender, beat);
      case OffsetCommitRequestData commit -> offsets.commit(own, sender, commit);
      case OffsetFetchRequestData fetch ->
          OffsetRequests.topicsOf(fetch, sender) == null
              ? wholeGroups.run(own.bytes(), () -> offsets.fetch(own, sender, fetch))
              : offsets.fetch(own, sender, fetch);
      case OffsetDeleteRequestData delete -> offsets.delete(own, sender, delete);
      case DescribeGroupsRequestData describe ->
          wholeGroups.run(own.bytes(), () -> AdminRequests.describe(own, sender, describe));
      case ConsumerGroupDescribeRequestData _ ->
          wholeGroups.run(own.bytes(), () -> AdminRequests.describeConsumers(own, sender));
      case DeleteGroupsRequestData _ -> AdminRequests.delete(own, sender);
      default ->
          throw new IllegalArgumentException("It is no request of a group: " + request.apiKey());
    };
  }
}
