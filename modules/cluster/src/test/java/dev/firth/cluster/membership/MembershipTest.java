package dev.firth.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.cluster.Context;
import dev.firth.cluster.Fixtures;
import dev.firth.cluster.Fixtures.HoldingStore;
import dev.firth.cluster.Member;
import dev.firth.runtime.Futures;
import dev.firth.runtime.ManualLoop;
import dev.firth.runtime.Peers;
import dev.firth.store.MemoryStore;
import dev.firth.store.Store;
import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Request;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Heartbeats, the roster and watching, on a store that answers in 50 to 200 simulated ms. */
class MembershipTest {
  private record Joined(Context context, HoldingStore store, Roster roster, Health health) {}

  private final ManualLoop loop = new ManualLoop(7);
  private final Map<String, Function<byte[], CompletableFuture<byte[]>>> handlers = new HashMap<>();
  private final Set<Member> everFoundDead = new HashSet<>();
  private final List<String> hangUps = new ArrayList<>();
  private boolean refusing;
  private String padding = "";
  private final Store shared = new MemoryStore(loop::wallMs);

  @Test
  void aCrowdJoinsAtOnceAndEachNodeCostsWhatItDoesInASmallCluster() {
    double small = requestsPerNodeSecond(start(6, new MemoryStore(loop::wallMs)));
    long startMs = loop.nowMs();
    List<Joined> crowd = start(500, shared);

    assertThat(loop.nowMs() - startMs).isLessThan(10_000);
    assertThat(crowd).allMatch(node -> node.roster().members().size() == 500);
    assertThat(requestsPerNodeSecond(crowd)).isBetween(2.5, small * 1.1);
  }

  /** Connections may still lead to a process that hung there, and has woken. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeHangsUpOnlyOnAnAddressThatHasPassedToANewMember(boolean retiredLongAgo) {
    Context context = Fixtures.context(loop, shared, "self", new DirectPeers("http://self"));
    Member self = context.self();
    Member old = new Member("old", "n", "http://n", "grpc://n", null, self.highestLevel());
    Member twin = new Member("twin", "n", "http://n", "grpc://n", null, self.highestLevel());
    Roster roster = new Roster(context);
    roster.learn(1, List.of(self));
    roster.learn(2, List.of(old, self));
    if (retiredLongAgo) {
      roster.learn(3, List.of(self));
      loop.advance(3_600_000);
    }
    assertThat(hangUps).isEmpty();

    roster.learn(4, List.of(old, twin, self).subList(retiredLongAgo ? 1 : 0, 3));
    roster.learn(5, List.of(twin, self));

    assertThat(hangUps).containsExactly("http://n");
  }

  /** MinIO takes 255 bytes between two slashes of a key, and any store 1,024 in all. */
  @ParameterizedTest
  @ValueSource(ints = {50, 200})
  void aCrowdOfNodesWithLongNamesJoinsByKeysThatEveryStoreTakes(int length) {
    padding = "n".repeat(length);
    CompletableFuture<List<Joined>> crowd = Futures.map(Collections.nCopies(8, shared), this::join);
    Set<String> markers = new HashSet<>();
    while (!crowd.isDone()) {
      loop.advance(20);
      shared.list("joining/", "").join().forEach(marker -> markers.add(marker.key()));
    }
    assertThat(crowd.join()).hasSize(8);
    assertThat(markers)
        .isNotEmpty()
        .allMatch(key -> key.length() < 800 && !key.matches(".*[^/]{256}.*"));
  }

  @Test
  void everyOneOfManyDeadNodesIsFoundByALiveHeirAndNoLiveNodeIs() {
    List<Joined> nodes = start(200, shared);
    List<Member> ring = nodes.getFirst().roster().ring();
    Set<Member> dead = new HashSet<>(ring.subList(50, 62));
    IntStream.range(0, 20).forEach(i -> dead.add(ring.get(loop.random().nextInt(200))));
    nodes.stream().filter(n -> dead.contains(n.context().self())).forEach(n -> n.store().hold(""));

    loop.advance(4_000);

    assertThat(foundDead(nodes, dead)).isEqualTo(dead);
  }

