package dev.firth.server.auth;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.firth.runtime.Futures;
import dev.firth.runtime.ManualLoop;
import dev.firth.runtime.Peers;
import dev.firth.runtime.api.Access.Scope;
import dev.firth.server.auth.AccessRules.Kind;
import dev.firth.server.auth.AccessRules.Revocation;
import dev.firth.store.Marks;
import dev.firth.store.MemoryStore;
import dev.firth.store.Storage;
import dev.firth.store.Store;
import dev.firth.tables.Peer;
import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Request;
import io.netty.buffer.Unpooled;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Many nodes on one manual loop, with a store that takes 200 ms. */
class SharedRulesTest {
  private final ManualLoop loop = new ManualLoop(1);
  private final MemoryStore store = new MemoryStore(loop::wallMs);
  private final List<Peer> members = new ArrayList<>();
  private final List<SharedRules> nodes = new ArrayList<>();
  private final Map<String, AccessRules> inForce = new HashMap<>();
  private final Map<String, Function<byte[], CompletableFuture<byte[]>>> handlers = new HashMap<>();
  private final Map<String, Integer> callsTo = new HashMap<>();
  private int reads;

  @ParameterizedTest
  @ValueSource(ints = {2, 30, 1000})
  void aRevocationReachesEveryNodeInTimeAtACostThatDoesNotGrow(int count) {
    start(count);
    loop.advance(10_000);
    reads = 0;
    callsTo.clear();
    loop.advance(10_000);
    assertThat(reads).isBetween(1, 60);
    assertThat(Collections.max(callsTo.values())).isLessThan(50);

    loop.await(revoke(0, "r1"));
    loop.advance(7_000);

    assertThat(inForce).hasSize(count);
  }

  @Test
  void nodesThatCannotReachEachOtherLearnFromTheStore() {
    start(200);
    handlers.clear();

    loop.await(revoke(0, "r1"));
    loop.advance(7_000);

    assertThat(inForce).hasSize(200);
  }

