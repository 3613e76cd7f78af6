package dev.firth.kafka.group;

import static dev.firth.kafka.group.Requests.GROUP;
import static dev.firth.kafka.group.Requests.TABLE;
import static dev.firth.kafka.group.Requests.commit;
import static dev.firth.kafka.group.Requests.fetch;
import static dev.firth.kafka.group.Requests.heartbeat;
import static dev.firth.kafka.group.Requests.join;
import static dev.firth.kafka.group.Requests.leave;
import static dev.firth.kafka.group.Requests.sender;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.cluster.follow.CopyCheck;
import dev.firth.cluster.follow.RestoreRecorder;
import dev.firth.kafka.net.Session;
import dev.firth.kafka.net.Sessions;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.api.Access;
import dev.firth.server.auth.Caller;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestPartition;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopic;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CommittedOffsetsTest extends GroupStories {
  private static final String KEY = "groups/alerts.json";

  @Test
  void aClientThatIsNoMemberCommitsOnlyWhileTheGroupIsEmpty() {
    accept(commit(0, 5));
    JoinGroupResponseData member = joinAlone();
    expect(Errors.UNKNOWN_MEMBER_ID, commit(0, 6));
    accept(leave(member.memberId()));
    accept(commit(0, 2));
    expect(Errors.UNKNOWN_TOPIC_OR_PARTITION, commit(4, 1));
    assertThat(cluster.offsets(node, 0)).containsExactly(2L);
  }

  @Test
  void commitsShareSwapsAndKeepTheirOrder() {
    accept(commit(0, 0));
    int puts = node.store.puts;
    loop.await(
        Futures.map(
            LongStream.rangeClosed(1, 500).boxed().toList(),
            offset -> cluster.send(node, commit(0, offset))));
    assertThat(node.store.puts - puts).as("one or two swaps, each with its mark").isIn(2, 4);
    assertThat(cluster.offsets(node, 0)).containsExactly(500L);
  }

  @Test
  void aGroupThatReadsNothingPutsNothingAndAnEmptyOneCostsNothing() {
    assertThat(cluster.offsets(node, 0)).containsExactly(-1L);
    assertThat(node.store.puts).isZero();

    JoinGroupResponseData member = joinAlone();
    accept(commit(member, 0, 1));
    loop.advance(6_000);
    int puts = node.store.puts;
    for (int i = 0; i < 10; i++) {
      accept(heartbeat(member));
      accept(commit(member, 0, 1));
      loop.advance(3_000);
    }
    assertThat(node.store.puts).isEqualTo(puts);

    accept(leave(member.memberId()));
    int reads = node.store.reads;
    loop.advance(600_000);
    assertThat(node.store.reads).isEqualTo(reads);
  }

  @Test
  void aCoordinatorThatWakesGivesNoStaleOffsetAndTakesNoCommit() {
    JoinGroupResponseData member = joinAlone();
    accept(commit(member, 0, 5));
    SimulatedNode old = failOver();
    var staleFetch = cluster.send(old, fetch(List.of(0)));
    accept(heartbeat(member));
    accept(commit(member, 0, 9));

    old.wake();
    assertThat(Requests.error(loop.await(staleFetch))).isEqualTo(Errors.NOT_COORDINATOR);
    assertThat(cluster.error(old, commit(member, 0, 7))).isEqualTo(Errors.NOT_COORDINATOR);
    assertThat(cluster.offsets(node, 0)).containsExactly(9L);
  }

  @Test
  void aCommitThatCameBeforeATakeoverMustBeSentAgain() {
    accept(commit(0, 9));
    failOver();
    expect(Errors.COORDINATOR_LOAD_IN_PROGRESS, commit(0, 7));
    assertThat(cluster.offsets(node, 0)).containsExactly(9L);
    accept(commit(0, 10));
  }

  @ParameterizedTest
  @ValueSource(longs = {0, -600_000, 600_000})
  void aLateCommitFromAnAbandonedConnectionUndoesNothing(long clockStepMs) {
    JoinGroupResponseData member = joinAlone();
    Sender.Link abandoned = connect();
    node.clockErrorMs = clockStepMs;
    assertThat(over(connect(), commit(member, 0, 9))).isEqualTo(Errors.NONE);
    assertThat(over(abandoned, commit(member, 0, 7))).isEqualTo(Errors.NOT_COORDINATOR);
    assertThat(cluster.offsets(node, 0)).containsExactly(9L);
    assertThat(over(connect(), commit(member, 0, 7))).isEqualTo(Errors.NONE);
  }

  /** Behind one address, a node that wakes forwards what has lain in its sockets. */
  @ParameterizedTest
  @ValueSource(longs = {0, -600_000, 50_000})
  void aLateCommitUndoesNothingAtTheNextCoordinator(long clockErrorMs) {
    Sender.Link abandoned = connect();
    assertThat(over(connect(), commit(0, 9))).isEqualTo(Errors.NONE);
    failOver();
    node.clockErrorMs = clockErrorMs;
    loop.advance(120_000);
    assertThat(cluster.offsets(node, 0)).containsExactly(9L);
    assertThat(over(abandoned, commit(0, 7))).isEqualTo(Errors.NOT_COORDINATOR);
    assertThat(cluster.offsets(node, 0)).containsExactly(9L);
    assertThat(over(connect(), commit(0, 7))).isEqualTo(Errors.NONE);
  }

  @Test
  void aLateCommitUndoesNothingThoughTheClockHasJumpedAhead() {
    requireLateCommitRefused(0, 600_000);
  }

  @Test
  void aLateCommitUndoesNothingThoughTheClockHasJumpedBackAndAhead() {
    requireLateCommitRefused(-600_000, 0);
  }

  @Test
  void aToolThatConnectsAfterACorrectionOfTheClockRewindsAnIdleGroupAtOnce() {
    accept(commit(0, 9));
    failOver();
    node.setClock(600_000);
    loop.advance(1_000);
    Sender.Link tool = connect();
    loop.advance(1_000);
    assertThat(cluster.offsets(node, 0)).containsExactly(9L);
    assertThat(over(tool, commit(0, 7))).isEqualTo(Errors.NONE);
  }

  private void requireLateCommitRefused(long errorAtCommitMs, long errorLaterMs) {
    Session session = Sessions.open(() -> node.wallMs());
    Sender.Link abandoned = connect();
    node.setClock(errorAtCommitMs);
    assertThat(over(connect(), commit(0, 9))).isEqualTo(Errors.NONE);
    failOver();
    node.setClock(errorLaterMs);
    assertThat(cluster.offsets(node, 0)).containsExactly(9L);

    Sender.Link late = abandoned.openedAt(loop.nowMs() - session.ageMs());
    assertThat(over(late, commit(0, 7))).isEqualTo(Errors.NOT_COORDINATOR);
    assertThat(cluster.offsets(node, 0)).containsExactly(9L);
  }

  /** Clients such as librdkafka before 2.1 know no leader epochs. */
  @Test
  void aRestoreEndsEveryMembershipAndKeepsTheOffsets() {
    accept(commit(0, 2));
    JoinGroupResponseData joined = joinAlone();
    long base = restore();

    assertThat(cluster.offsets(node, 0)).containsExactly(base + 2);
    expect(
        Errors.UNKNOWN_MEMBER_ID,
        commit(0, 5)
            .setMemberId(joined.memberId())
            .setGenerationIdOrMemberEpoch(joined.generationId()));
    JoinGroupResponseData again = joinAlone();
    failOver();
    assertThat(cluster.offsets(node, 0)).containsExactly(base + 2);
    accept(
        commit(0, base + 3)
            .setMemberId(again.memberId())
            .setGenerationIdOrMemberEpoch(again.generationId()));
  }

  /** Given no offset, a client that is set to "latest" would skip what came before it rejoined. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGroupThatTheBackupLacksSkipsNoRowThoughItsMembersHaveRestarted(boolean joins) {
    long base = restore();
    node.setClock(TimeUnit.DAYS.toMillis(6));
    if (joins) {
      joinAlone();
    }

    assertThat(cluster.offsets(node, 0, 3)).containsExactly(base, base);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGroupFromAroundARestoreReadsItsOtherPartitionsFromTheStartAtAnyTime(boolean inBackup) {
    if (inBackup) {
      accept(commit(0, 2));
    }
    long base = restore();
    if (!inBackup) {
      accept(commit(0, base + 2));
    }
    failOver();
    node.setClock(TimeUnit.DAYS.toMillis(8));

    assertThat(cluster.offsets(node, 0, 3)).containsExactly(base + 2, base);
  }

  @Test
  void aNewGroupHasNoOffsetsAWeekAfterARestore() {
    restore();
    node.setClock(TimeUnit.DAYS.toMillis(8));
    joinAlone();

    assertThat(cluster.offsets(node, 0)).containsExactly(-1L);
  }

  /** Restarts the nodes as on a copy of the store, and gives the base of Kafka's offsets. */
  private long restore() {
    RestoreRecorder recorder = new RestoreRecorder(loop, node.storage);
    loop.await(node.storage.put("roster", Json.write(Map.of("format", 5, "members", List.of()))));
    loop.await(recorder.mark());
    cluster.restores =
        loop.await(recorder.open(loop.await(CopyCheck.read(node.storage)), Futures::done));
    cluster.nodes.replaceAll(stopped -> new SimulatedNode(cluster, stopped.port));
    failOver();
    return (long) cluster.restores.epoch() << 32;
  }

  @Test
  void aCommitThatIsOvertakenWhileItIsForwardedUndoesNothing() {
    Sender.Link first = connect();
    assertThat(over(next(first), commit(0, 9))).isEqualTo(Errors.NONE);
    assertThat(over(first, commit(0, 7))).isEqualTo(Errors.NOT_COORDINATOR);
  }

  @Test
  void aLateCommitDoesNotUndoARewind() {
    accept(commit(0, 8));
    Sender.Link abandoned = connect();
    assertThat(over(connect(), commit(0, 2))).isEqualTo(Errors.NONE);
    assertThat(over(connect(), commit(0, 3))).isEqualTo(Errors.NONE);
    assertThat(over(abandoned, commit(0, 9))).isEqualTo(Errors.NOT_COORDINATOR);
  }

  @ParameterizedTest
  @CsvSource({"false,true", "true,false", "true,true"})
  void aLateCommitUndoesNoRewindOrDeletionUnderAnyCoordinator(boolean deletes, boolean failsOver) {
    accept(commit(0, 8));
    Sender.Link abandoned = connect();
    loop.advance(1_000);
    accept(deletes ? new DeleteGroupsRequestData().setGroupsNames(List.of(GROUP)) : commit(0, 2));
    if (failsOver) {
      failOver();
    }
    loop.advance(120_000);
    List<Long> rewound = cluster.offsets(node, 0);

    assertThat(over(abandoned, commit(0, 9))).isEqualTo(Errors.NOT_COORDINATOR);
    assertThat(cluster.offsets(node, 0)).isEqualTo(rewound);
    assertThat(over(connect(), commit(0, 9))).isEqualTo(Errors.NONE);
  }

  @Test
  void theLossOfACoordinatorsLastCommitIsNoticed() {
    accept(commit(0, 1));
    byte[] older = cluster.store.get(KEY).join().orElseThrow().bytes();
    accept(commit(0, 2));
    failOver();
    cluster.store.put(KEY, Unpooled.wrappedBuffer(older)).join();

    expect(Errors.COORDINATOR_NOT_AVAILABLE, fetch(List.of(0)));
    assertThat(node.storage.damage().findings()).map(finding -> finding.key()).containsExactly(KEY);
  }

  @Test
  void aGroupIsChangedOnlyByItsOwnerAndByTokensThatNameIt() {
    var billing = new Sender.User("billing", true);
    var dashboard = new Sender.User("dashboard", true);
    var delete = new DeleteGroupsRequestData().setGroupsNames(List.of(GROUP));
    accept(commit(0, 1));
    assertThat(as(billing, commit(0, 2))).isEqualTo(Errors.NONE);
    failOver();
    assertThat(as(dashboard, fetch(List.of(0)))).isEqualTo(Errors.NONE);

    for (Sender.User other : List.of(dashboard, new Sender.User("", true))) {
      assertThat(
              List.of(
                  commit(0, 3), join(""), delete, new OffsetDeleteRequestData().setGroupId(GROUP)))
          .map(request -> as(other, request))
          .containsOnly(Errors.GROUP_AUTHORIZATION_FAILED);
    }
    assertThat(as(new Sender.User("operator", false), delete)).isEqualTo(Errors.NONE);
    assertThat(as(dashboard, commit(0, 3))).isEqualTo(Errors.NONE);
  }

  @Test
  void anIdleGroupIsRewoundAtTheFirstTry() {
    accept(commit(0, 9));
    loop.advance(600_000);
    Sender.Link link = connect();
    assertThat(over(link, commit(0, 5))).isEqualTo(Errors.NONE);
    assertThat(over(connect(), commit(1, 5))).isEqualTo(Errors.NONE);
    assertThat(over(next(link), commit(0, 2))).isEqualTo(Errors.NONE);
  }

  private Sender.Link connect() {
    loop.advance(1);
    return Requests.link(loop.nowMs(), loop.nowMs());
  }

  private static Sender.Link next(Sender.Link link) {
    return new Sender.Link(link.connection(), link.request() + 1, link.openedMs());
  }

  private Errors over(Sender.Link link, ApiMessage request) {
    return cluster.error(node, sender(request, Access.OPEN, link), request);
  }

  @Test
  void aCommitIsToldToRetryInTimeWhileTheStoreIsOut() {
    accept(commit(0, 1));
    node.store.failing = 1;
    long sinceMs = loop.nowMs();
    expect(Errors.COORDINATOR_NOT_AVAILABLE, commit(0, 2));
    assertThat(loop.nowMs() - sinceMs).isLessThan(5_000);
  }

  @Test
  void aToolIsToldThatADroppedTablesOffsetIsOutOfRange() {
    cluster.create(TABLE, 1, 5_000);
    accept(commit(0, 5_000));
    expect(Errors.OFFSET_OUT_OF_RANGE, commit(1, 7));
  }

  @Test
  void aTableThatIsMadeAgainTakesNoOffsetOfTheOldOne() {
    JoinGroupResponseData member = joinAlone();
    accept(commit(member, 0, 1_000));
    cluster.create(TABLE, 1, 5_000);
    expect(Errors.ILLEGAL_GENERATION, commit(member, 2, 0));
    expect(Errors.ILLEGAL_GENERATION, commit(member, 3, 7));
    expect(Errors.ILLEGAL_GENERATION, commit(member, 0, 1_001));
    assertThat(cluster.offsets(node, 0)).containsExactly(-1L);
    accept(commit(member, 0, 5_001));
    assertThat(cluster.offsets(node, 0)).containsExactly(5_001L);
  }

  @Test
  void partitionsThatAreAddedLaterAreReadFromTheirFirstRow() {
    joinAlone();
    // The leader has assigned four partitions, and has not heard of this.
    cluster.doubleAt(70);
    assertThat(cluster.offsets(node, 0)).containsExactly(-1L);
    failOver();
    assertThat(cluster.offsets(node, 3, 4, 7)).containsExactly(-1L, 70L, 70L);
  }

  @Test
  void aGroupThatIsYoungerThanADoublingChoosesItsOwnStart() {
    cluster.doubleAt(70);
    accept(commit(0, 80));
    assertThat(cluster.offsets(node, 4)).containsExactly(-1L);
  }

  @Test
  void offsetsAndGroupsAreDeletedOnlyWhileNobodyReads() {
    var deleteOffset = new OffsetDeleteRequestData().setGroupId(GROUP);
    deleteOffset
        .topics()
        .add(
            new OffsetDeleteRequestTopic()
                .setName(TABLE)
                .setPartitions(List.of(new OffsetDeleteRequestPartition())));
    var deleteGroup = new DeleteGroupsRequestData().setGroupsNames(List.of(GROUP));
    JoinGroupResponseData member = joinAlone();
    accept(commit(member, 0, 1));
    accept(commit(member, 1, 2));
    expect(Errors.GROUP_SUBSCRIBED_TO_TOPIC, deleteOffset);
    expect(Errors.NON_EMPTY_GROUP, deleteGroup);

    accept(leave(member.memberId()));
    accept(deleteOffset);
    assertThat(cluster.offsets(node, 0, 1)).containsExactly(-1L, 2L);
    accept(deleteGroup);
    assertThat(cluster.offsets(node, 1)).containsExactly(-1L);
    expect(Errors.GROUP_ID_NOT_FOUND, deleteGroup);
  }

  @Test
  void offsetsPastTheLimitsAreRefusedAndTheOthersStillMove() {
    cluster.create(TABLE, 1_024);
    expect(Errors.OFFSET_METADATA_TOO_LARGE, withText(commit(0, 1), 4_097));
    var commits = IntStream.range(0, 1_024).mapToObj(p -> withText(commit(p, 1), 4_096)).toList();
    List<Errors> errors =
        loop.await(
            Futures.map(
                commits, request -> cluster.send(node, request).thenApply(Requests::error)));
    assertThat(errors.subList(0, 1_000)).containsOnly(Errors.NONE);
    assertThat(errors.getLast()).isEqualTo(Errors.INVALID_COMMIT_OFFSET_SIZE);
    accept(withText(commit(0, 2), 4_096));
    assertThat(cluster.offsets(node, 0, 0, 1_023)).containsExactly(2L, -1L);
  }

  private static OffsetCommitRequestData withText(OffsetCommitRequestData request, int length) {
    request.topics().getFirst().partitions().getFirst().setCommittedMetadata("x".repeat(length));
    return request;
  }

  @Test
  void aFullNodeRefusesGroupsUntilSomeAreEmpty() {
    cluster.split = true;
    var joins =
        IntStream.range(0, GroupLimits.NODE_GROUPS)
            .mapToObj(n -> join("").setGroupId("g" + n).setSessionTimeoutMs(60_000));
    joins.forEach(
        request -> {
          var _ = cluster.send(node, request);
          loop.advance(5);
        });
    loop.advance(1_000);
    expect(Errors.GROUP_MAX_SIZE_REACHED, commit(0, 1));
    loop.advance(61_000);
    accept(commit(0, 1));
  }

  @Test
  void aLostOrOlderRecordStopsTheGroupUntilItIsBack() {
    accept(commit(0, 1));
    byte[] older = cluster.store.get(KEY).join().orElseThrow().bytes();
    accept(commit(0, 2));
    byte[] newest = cluster.store.get(KEY).join().orElseThrow().bytes();
    loop.advance(6_000);

    cluster.store.delete(List.of(KEY)).join();
    expect(Errors.NOT_COORDINATOR, fetch(List.of(0)));
    expect(Errors.COORDINATOR_NOT_AVAILABLE, fetch(List.of(0)));
    cluster.store.put(KEY, Unpooled.wrappedBuffer(older)).join();
    expect(Errors.COORDINATOR_NOT_AVAILABLE, fetch(List.of(0)));
    assertThat(node.storage.damage().findings()).map(finding -> finding.key()).containsExactly(KEY);

    cluster.store.put(KEY, Unpooled.wrappedBuffer(newest)).join();
    assertThat(cluster.offsets(node, 0)).containsExactly(2L);
  }

  @Test
  void aGroupIsClosedToTokensThatLackItsNameOrItsTables() {
    accept(commit(0, 1));
    assertThat(as(Access.Scope.READ, "fleet.*", "al*", commit(0, 2))).isEqualTo(Errors.NONE);
    assertThat(as(Access.Scope.READ, "lab.*", "*", fetch(List.of(0))))
        .isEqualTo(Errors.TOPIC_AUTHORIZATION_FAILED);
    assertThat(
            List.of(
                as(Access.Scope.WRITE, "*", "*", Requests.find()),
                as(Access.Scope.READ, "*", "alert", commit(0, 3)),
                as(Access.Scope.READ, "lab.*", "*", commit(0, 3)),
                as(Access.Scope.READ, "lab.*", "*", join("", "lab.runs")),
                as(
                    Access.Scope.READ,
                    "lab.*",
                    "*",
                    new DescribeGroupsRequestData().setGroups(List.of(GROUP))),
                as(
                    Access.Scope.READ,
                    "lab.*",
                    "*",
                    new DeleteGroupsRequestData().setGroupsNames(List.of(GROUP)))))
        .containsOnly(Errors.GROUP_AUTHORIZATION_FAILED);
    assertThat(cluster.offsets(node, 0)).containsExactly(2L);
  }

  private Errors as(Sender.User user, ApiMessage request) {
    return cluster.error(node, sender(request, user), request);
  }

  private Errors as(Access.Scope scope, String tables, String groups, ApiMessage request) {
    Caller caller =
        new Caller(
            Set.of(scope), List.of(tables), List.of(groups), null, false, Caller.NEVER, null);
    return cluster.error(node, sender(request, caller), request);
  }
}
