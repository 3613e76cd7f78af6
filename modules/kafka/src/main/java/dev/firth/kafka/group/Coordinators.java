package dev.firth.kafka.group;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.firth.cluster.Member;
import dev.firth.cluster.membership.Rendezvous;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Gate;
import dev.firth.runtime.HeapBudget;
import dev.firth.runtime.Loop;
import dev.firth.runtime.MemoryUse;
import dev.firth.runtime.SharedReads;
import dev.firth.store.Storage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.NotCoordinatorException;
import org.apache.kafka.common.protocol.Errors;

/**
 * Finds each group's coordinator, and keeps the groups that fall to this node. Used on the loop.
 *
 * <p>The coordinator is the incarnation that the group's record names, for as long as that is well.
 * Otherwise it is the first live node in an order that all compute from the group's ID. This is
 * only advice: the swap of the record decides.
 */
final class Coordinators {
  /** For so long, a group that was found to be another node's is not looked up again. */
  private static final long ELSEWHERE_MS = 500;

  /** The group falls to another node. */
  static final class Elsewhere extends NotCoordinatorException {
    private static final long serialVersionUID = 1L;

    final transient Member coordinator;

    Elsewhere(Member coordinator) {
      super("The group's coordinator is " + coordinator.name());
      this.coordinator = coordinator;
    }
  }

  private record Found(Member coordinator, StoredGroup.Loaded loaded) {}

  private final Loop loop;
  private final Storage storage;
  private final ClusterView cluster;
  private final Map<String, Coordinator> own = new LinkedHashMap<>();
  private final Map<String, Member> elsewhere = new HashMap<>();

  /** The requests that wait for each group that is being loaded, in order. */
  private final Map<String, List<CompletableFuture<Coordinator>>> loading = new HashMap<>();

  private final Gate loads = new Gate(GroupLimits.LOADS_AT_ONCE);
  private final SharedReads<String, Found> lookUps;
  private final HeapBudget.Claim memory;
  private int lookingUp;

  Coordinators(Loop loop, Storage storage, ClusterView cluster) {
    this.loop = loop;
    this.storage = storage;
    this.cluster = cluster;
    memory = loop.heap().open(MemoryUse.CONSUMER_GROUPS);
    lookUps = new SharedReads<>(this::lookUpInTurn);
  }

  Stream<Group> groups() {
    return own.values().stream().map(Coordinator::group);
  }

  CompletableFuture<Member> find(String group) {
    return inTime(
        own.containsKey(group)
            ? choose(group, cluster.self(), cluster.candidates())
            : lookUps.read(group).thenApply(Found::coordinator));
  }

  /** Runs a request on the group's coordinator, if that is this node. Requests keep their order. */
  <T> CompletableFuture<T> with(String group, Function<Coordinator, CompletableFuture<T>> request) {
    CompletableFuture<Coordinator> turn = new CompletableFuture<>();
    CompletableFuture<T> answer = turn.thenCompose(request);
    if (own.get(group) instanceof Coordinator coordinator) {
      turn.complete(coordinator);
    } else if (elsewhere.get(group) instanceof Member other) {
      turn.completeExceptionally(new Elsewhere(other));
    } else if (loading.get(group) instanceof List<CompletableFuture<Coordinator>> waiting) {
      waiting.add(turn);
    } else if (hasRoom()) {
      loading.put(group, new ArrayList<>(List.of(turn)));
      load(group);
    } else {
      turn.completeExceptionally(
          Errors.GROUP_MAX_SIZE_REACHED.exception(
              "A node can coordinate " + GroupLimits.NODE_GROUPS + " groups"));
    }
    return answer;
  }

  private void load(String group) {
    CompletableFuture<Coordinator> loaded =
        inTime(lookUps.read(group)).thenApply(found -> adopt(group, found));
    Runnable handOut =
        () -> requireNonNull(loading.remove(group)).forEach(turn -> Futures.pipe(loaded, turn));
    Futures.on(loaded, _ -> handOut.run(), _ -> handOut.run());
  }

  private Coordinator adopt(String group, Found found) {
    if (!found.coordinator().id().equals(cluster.self())) {
      elsewhere.put(group, found.coordinator());
      loop.schedule(ELSEWHERE_MS, () -> elsewhere.remove(group));
      throw new Elsewhere(found.coordinator());
    }
    // Groups stop growing at half of this, which leaves room for those of a node that fails.
    forgetIdleIfFull();
    if (recount() > 2 * GroupLimits.NODE_BYTES) {
      throw Errors.GROUP_MAX_SIZE_REACHED.exception("This node has no room for another group");
    }
    Coordinator coordinator =
        new Coordinator(loop, storage, cluster, group, found.loaded(), this::recount);
    own.put(group, coordinator);
    coordinator.whenOver(
        () -> {
          own.remove(group, coordinator);
          recount();
        });
    return coordinator;
  }

  private boolean hasRoom() {
    forgetIdleIfFull();
    return own.size() + loading.size() < GroupLimits.NODE_GROUPS;
  }

  private void forgetIdleIfFull() {
    if (own.size() + loading.size() >= GroupLimits.NODE_GROUPS
        || recount() > GroupLimits.NODE_BYTES / 2) {
      own.values().stream().filter(Coordinator::isIdle).toList().forEach(Coordinator::end);
    }
  }

  /** The memory of all the groups, which it also tells the heap's budget. */
  private long recount() {
    long bytes = own.values().stream().mapToLong(Coordinator::bytes).sum();
    memory.force(bytes);
    return bytes;
  }

  private CompletableFuture<Found> lookUpInTurn(String group) {
    if (lookingUp >= GroupLimits.NODE_GROUPS) {
      return failedFuture(
          Errors.COORDINATOR_NOT_AVAILABLE.exception("Too many groups are being looked up"));
    }
    lookingUp++;
    return loads.run(1, () -> lookUp(group)).whenComplete((_, _) -> lookingUp--);
  }

  private CompletableFuture<Found> lookUp(String group) {
    return StoredGroup.load(loop, storage, GroupRecord.key(group))
        .thenCompose(
            loaded ->
                choose(group, loaded.record().coordinator(), cluster.candidates())
                    .thenApply(chosen -> new Found(chosen, loaded)));
  }

  /** Only a node's heirs learn at once that it has been replaced, so the store is asked. */
  private CompletableFuture<Member> choose(String group, String named, List<Member> candidates) {
    if (candidates.isEmpty()) {
      return failedFuture(Errors.COORDINATOR_NOT_AVAILABLE.exception());
    }
    Member first =
        candidates.stream()
            .filter(node -> node.id().equals(named))
            .findFirst()
            .orElseGet(() -> Rendezvous.choose(group, candidates));
    return cluster
        .frozen(first.id())
        .thenCompose(
            frozen ->
                frozen
                    ? choose(
                        group,
                        named,
                        candidates.stream().filter(node -> !node.equals(first)).toList())
                    : completedFuture(first));
  }

  private <T> CompletableFuture<T> inTime(CompletableFuture<T> work) {
    return Futures.within(loop, GroupLimits.ANSWER_MS, "Loading a group", work);
  }
}
