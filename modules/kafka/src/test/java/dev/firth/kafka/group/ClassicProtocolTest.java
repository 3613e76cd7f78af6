package dev.firth.kafka.group;

import static dev.firth.kafka.group.Requests.GROUP;
import static dev.firth.kafka.group.Requests.REBALANCE_MS;
import static dev.firth.kafka.group.Requests.SESSION_MS;
import static dev.firth.kafka.group.Requests.TABLE;
import static dev.firth.kafka.group.Requests.beat;
import static dev.firth.kafka.group.Requests.commit;
import static dev.firth.kafka.group.Requests.heartbeat;
import static dev.firth.kafka.group.Requests.join;
import static dev.firth.kafka.group.Requests.partitions;
import static dev.firth.kafka.group.Requests.sync;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.Futures;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class ClassicProtocolTest extends GroupStories {
  @Test
  void membersAreAskedOnceToAssignThePartitionsThatTheirLeaderHasMissed() {
    JoinGroupResponseData joined = joinAlone();
    assertThat(heartbeatsThroughALookUp(joined)).containsOnly(Errors.NONE);

    cluster.create(TABLE, 8, 1_000);
    assertThat(heartbeatsThroughALookUp(joined)).endsWith(Errors.REBALANCE_IN_PROGRESS);

    JoinGroupResponseData again = cluster.ask(node, join(joined.memberId()));
    assertThat(assigned(again)).hasSize(4);
    assertThat(heartbeatsThroughALookUp(again)).containsOnly(Errors.NONE);
  }

  private List<Errors> heartbeatsThroughALookUp(JoinGroupResponseData joined) {
    List<Errors> answers = new ArrayList<>();
    do {
      loop.advance(Membership.LOOK_UP_MS / 10);
      answers.add(error(heartbeat(joined)));
    } while (answers.size() < 15 && answers.getLast() == Errors.NONE);
    return answers;
  }

  @Test
  void aSecondMemberGetsHalfAndTheFirstCommitsBeforeItGivesThemUp() {
    JoinGroupResponseData first = joinAlone();
    var joining = beginJoining();
    expect(Errors.REBALANCE_IN_PROGRESS, heartbeat(first));
    accept(commit(first, 1, 7));
    assertThat(joining).isNotDone();

    JoinGroupResponseData leader = cluster.ask(node, join(first.memberId()));
    JoinGroupResponseData second = loop.await(joining);
    CompletableFuture<SyncGroupResponseData> waiting = cluster.send(node, sync(second));
    expect(Errors.REBALANCE_IN_PROGRESS, commit(leader, 1, 8));
    assertThat(assigned(leader)).containsExactly(0, 2);
    assertThat(partitions(loop.await(waiting))).containsExactly(1, 3);
    expect(Errors.ILLEGAL_GENERATION, commit(first, 1, 9));
    assertThat(cluster.offsets(node, 0, 1)).containsExactly(-1L, 7L);
  }

  @Test
  void aSilentMemberIsRemovedAfterItsSessionAndCanCommitNoMore() {
    JoinGroupResponseData silent = joinAlone();
    long sinceMs = loop.nowMs();
    assertThat(loop.await(beginJoining()).members()).hasSize(1);
    assertThat(loop.nowMs() - sinceMs).isBetween(SESSION_MS - 500L, SESSION_MS + 1_000L);
    expect(Errors.UNKNOWN_MEMBER_ID, commit(silent, 0, 1));
  }

  @Test
  void aMemberThatSendsHeartbeatsButDoesNotRejoinIsRemoved() {
    JoinGroupResponseData stuck = joinAlone();
    var joining = beginJoining();
    assertThat(beatUntilRemoved(stuck)).isBetween(REBALANCE_MS - 1_000L, REBALANCE_MS + 2_000L);
    assertThat(loop.await(joining).members()).hasSize(1);
  }

  @Test
  void aLeaderThatNeverAssignsIsRemoved() {
    assertThat(beatUntilRemoved(loop.await(beginJoining())))
        .isBetween(REBALANCE_MS - 1_000L, REBALANCE_MS + 2_000L);
  }

  private long beatUntilRemoved(JoinGroupResponseData member) {
    long sinceMs = loop.nowMs();
    for (int i = 0; i < 60 && error(heartbeat(member)) != Errors.UNKNOWN_MEMBER_ID; i++) {
      loop.advance(1_000);
    }
    return loop.nowMs() - sinceMs;
  }

  @Test
  void aStaticMemberRestartsWithoutARebalanceAndFencesItsFormerSelf() {
    JoinGroupResponseData before = cluster.ask(node, join("").setGroupInstanceId("a"));
    assigned(before);
    JoinGroupResponseData after = cluster.ask(node, join("").setGroupInstanceId("a"));
    assertThat(after.generationId()).isEqualTo(before.generationId());
    assertThat(after.skipAssignment()).isTrue();
    assertThat(assigned(after.setMembers(List.of()))).containsExactly(0, 1, 2, 3);
    expect(Errors.FENCED_INSTANCE_ID, commit(before, 0, 1).setGroupInstanceId("a"));

    JoinGroupResponseData wider =
        cluster.ask(node, join("", TABLE, "fleet.more").setGroupInstanceId("a"));
    assertThat(wider.generationId()).isEqualTo(before.generationId() + 1);
  }

  @Test
  void aStaticLeaderThatHasMissedADoublingAssignsAnew() {
    JoinGroupResponseData before = cluster.ask(node, join("").setGroupInstanceId("a"));
    assigned(before);
    cluster.doubleAt(70);

    JoinGroupResponseData after = cluster.ask(node, join("").setGroupInstanceId("a"));

    assertThat(after.generationId()).isEqualTo(before.generationId() + 1);
    assertThat(after.skipAssignment()).isFalse();
  }

  @Test
  void membersOutliveTheirCoordinatorWithoutARebalance() {
    JoinGroupResponseData member = joinAlone();
    failOver();
    loop.advance(3 * SESSION_MS);
    accept(heartbeat(member));
    accept(commit(member, 0, 1));
    assertThat(assigned(member)).containsExactly(0, 1, 2, 3);
  }

  @Test
  void aRebalanceGoesOnUnderTheNextCoordinator() {
    JoinGroupResponseData first = joinAlone();
    var _ = beginJoining();
    expect(Errors.REBALANCE_IN_PROGRESS, heartbeat(first));
    failOver();
    expect(Errors.REBALANCE_IN_PROGRESS, heartbeat(first));
    DescribeGroupsResponseData described =
        cluster.ask(node, new DescribeGroupsRequestData().setGroups(List.of(GROUP)));
    var _ = cluster.send(node, join(described.groups().getFirst().members().getLast().memberId()));
    assertThat(cluster.<JoinGroupResponseData>ask(node, join(first.memberId())).members())
        .hasSize(2);
  }

  @Test
  void neitherAPauseNorAnOutageOfTheStoreEndsASession() {
    JoinGroupResponseData member = joinAlone();
    node.pause();
    loop.advance(3 * SESSION_MS);
    node.wake();
    loop.advance(1_000);
    accept(heartbeat(member));

    node.store.failing = 1;
    loop.advance(2 * SESSION_MS);
    node.store.failing = 0;
    loop.advance(3_000);
    accept(heartbeat(member));
  }

  @Test
  void joinsThatDoNotFitAreRefusedAndDisturbNobody() {
    JoinGroupResponseData member = joinAlone();
    expect(Errors.INVALID_SESSION_TIMEOUT, join("").setSessionTimeoutMs(10));
    expect(Errors.INVALID_GROUP_ID, join("").setGroupId(""));
    expect(Errors.INVALID_GROUP_ID, join("").setGroupId("g".repeat(251)));
    expect(Errors.INCONSISTENT_GROUP_PROTOCOL, join("").setProtocolType("connect"));
    JoinGroupRequestData huge = join("").setGroupInstanceId("huge");
    huge.protocols().find("range").setMetadata(new byte[2 << 20]);
    expect(Errors.GROUP_MAX_SIZE_REACHED, huge);
    huge.protocols().find("range").setMetadata(new byte[1]);
    expect(Errors.INCONSISTENT_GROUP_PROTOCOL, huge);
    expect(Errors.INVALID_REQUEST, beat("newer", 0).setSubscribedTopicNames(List.of(TABLE)));
    accept(heartbeat(member));
  }

  @Test
  void aGroupHasAThousandMembersAtMost() {
    var answers =
        Futures.map(
            Collections.nCopies(GroupLimits.MEMBERS + 1, join("")),
            request -> cluster.send(node, request));
    assertThat(loop.await(answers))
        .map(Requests::error)
        .containsOnlyOnce(Errors.GROUP_MAX_SIZE_REACHED);
  }
}
