package dev.firth.tables;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.api.Access;
import dev.firth.runtime.api.Access.Scope;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.runtime.api.ApiResponse;
import dev.firth.tables.iceberg.Keys;
import dev.firth.wire.TableName;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.util.SnapshotUtil;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Leases keep the versions at which consumers may resume. */
class ConsumersTest extends HistoryFixture {
  private static final String CONSUMERS = "v1/namespaces/fleet/tables/events/consumers";
  private static final TableIdentifier EVENTS = TableIdentifier.of("fleet", "events");
  private static final Access READER = (scope, _) -> scope == Access.Scope.READ;

  @Test
  void aConsumerResumesAfterAThousandVersionsAndTheirCompactions() {
    table = cluster.create(1);
    List<Long> seen = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      stream(5);
      seen.add(poll("billing"));
    }
    for (int i = 0; i < 10; i++) {
      stream(100);
      compact();
    }

    assertThat(retained()).containsAll(seen.subList(8, 40)).hasSizeLessThan(400);
    assertThat(retained()).doesNotContainAnyElementsOf(seen.subList(0, 8));
    Table read = cluster.read();
    for (long start : List.of(seen.get(8), seen.getLast())) {
      assertThat(planned(read.newIncrementalAppendScan().fromSnapshotExclusive(start)))
          .containsExactlyInAnyOrderElementsOf(
              appendedAfter(read.snapshot(start).sequenceNumber()));
    }
  }

  @Test
  void aPollThatSeesACompactionAlsoKeepsTheAppendBeforeIt() {
    table = cluster.create(1, FEW_RECENT);
    stream(7);
    long append = current();
    compact();
    long compaction = poll("billing");
    stream(30);

    assertThat(retained()).contains(append, compaction);
    checkEveryStart();
  }

  @Test
  void aJobThatKeepsRestartingKeepsItsVersion() throws IOException {
    table = cluster.create(1, "firth.recent-snapshots", "4", "firth.consumer-snapshots", "2");
    stream(7);
    try (RESTCatalog job = server.connect("job", Map.of("header.Firth-Consumer", "billing"))) {
      job.loadTable(EVENTS).refresh();
      long place = current();
      restartNodes();
      for (int i = 0; i < 10; i++) {
        stream(3);
        job.loadTable(EVENTS);
        engine().refresh();
      }
      assertThat(retained()).contains(place);
    }
  }

  @Test
  void withoutANameEachTokenHasALeaseButAQueryTakesNone() {
    table = cluster.create(1, FEW_RECENT);
    stream(7);
    long queried = engine().currentSnapshot().snapshotId();
    stream(7);
    long stopped = pollWithToken("a");
    for (int i = 0; i < 30; i++) {
      stream(1);
      pollWithToken("b");
    }
    assertThat(retained()).contains(stopped).doesNotContain(queried);

    long named = poll("billing");
    for (int i = 0; i < 20; i++) {
      stream(1);
      pollWithToken("c" + i);
    }
    stream(20);
    assertThat(leaseKeys()).hasSize(1 + 8);
    assertThat(retained()).contains(named);
  }

  @Test
  void aConsumerThatIsBehindKeepsItsPositionAndWhatFollows() {
    table = cluster.create(1, "firth.recent-snapshots", "4", "firth.consumer-snapshots", "2");
    stream(50);
    List<Long> joined = retained().subList(2, 8);
    assertThat(cluster.read().snapshot(joined.getFirst()).summary()).containsKey("firth.synthetic");

    assertThat(setPosition(joined.getFirst(), READER).status()).isEqualTo(204);
    passTenMinutes();

    assertThat(retained())
        .containsAll(joined.subList(0, 3))
        .doesNotContainAnyElementsOf(joined.subList(3, 6));
    checkEveryStart();
    assertThat(setPosition(joined.getLast(), READER).status()).isEqualTo(400);
    assertThat(setPosition(current(), (scope, _) -> scope == Access.Scope.WRITE).status())
        .isEqualTo(403);

    assertThat(cluster.node(0).call("DELETE", CONSUMERS + "/billing", "", READER).status())
        .isEqualTo(204);
    stream(12);
    assertThat(retained()).doesNotContainAnyElementsOf(joined);
  }

  @Test
  void aLeaseEndsAtTheAgeLimit() {
    table =
        cluster.create(
            1, "firth.recent-snapshots", "4", "history.expire.max-snapshot-age-ms", "300000");
    stream(7);
    long place = poll("billing");
    stream(30);
    assertThat(retained()).contains(place);

    passTenMinutes();

    assertThat(retained()).doesNotContain(place);
    assertThat(leaseKeys()).isEmpty();
  }

  @Test
  void aCorruptLeaseStopsNoThinningAndIsWrittenAgain() {
    table = cluster.create(1, FEW_RECENT);
    stream(7);
    long lost = poll("billing");
    List<String> keys = leaseKeys();
    cluster.store.memory.delete(keys).join();
    cluster.store.putNow(keys.getFirst(), "{\"format\":1,\"lease\":{}}".getBytes(UTF_8));
    stream(20);
    long place = poll("billing");
    stream(20);

    assertThat(retained()).contains(place).doesNotContain(lost);
  }

  @Test
  void leasesOutlastASearchForOrphansByAListOfFiles() {
    table = cluster.create(1, FEW_RECENT);
    stream(7);
    String folder = Keys.table(table.ref().uuid()) + "_consumers/";
    stream(20);
    long place = poll("billing");

    cluster.store.memory.delete(cluster.store.keys(folder)).join();
    stream(30);

    assertThat(retained()).contains(place);
  }

  @Test
  @ExpectedToFail(value = "Nothing vouches for a lease", withExceptions = AssertionError.class)
  void aLostLeaseIsNamed() {
    table = cluster.create(1, FEW_RECENT);
    stream(7);
    poll("billing");

    cluster.store.memory.delete(cluster.store.keys(Keys.records(table.ref().uuid()))).join();
    stream(20);

    assertThat(cluster.node(0).call("GET", CONSUMERS, "", READER).body())
        .asString(UTF_8)
        .contains("billing");
  }

  @Test
  void badNamesAndOneConsumerTooManyAreRefused() {
    table = cluster.create(1);
    stream(1);
    assertThat(cluster.node(1).load(Map.of("firth-consumer", "a/b")).status()).isEqualTo(400);
    for (int i = 0; i < 32; i++) {
      poll("job-" + i);
    }

    ApiResponse refused = cluster.node(1).load(Map.of("firth-consumer", "one-more"));

    assertThat(refused.status()).isEqualTo(400);
    assertThat(refused.body()).asString(UTF_8).contains("32 named consumers");
    assertThat(cluster.node(0).call("GET", CONSUMERS, "", READER).body())
        .asString(UTF_8)
        .contains("\"job-31\"")
        .doesNotContain("one-more");
  }

  @Test
  void aReaderCanNeitherTouchAnothersLeaseNorUseUpTheNames() {
    table = cluster.create(1, FEW_RECENT);
    stream(7);
    Access billing = new Reader("billing");
    Access dashboard = new Reader("dashboard");
    long place = current();
    // As releases up to 0.4.0 stored it. The job's next poll makes it the owner.
    cluster.store.putNow(
        Keys.records(table.ref().uuid()) + "_consumers/name-billing",
        "{\"format\":1,\"nonce\":\"\",\"lease\":{\"seen\":[%d]}}".formatted(place).getBytes(UTF_8));
    stream(1);
    assertThat(pollAs(billing, "billing")).isEqualTo(200);

    assertThat(pollAs(dashboard, "billing")).isEqualTo(403);
    assertThat(setPosition(place, dashboard).status()).isEqualTo(403);
    assertThat(cluster.node(0).call("DELETE", CONSUMERS + "/billing", "", dashboard).status())
        .isEqualTo(403);
    for (int i = 0; i <= 32; i++) {
      assertThat(pollAs(dashboard, "chart-" + i)).isEqualTo(i < 32 ? 200 : 400);
    }
    assertThat(pollAs(billing, "refunds")).isEqualTo(200);
    stream(30);
    assertThat(retained()).contains(place);

    assertThat(cluster.node(0).call("DELETE", CONSUMERS + "/billing", "", billing).status())
        .isEqualTo(204);
    assertThat(cluster.node(0).call("DELETE", CONSUMERS + "/refunds", "", Access.OPEN).status())
        .isEqualTo(204);
  }

  private record Reader(String subject) implements Access {
    @Override
    public boolean allows(Scope scope, TableName table) {
      return scope == Scope.READ;
    }
  }

  private int pollAs(Access access, String consumer) {
    List<String> path = List.of("v1", "namespaces", "fleet", "tables", "events");
    return cluster
        .node(1)
        .handle(
            new ApiRequest(
                "GET", path, Map.of(), Map.of("firth-consumer", consumer), new byte[0], access))
        .status();
  }

  private long poll(String consumer) {
    assertThat(cluster.node(1).load(Map.of("firth-consumer", consumer)).status()).isEqualTo(200);
    return current();
  }

  private long pollWithToken(String token) {
    cluster.node(1).load(Map.of("x-client-version", "Apache Iceberg", "authorization", token));
    return current();
  }

  private ApiResponse setPosition(long id, Access access) {
    List<String> path = List.of((CONSUMERS + "/billing").split("/"));
    Map<String, String> query = Map.of("snapshot_id", Long.toString(id));
    return cluster
        .node(1)
        .handle(new ApiRequest("PUT", path, query, Map.of(), new byte[0], access));
  }

  private void passTenMinutes() {
    cluster.loop.advance(600_000);
    stream(20);
  }

  private long current() {
    return cluster.read().currentSnapshot().snapshotId();
  }

  /** The main branch, oldest first. */
  private List<Long> retained() {
    return SnapshotUtil.currentAncestorIds(cluster.read()).reversed();
  }

  private void compact() {
    assertThat(UpkeepTest.compact(cluster, table, UpkeepTest.live(cluster))).isTrue();
  }
}