  /** No time passes for the node that asks, as on a machine whose clocks were stopped. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aConfirmationBringsEveryEarlierRevocation(boolean cutFromPeers) {
    start(2);
    var reachable = Map.copyOf(handlers);
    handlers.clear();
    loop.await(revoke(0, "r1"));
    assertThat(inForce).hasSize(1);
    if (!cutFromPeers) {
      handlers.putAll(reachable);
    }

    loop.await(nodes.get(1).confirm());

    assertThat(inForce).hasSize(2);
  }

  @Test
  void changesThatRaceAreAllKeptAndANewNodeStartsWithThem() {
    start(3);
    loop.await(Futures.each(IntStream.range(0, 9).boxed().toList(), n -> revoke(n % 3, "r" + n)));

    loop.await(add("late").start());

    assertThat(inForce.get("late").revocations()).hasSize(9);
  }

  @Test
  void aStoreThatLosesTheRecordRevivesNoToken() {
    start(2);
    loop.await(revoke(0, "r1"));
    store.delete(List.of(SharedRules.KEY)).join();
    loop.advance(20_000);

    assertThat(loop.await(revoke(1, "r2")).revocations())
        .extracting(Revocation::name)
        .containsExactly("r1", "r2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void runningNodesWriteALostOrOlderRecordAgain(boolean lost) {
    start(3);
    damageAfterTwoRevocations(lost);

    loop.advance(10_000);
    handlers.clear();
    loop.await(add("late").start());

    assertThat(inForce.get("late").revocations()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void ifNoNodeHasTheRulesNoneStartsOrChangesThemUntilTheyAreGivenUp(boolean lost) {
    // This node is never started, so it stands for one that has stopped since.
    add("gone");
    members.clear();
    SharedRules unaware = add("unaware");
    damageAfterTwoRevocations(lost);

    assertThatThrownBy(() -> loop.await(add("late").start()))
        .hasMessageContaining("damaged: access");
    assertThatThrownBy(() -> loop.await(unaware.current())).hasMessageContaining("damaged: access");
    assertThatThrownBy(() -> loop.await(revoke(1, "r3"))).hasMessageContaining("damaged: access");

    store.delete(List.of(Marks.PREFIX + SharedRules.KEY)).join();
    loop.await(unaware.start());
    assertThat(loop.await(revoke(1, "r3")).revocations()).hasSize(lost ? 1 : 2);
  }

  /** The sleeper has made two changes, and the others make fewer, as many or more. */
  @ParameterizedTest
  @CsvSource({"true, 1", "true, 2", "true, 3", "false, 1", "false, 2"})
  void aNodeThatSleptWhileTheRulesWereGivenUpUndoesNoNewRevocation(boolean lost, int changes) {
    SharedRules paused = add("paused");
    damageAfterTwoRevocations(lost);
    store.delete(List.of(Marks.PREFIX + SharedRules.KEY)).join();
    loop.await(add("new").start());
    IntStream.range(0, changes).forEach(n -> loop.await(revoke(1, "new-" + n)));
    AccessRules latest = inForce.get("new");

    loop.await(paused.start());
    loop.advance(10_000);
    loop.await(add("late").start());

    assertThat(latest.revocations()).map(Revocation::name).contains("new-0");
    assertThat(inForce.values()).hasSize(3).containsOnly(latest);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRestoreLetsNoTokenInThatWasRevokedAfterTheBackup(boolean backupHasRules) {
    add("stopped");
    if (backupHasRules) {
      loop.await(revoke(0, "r1"));
    }
    Map<String, byte[]> backup = new HashMap<>();
    store
        .list("", "")
        .join()
        .forEach(
            object ->
                backup.put(object.key(), store.get(object.key()).join().orElseThrow().bytes()));
    loop.await(revoke(0, "r2"));

    store.delete(List.of(SharedRules.KEY, Marks.PREFIX + SharedRules.KEY)).join();
    backup.forEach((key, bytes) -> store.put(key, Unpooled.wrappedBuffer(bytes)).join());
    markRestored();
    loop.await(add("restored").start());
    assertThat(refusalOf("r2")).contains(ErrorCode.UNAVAILABLE);

    loop.await(revoke(1, "r2"));
    assertThat(refusalOf("r3")).contains(ErrorCode.UNAVAILABLE);

    loop.await(nodes.get(1).change(rules -> rules.withoutRevocation(AccessRules.RESTORE_HOLD)));
    assertThat(refusalOf("r1").isPresent()).isEqualTo(backupHasRules);
    assertThat(refusalOf("r2")).contains(ErrorCode.UNAUTHENTICATED);
    assertThat(refusalOf("r3")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void markingARestoreHidesNoDamage(boolean lost) {
    add("stopped");
    damageAfterTwoRevocations(lost);

    assertThatThrownBy(this::markRestored).hasMessageContaining("damaged: access");
  }

  private void markRestored() {
    loop.await(SharedRules.holdAfterRestore(loop, new Storage(loop, store), loop.wallMs()));
  }

  private Optional<ErrorCode> refusalOf(String key) {
    Tokens tokens = new Tokens("a secret that is long enough for a test");
    Gate gate = new Gate(tokens, true);
    gate.policy().enforce(inForce.get("restored"));
    Instant expiry = Instant.parse("2100-01-01T00:00:00Z");
    String token = tokens.mint(Set.of(Scope.WRITE), List.of("*"), key, expiry);
    return Optional.ofNullable(
            catchThrowableOfType(FirthException.class, () -> gate.identify("Bearer " + token)))
        .map(FirthException::code);
  }

  @Test
  void rulesThatWereStoredWithoutAMarkAreKeptAndGetOne() {
    add("gone");
    loop.await(revoke(0, "r1"));
    store.delete(List.of(Marks.PREFIX + SharedRules.KEY)).join();

    loop.await(add("upgraded").start());
    loop.advance(10_000);

    assertThat(inForce.get("upgraded").revocations()).hasSize(1);
    assertThat(loop.await(new Storage(loop, store).marks().read(SharedRules.KEY)).counter())
        .isPositive()
        .isEqualTo(inForce.get("upgraded").counter());
  }

  private void damageAfterTwoRevocations(boolean lost) {
    loop.await(revoke(0, "r1"));
    byte[] older = store.get(SharedRules.KEY).join().orElseThrow().bytes();
    loop.await(revoke(0, "r2"));
    store.delete(List.of(SharedRules.KEY)).join();
    if (!lost) {
      store.put(SharedRules.KEY, Unpooled.wrappedBuffer(older)).join();
    }
  }

  @Test
  void aNodeDoesNotStartOnRulesThatItCannotRead() {
    store.put(SharedRules.KEY, Unpooled.wrappedBuffer("{\"format\": 1".getBytes(UTF_8))).join();

    assertThatThrownBy(() -> loop.await(add("n").start())).hasMessageContaining("access");
  }

  private CompletableFuture<AccessRules> revoke(int node, String key) {
    return nodes
        .get(node)
        .change(rules -> rules.withRevocation(new Revocation(Kind.KEY, key, null, null)));
  }

  private void start(int count) {
    IntStream.range(0, count).forEach(n -> add("node-" + n));
    loop.await(
        Futures.each(
            nodes,
            node -> loop.sleep(loop.random().nextInt(3_000)).thenCompose(_ -> node.start())));
  }

  private SharedRules add(String url) {
    members.add(new Peer(url, url, url));
    nodes.add(
        new SharedRules(
            loop,
            new Storage(loop, slowStore()),
            new Network(url),
            url,
            () -> members,
            rules -> inForce.put(url, rules)));
    return nodes.getLast();
  }

  private Store slowStore() {
    InvocationHandler calls =
        (_, method, arguments) -> {
          reads += method.getName().equals("get") ? 1 : 0;
          Object result = method.invoke(store, arguments);
          return result instanceof CompletableFuture<?> answer
              ? loop.sleep(200).thenCompose(_ -> answer)
              : result;
        };
    return (Store)
        Proxy.newProxyInstance(Store.class.getClassLoader(), new Class<?>[] {Store.class}, calls);
  }

  private final class Network implements Peers {
    private final String ownUrl;

    Network(String ownUrl) {
      this.ownUrl = ownUrl;
    }

    @Override
    public CompletableFuture<byte[]> call(
        String url, String operation, byte[] request, long timeoutMs) {
      callsTo.merge(url, 1, Integer::sum);
      return loop.sleep(5)
          .thenCompose(
              _ -> handlers.getOrDefault(url, _ -> new CompletableFuture<>()).apply(request));
    }

    @Override
    public void serve(String operation, Function<byte[], CompletableFuture<byte[]>> handler) {
      handlers.put(ownUrl, handler);
    }

    @Override
    public void forward(String url, Request request, Consumer<Answer> callback) {
      throw new UnsupportedOperationException();
    }
  }
}
