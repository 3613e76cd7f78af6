package dev.firth.kafka.group;

import dev.firth.kafka.metadata.AuthorizedOperations;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DeleteGroupsResponseData.DeletableGroupResult;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroup;
import org.apache.kafka.common.protocol.Errors;

/** The requests by which tools describe and delete a group. Each is for one group. */
final class AdminRequests {
  private AdminRequests() {}

  static CompletableFuture<DescribeGroupsResponseData> describe(
      Coordinator coordinator, Sender sender, DescribeGroupsRequestData request) {
    Group group = coordinator.group();
    return coordinator.apply(
        () -> {
          sender.requireMayUse(group.id(), group.tables());
          GroupState state = group.exists() ? group.members().state() : GroupState.DEAD;
          var described =
              new DescribedGroup()
                  .setGroupId(group.id())
                  .setGroupState(state.toString())
                  .setProtocolType(group.members().protocolType());
          if (group.members() instanceof ClassicMembership classic) {
            classic.describe(described);
          }
          if (request.includeAuthorizedOperations()) {
            described.setAuthorizedOperations(AuthorizedOperations.onGroup());
          }
          var answer = new DescribeGroupsResponseData();
          answer.groups().add(described);
          return answer;
        });
  }

  /** Clients ask this first, and go on to {@link #describe} if the group is not found. */
  static CompletableFuture<ConsumerGroupDescribeResponseData> describeConsumers(
      Coordinator coordinator, Sender sender) {
    Group group = coordinator.group();
    return coordinator.apply(
        () -> {
          group.requireExists(sender);
          if (!(group.members() instanceof ConsumerMembership members)) {
            throw Errors.GROUP_ID_NOT_FOUND.exception("The group uses the classic protocol");
          }
          var described =
              new ConsumerGroupDescribeResponseData.DescribedGroup().setGroupId(group.id());
          members.describe(described);
          var answer = new ConsumerGroupDescribeResponseData();
          answer.groups().add(described);
          return answer;
        });
  }

  /** The record stays, with its generation, so that no earlier put or member can come back. */
  static CompletableFuture<DeleteGroupsResponseData> delete(
      Coordinator coordinator, Sender sender) {
    Group group = coordinator.group();
    Supplier<DeleteGroupsResponseData> delete =
        () -> {
          group.requireExists(sender);
          group.requireOwnedBy(sender);
          if (!group.members().isEmpty()) {
            throw Errors.NON_EMPTY_GROUP.exception();
          }
          group.offsets().clear();
          group.commits().deleted(sender.link(), coordinator.nowMs());
          var answer = new DeleteGroupsResponseData();
          answer.results().add(new DeletableGroupResult().setGroupId(group.id()));
          return answer;
        };
    return coordinator.unlessTakingOver(() -> coordinator.apply(delete));
  }
}
