package dev.firth.kafka.group;

import static dev.firth.kafka.group.Requests.REBALANCE_MS;
import static dev.firth.kafka.group.Requests.TABLE;
import static dev.firth.kafka.group.Requests.beat;
import static dev.firth.kafka.group.Requests.commit;
import static dev.firth.kafka.group.Requests.fetch;
import static dev.firth.kafka.group.Requests.heartbeat;
import static dev.firth.kafka.group.Requests.join;
import static dev.firth.kafka.group.Requests.partitions;
import static dev.firth.kafka.group.Requests.sender;
import static dev.firth.kafka.group.Requests.sync;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.runtime.api.Access;
import dev.firth.wire.FirthException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * A consumer that moves each of its partitions on by one offset at a time. Like a real one, it
 * gives a silent connection up and looks for the coordinator again.
 */
final class SimulatedConsumer {
  /** What all consumers of a run have been told. */
  static final class Ledger {
    final long[] committed = {-1, -1, -1, -1};
    final Set<String> acknowledged = new HashSet<>();
  }

  private static final long TIMEOUT_MS = 5_000;

  private final SimulatedCluster cluster;
  private final Loop loop;
  private final Ledger ledger;
  private final boolean classic;
  private final Map<Integer, Long> positions = new TreeMap<>();
  private List<Integer> assigned = List.of();
  private @Nullable SimulatedNode coordinator;
  private long connection;
  private long openedMs;
  private String id = "";
  private int generation;

  SimulatedConsumer(SimulatedCluster cluster, Ledger ledger, boolean classic) {
    this.cluster = cluster;
    this.loop = cluster.loop;
    this.ledger = ledger;
    this.classic = classic;
  }

  void run() {
    Futures.on(
        step(),
        _ -> rest(),
        error -> {
          recover(error);
          rest();
        });
  }

  /** Now and then it sleeps through its session, and goes on as if it had not. */
  private void rest() {
    boolean oversleeps =
        loop.nowMs() < GroupFaultsTest.FAULTS_MS && loop.random().nextInt(150) == 0;
    loop.schedule(
        oversleeps ? loop.random().nextInt(60_000) : loop.random().nextInt(300), this::run);
  }

  private CompletableFuture<?> step() {
    if (coordinator == null) {
      coordinator = cluster.nodes.get(loop.random().nextInt(cluster.nodes.size()));
      return call(Requests.find(), FindCoordinatorResponseData.class)
          .thenAccept(
              found -> coordinator = cluster.nodes.get(found.coordinators().getFirst().port()));
    }
    if (assigned.isEmpty() || loop.random().nextInt(3) == 0) {
      return classic ? stayInClassicGroup() : stayInConsumerGroup();
    }
    int partition = assigned.get(loop.random().nextInt(assigned.size()));
    return positions.containsKey(partition) ? advance(partition) : resume(partition);
  }

  private CompletableFuture<?> resume(int partition) {
    long floor = ledger.committed[partition];
    return call(fetch(List.of(partition)), OffsetFetchResponseData.class)
        .thenAccept(
            answer -> {
              long offset = Requests.offsets(answer).getFirst();
              assertThat(offset)
                  .as("the offset fetched for partition %d", partition)
                  .isGreaterThanOrEqualTo(floor);
              positions.put(partition, offset);
            });
  }

  private CompletableFuture<?> advance(int partition) {
    long offset = positions.merge(partition, 1L, Long::sum);
    return call(commit(id, generation, partition, offset), OffsetCommitResponseData.class)
        .thenRun(
            () -> {
              assertThat(ledger.acknowledged.add(partition + "/" + offset))
                  .as("only one member commits %d in partition %d", offset, partition)
                  .isTrue();
              ledger.committed[partition] = Math.max(ledger.committed[partition], offset);
            });
  }

  private CompletableFuture<?> stayInClassicGroup() {
    if (generation > 0) {
      return call(
          heartbeat(new JoinGroupResponseData().setMemberId(id).setGenerationId(generation)),
          HeartbeatResponseData.class);
    }
    return call(join(id), JoinGroupResponseData.class)
        .thenCompose(
            joined ->
                call(sync(joined), SyncGroupResponseData.class)
                    .thenAccept(synced -> hold(joined.generationId(), partitions(synced))));
  }

  private CompletableFuture<?> stayInConsumerGroup() {
    id = id.isEmpty() ? loop.nonce() : id;
    return call(
            beat(id, generation, cluster.topics.get(TABLE).uuid(), assigned),
            ConsumerGroupHeartbeatResponseData.class)
        .thenAccept(answer -> hold(answer.memberEpoch(), partitions(answer)));
  }

  private void hold(int newGeneration, List<Integer> partitions) {
    generation = newGeneration;
    assigned = partitions;
    positions.keySet().retainAll(partitions);
  }

  private void recover(Throwable error) {
    switch (error instanceof FirthException ? Errors.NOT_COORDINATOR : Errors.forException(error)) {
      case NOT_COORDINATOR, COORDINATOR_NOT_AVAILABLE -> {
        coordinator = null;
        connection++;
        openedMs = loop.nowMs();
      }
      case UNKNOWN_MEMBER_ID -> {
        id = "";
        hold(0, List.of());
      }
      case REBALANCE_IN_PROGRESS, ILLEGAL_GENERATION, FENCED_MEMBER_EPOCH -> hold(0, List.of());
      case MEMBER_ID_REQUIRED, COORDINATOR_LOAD_IN_PROGRESS, STALE_MEMBER_EPOCH -> {}
      default -> cluster.bugs.add(error);
    }
  }

  private <A> CompletableFuture<A> call(ApiMessage request, Class<A> type) {
    long timeoutMs = TIMEOUT_MS + (request instanceof JoinGroupRequestData ? REBALANCE_MS : 0);
    return Futures.within(
            loop,
            timeoutMs,
            "A request",
            coordinator.ask(
                sender(request, Access.OPEN, Requests.link(connection, openedMs)), request))
        .thenApply(
            answer -> {
              Errors error = Requests.error(answer);
              if (error == Errors.MEMBER_ID_REQUIRED) {
                id = ((JoinGroupResponseData) answer).memberId();
              }
              error.maybeThrow();
              return type.cast(answer);
            });
  }
}
