package dev.firth.kafka.group;

import static dev.firth.kafka.group.Requests.REBALANCE_MS;
import static dev.firth.kafka.group.Requests.TABLE;
import static dev.firth.kafka.group.Requests.beat;
import static dev.firth.kafka.group.Requests.commit;
import static dev.firth.kafka.group.Requests.join;
import static dev.firth.kafka.group.Requests.partitions;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConsumerProtocolTest extends GroupStories {
  private ConsumerGroupHeartbeatRequestData full(String member, int epoch, Integer... owned) {
    return beat(member, epoch, cluster.topics.get(TABLE).uuid(), List.of(owned));
  }

  private List<Integer> given(ConsumerGroupHeartbeatRequestData request, int epoch) {
    ConsumerGroupHeartbeatResponseData answer = cluster.ask(node, request);
    assertThat(Requests.error(answer)).isEqualTo(Errors.NONE);
    assertThat(answer.memberEpoch()).isEqualTo(epoch);
    return partitions(answer);
  }

  @Test
  void aPartitionMovesOnlyOnceItsReaderHasGivenItUp() {
    assertThat(given(full("a", 0), 1)).containsExactly(0, 1, 2, 3);
    assertThat(given(full("b", 0), 2)).isEmpty();
    assertThat(given(beat("a", 1), 1)).containsExactly(2, 3);
    failOver();
    expect(Errors.COORDINATOR_LOAD_IN_PROGRESS, beat("b", 2));
    assertThat(given(full("b", 2), 2)).isEmpty();
    accept(commit("a", 1, 0, 5));

    assertThat(given(full("a", 1, 2, 3), 2)).containsExactly(2, 3);
    assertThat(given(beat("b", 2), 2)).containsExactly(0, 1);
    expect(Errors.STALE_MEMBER_EPOCH, commit("a", 1, 0, 4));
    // The answer with its new epoch was lost.
    assertThat(given(full("a", 1, 2, 3), 2)).containsExactly(2, 3);
    expect(Errors.FENCED_MEMBER_EPOCH, full("a", 1, 0, 1, 2, 3));
  }

  @Test
  void aMemberThatKeepsARevokedPartitionIsRemoved() {
    given(full("a", 0), 1);
    given(full("b", 0), 2);
    given(beat("a", 1), 1);
    loop.advance(REBALANCE_MS + 1_000);
    assertThat(given(beat("b", 2), 3)).containsExactly(0, 1, 2, 3);
    expect(Errors.UNKNOWN_MEMBER_ID, beat("a", 1));
  }

  @Test
  void aMemberCanLeaveWithTheFirstRequestToANewCoordinator() {
    given(full("a", 0), 1);
    failOver();
    accept(beat("a", -1));
    assertThat(given(full("b", 0), 3)).hasSize(4);
  }

  @Test
  void aStaticMembersPartitionsWaitForIt() {
    given(full("a", 0).setInstanceId("one"), 1);
    expect(Errors.UNRELEASED_INSTANCE_ID, full("b", 0).setInstanceId("one"));
    accept(beat("a", -2).setInstanceId("one"));
    assertThat(given(full("b", 0).setInstanceId("one"), 1)).containsExactly(0, 1, 2, 3);
    expect(Errors.FENCED_INSTANCE_ID, beat("a", 1).setInstanceId("one"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCommitThatIsRetriedAcrossADropDoesNotReachTheNewTable(boolean hasCommitted) {
    given(full("a", 0), 1);
    assertThat(cluster.offsets(node, 0)).containsExactly(-1L);
    if (hasCommitted) {
      accept(commit("a", 1, 0, 500));
    }
    cluster.topics.remove(TABLE);
    loop.advance(11_000);
    assertThat(given(beat("a", 1), 1)).isEmpty();
    expect(Errors.UNKNOWN_TOPIC_OR_PARTITION, commit("a", 1, 0, 600));

    cluster.create(TABLE, 4, 5_000);

    expect(Errors.UNKNOWN_MEMBER_ID, commit("a", 1, 0, 600));
    assertThat(cluster.offsets(node, 0)).containsExactly(-1L);
  }

  /** A client forgets its position in a partition that one assignment lacks. */
  @ParameterizedTest
  @ValueSource(ints = {3, 4, 8})
  void aMemberKeepsItsPartitionsWhenTheTableIsMadeAgain(int partitions) {
    given(full("a", 0), 1);
    cluster.create(TABLE, partitions, 5_000);
    loop.advance(11_000);

    List<Integer> kept = given(beat("a", 1), 1);
    assertThat(kept).isEqualTo(List.of(0, 1, 2, 3).subList(0, Math.min(4, partitions)));
    assertThat(given(full("a", 1, kept.toArray(Integer[]::new)), 2)).hasSize(partitions);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 20, 45})
  void aPatternThatCouldOverflowTheStackIsRefused(int optionals) {
    String pattern = "(" + ".?".repeat(optionals) + "){1000}";

    expect(Errors.INVALID_REGULAR_EXPRESSION, full("a", 0).setSubscribedTopicRegex(pattern));
  }

  @Test
  void aPatternFindsNewTablesAndPartitions() {
    var join = full("a", 0).setSubscribedTopicNames(List.of());
    expect(Errors.INVALID_REGULAR_EXPRESSION, join.setSubscribedTopicRegex("fleet.("));
    expect(Errors.INVALID_REGULAR_EXPRESSION, join.setSubscribedTopicRegex("((a{999}){999}){999}"));
    assertThat(given(join.setSubscribedTopicRegex("fleet\\..*"), 1)).hasSize(4);
    cluster.create("fleet.more", 2);
    cluster.create("lab.runs", 16);
    cluster.doubleAt(0);
    loop.advance(11_000);
    assertThat(given(beat("a", 1), 2)).hasSize(10);
    expect(Errors.UNSUPPORTED_ASSIGNOR, full("b", 0).setServerAssignor("clever"));
    expect(Errors.INCONSISTENT_GROUP_PROTOCOL, join(""));
  }

  @Test
  void theUniformAssignorIsEvenAndMovesOnlyWhatANewcomerGets() {
    UUID table = new UUID(1, 1);
    List<Assignor.Share> shares = new ArrayList<>();
    for (int members = 1; members <= 70; members++) {
      List<Set<Partition>> before =
          shares.stream().map(share -> Set.copyOf(share.partitions())).toList();
      shares.add(new Assignor.Share("m" + members, Set.of(table), new TreeSet<>()));
      Assignor.UNIFORM.assign(shares, Map.of(table, 64));
      assertThat(shares).flatMap(Assignor.Share::partitions).hasSize(64).doesNotHaveDuplicates();
      assertThat(shares)
          .map(share -> share.partitions().size())
          .isSubsetOf(64 / members, 64 / members + 1);
      for (int i = 0; i < before.size(); i++) {
        assertThat(shares.get(i).partitions()).isSubsetOf(before.get(i));
      }
    }
  }

  @Test
  void bothAssignorsGiveMembersOnlyTheirOwnTables() {
    UUID one = new UUID(1, 1);
    UUID two = new UUID(2, 2);
    for (Assignor assignor : Assignor.values()) {
      var narrow = new Assignor.Share("a", Set.of(one), new TreeSet<>());
      var wide = new Assignor.Share("b", Set.of(one, two), new TreeSet<>());
      assignor.assign(List.of(narrow, wide), new TreeMap<>(Map.of(one, 4, two, 4)));
      assertThat(narrow.partitions())
          .hasSize(assignor == Assignor.RANGE ? 2 : 4)
          .allMatch(p -> p.table().equals(one));
      assertThat(wide.partitions())
          .hasSize(8 - narrow.partitions().size())
          .doesNotContainAnyElementsOf(narrow.partitions());
    }
  }
}
