package dev.firth.kafka.group;

import static dev.firth.kafka.group.Requests.join;
import static dev.firth.kafka.group.Requests.partitions;
import static dev.firth.kafka.group.Requests.sync;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.ManualLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/** What stories about one group share. */
abstract class GroupStories {
  final SimulatedCluster cluster = new SimulatedCluster(1);
  final ManualLoop loop = cluster.loop;
  SimulatedNode node = cluster.coordinator();

  Errors error(ApiMessage request) {
    return cluster.error(node, request);
  }

  void expect(Errors error, ApiMessage request) {
    assertThat(error(request)).isEqualTo(error);
  }

  void accept(ApiMessage request) {
    expect(Errors.NONE, request);
  }

  /** A new member's join, once the coordinator has it. */
  CompletableFuture<JoinGroupResponseData> beginJoining() {
    JoinGroupResponseData named = cluster.ask(node, join(""));
    assertThat(Requests.error(named)).isEqualTo(Errors.MEMBER_ID_REQUIRED);
    CompletableFuture<JoinGroupResponseData> joined = cluster.send(node, join(named.memberId()));
    loop.advance(500);
    return joined;
  }

  JoinGroupResponseData joinAlone() {
    JoinGroupResponseData joined = loop.await(beginJoining());
    assertThat(assigned(joined)).containsExactly(0, 1, 2, 3);
    return joined;
  }

  List<Integer> assigned(JoinGroupResponseData joined) {
    return partitions(cluster.<SyncGroupResponseData>ask(node, sync(joined)));
  }

  /** Pauses and replaces the coordinator, and returns it. */
  SimulatedNode failOver() {
    SimulatedNode old = node;
    old.pause();
    old.freeze();
    node = cluster.coordinator();
    assertThat(node).isNotEqualTo(old);
    return old;
  }
}