  @Test
  void anOutageOfTheStoreMakesNobodySuspectAnybody() {
    List<Joined> nodes = start(5, shared);
    nodes.forEach(node -> node.store().hold("nodes/" + node.context().self().id()));
    loop.advance(10_000);
    assertThat(foundDead(nodes, Set.of())).isEmpty();

    for (Joined node : nodes) {
      node.store().release();
      loop.advance(200);
      assertThat(foundDead(nodes, Set.of())).isEmpty();
    }
  }

  @Test
  void aFirewallThatRefusesConnectionsGetsOnlyThoseFrozenThatHadAnswered() {
    List<Joined> nodes = start(3, shared);
    refusing = true;
    loop.advance(250);
    assertThat(foundDead(nodes, Set.of())).hasSize(3);

    List<Joined> later = start(3, new MemoryStore(loop::wallMs));
    loop.advance(6_000);
    assertThat(everFoundDead).doesNotContainAnyElementsOf(selves(later));
  }

  private static List<Member> selves(List<Joined> nodes) {
    return nodes.stream().map(node -> node.context().self()).toList();
  }

  private Set<Member> foundDead(List<Joined> nodes, Set<Member> silenced) {
    Set<Member> found = new HashSet<>();
    for (Joined node : nodes) {
      Member self = node.context().self();
      for (Watch watch : node.health().watches()) {
        if (!silenced.contains(self)
            && node.health().dead(watch)
            && node.health().heirs(watch.member()).contains(self)) {
          found.add(watch.member());
        }
      }
    }
    return found;
  }

  private double requestsPerNodeSecond(List<Joined> nodes) {
    long before = nodes.stream().mapToLong(node -> node.store().requests()).sum();
    // A whole number of heartbeats, since the nodes of a crowd beat in step.
    loop.advance(8_000);
    long after = nodes.stream().mapToLong(node -> node.store().requests()).sum();
    return (after - before) / 8.0 / nodes.size();
  }

  private List<Joined> start(int count, Store store) {
    List<Joined> nodes = loop.await(Futures.map(Collections.nCopies(count, store), this::join));
    loop.advance(2_000);
    return nodes;
  }

  private CompletableFuture<Joined> join(Store behind) {
    HoldingStore store = new HoldingStore(loop, behind, 200);
    String id = loop.nonce() + padding;
    Context context = Fixtures.context(loop, store, id, new DirectPeers("http://" + id));
    Heartbeat heartbeat = new Heartbeat(context, loop, store);
    Roster roster = new Roster(context);
    StoredRoster stored = new StoredRoster(context, roster, new NoUpgrade());
    Health health = new Health(context, roster, heartbeat, new StallMeter(loop, false));
    context.life().every(100, () -> health.report(Progress.START, true, 0));
    return stored
        .open()
        .thenCompose(_ -> heartbeat.start())
        .thenCompose(_ -> stored.join())
        .thenRun(
            () ->
                health.start(
                    () ->
                        health.watches().stream()
                            .filter(health::dead)
                            .forEach(watch -> everFoundDead.add(watch.member()))))
        .thenApply(_ -> new Joined(context, store, roster, health));
  }

  /** Calls that arrive a millisecond later, unless all are refused. */
  private final class DirectPeers implements Peers {
    private final String url;

    DirectPeers(String url) {
      this.url = url;
    }

    @Override
    public CompletableFuture<byte[]> call(String to, String operation, byte[] request, long ms) {
      if (refusing) {
        return CompletableFuture.failedFuture(
            new FirthException(ErrorCode.UNAVAILABLE, to, new Refused()));
      }
      return loop.sleep(1).thenCompose(_ -> handlers.get(to + operation).apply(request));
    }

    @Override
    public void serve(String operation, Function<byte[], CompletableFuture<byte[]>> handler) {
      handlers.put(url + operation, handler);
    }

    @Override
    public void hangUp(String to) {
      hangUps.add(to);
    }

    @Override
    public void forward(String to, Request request, Consumer<Answer> callback) {
      throw new UnsupportedOperationException();
    }
  }

  private static final class NoUpgrade implements Upgrade {
    @Override
    public CompletableFuture<Void> requireStopped(List<Member> members) {
      throw new AssertionError("The store is new");
    }

    @Override
    public CompletableFuture<Void> migrate(List<Member> members) {
      throw new AssertionError("The store is new");
    }
  }
}
