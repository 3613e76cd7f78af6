package dev.firth.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.firth.client.net.IoThread;
import dev.firth.client.route.Coordinators;
import dev.firth.client.route.Nodes;
import dev.firth.client.route.Route;
import dev.firth.client.stream.Payload;
import dev.firth.wire.Basis;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What a group knows of one table, never of a later one with its name. Safe for any thread. */
final class KnownTable {

  private static final long REFRESH_MS = 60_000;

  private final int firstBuckets;
  private volatile List<Route> routes = List.of();
  private final AtomicBoolean refreshing = new AtomicBoolean();
  private final Map<UUID, CompletableFuture<Boolean>> formers = new ConcurrentHashMap<>(1);
  private volatile TableLayout layout;
  private volatile long askedAtMs = IoThread.nowMs();
  private volatile boolean gone;
  private volatile @Nullable Earlier earlier;

  private record Earlier(long askedAtNanos, List<TableLayout> layouts) {}

  KnownTable(TableName name, Nodes nodes, Api api) {
    layout = describe(name, api);
    firstBuckets = layout.buckets();
    grow(firstBuckets);
    for (JsonNode bucket : buckets(api, "")) {
      route(bucket.path("bucket").asInt()).learn(nodes.named(bucket.path("url").asText()));
    }
  }

  /** The latest layout seen. An old one is refreshed in the background, and the nodes with it. */
  TableLayout layout(Api api) {
    refreshIfOlder(api, REFRESH_MS);
    return layout;
  }

  void refreshIfOlder(Api api, long ageMs) {
    if (IoThread.nowMs() - askedAtMs > ageMs) {
      refresh(api);
    }
  }

  /** Looks the table up in the background. */
  void refresh(Api api) {
    if (refreshing.compareAndSet(false, true)) {
      CompletableFuture<?> unused =
          CompletableFuture.runAsync(() -> reload(api), TableCache.REFRESHER)
              .whenComplete((result, failure) -> refreshing.set(false));
    }
  }

  /** The layout as it is now. */
  TableLayout reload(Api api) {
    askedAtMs = IoThread.nowMs();
    TableLayout before = layout;
    TableLayout fresh = describe(before.table().name(), api);
    requireSame(fresh.table().uuid().toString());
    grow(fresh.buckets());
    return take(fresh, before);
  }

  /**
   * The table with each earlier schema that stored some values otherwise, latest first. One lookup
   * serves all who wanted it before it began, as the few threads for lookups serve every table.
   */
  List<TableLayout> earlier(Api api, long wantedAtNanos) {
    Earlier known = earlier;
    if (known == null || known.askedAtNanos() - wantedAtNanos <= 0) {
      known = new Earlier(System.nanoTime(), lookUpEarlier(api));
      earlier = known;
    }
    return known.layouts();
  }

  private List<TableLayout> lookUpEarlier(Api api) {
    JsonNode description = api.get(path() + "?earlier=true");
    requireSame(description.path("uuid").asText());
    List<TableLayout> layouts = new ArrayList<>();
    for (JsonNode schema : description.path("earlier_schemas")) {
      ObjectNode then = ((ObjectNode) description).objectNode().setAll((ObjectNode) description);
      then.set("schema", schema);
      // Only rows that are in the table are made for it, so the limits on partitions do not apply.
      then.remove("partition_spec");
      layouts.add(new TableLayout(layout.table().name(), then));
    }
    return layouts;
  }

  /** Lookups may end in any order. Only a restore makes one earlier than what was known before. */
  private synchronized TableLayout take(TableLayout fresh, TableLayout knownBefore) {
    if (layout == knownBefore || !layout.isAfter(fresh)) {
      layout = fresh;
    }
    return layout;
  }

  Route route(int bucket) {
    if (bucket >= routes.size()) {
      grow(bucket + 1);
    }
    return routes.get(bucket);
  }

  /**
   * Where a write goes, and what it says of its schema.
   *
   * @param revision see {@link Basis#revision}
   */
  Payload payload(String id, Rows rows, int revision, Basis.Claim claim) {
    TableLayout own = rows.layout();
    Rows.Part all = rows.joined();
    TableLayout latest = layout;
    // After a doubling, rows that were of one bucket may be of two. A restore may undo a doubling.
    boolean spread = all.bucket() == Rows.ANY_BUCKETS || own.buckets() != latest.buckets();
    int bucket =
        spread
            ? Coordinators.bucket(
                latest.table(), latest.buckets(), own.homeOf(id), all.bytes().remaining())
            : all.bucket();
    return new Payload(
        route(bucket),
        spread ? Payload.SPREAD : own.buckets(),
        own.schemaId(),
        new Basis(revision, Basis.NO_SPEC, claim, own.schemaChecksum()),
        all.rowCount(),
        all.bytes().slice());
  }

  /**
   * A table's buckets only ever double, so one that is past the end tells how many it has at least.
   */
  private synchronized void grow(int least) {
    List<Route> all = new ArrayList<>(routes);
    int count = Math.max(all.size(), firstBuckets);
    while (count < least) {
      count *= 2;
    }
    IntStream.range(all.size(), count).forEach(n -> all.add(new Route(layout.table(), n)));
    routes = List.copyOf(all);
  }

  /** Each bucket's owner and committed offset, as they are now. */
  JsonNode buckets(Api api, String query) {
    JsonNode map = api.get(path() + "/buckets" + query);
    requireSame(map.path("uuid").asText());
    return map.path("buckets");
  }

  /** Which of these IDs a bucket knows, in whichever table has the name now. */
  List<Boolean> used(Api api, int bucket, int buckets, List<String> ids) {
    List<Boolean> used = new ArrayList<>(ids.size());
    api.call("POST", path() + "/written", Map.of("bucket", bucket, "buckets", buckets, "ids", ids))
        .path("written")
        .forEach(answer -> used.add(answer.asBoolean()));
    return used;
  }

  /**
   * Whether the cluster has a trace of an earlier table of this name. It has of one that was
   * dropped, but not of one that a restore removed. A group's clients share the answer.
   */
  CompletableFuture<Boolean> clusterKnows(UUID earlierTable, Api api) {
    Supplier<Boolean> ask =
        () -> api.get(path() + "?former=" + earlierTable).path("knows_former").asBoolean(true);
    return formers.compute(
        earlierTable,
        (uuid, known) ->
            known == null || known.isCompletedExceptionally()
                ? CompletableFuture.supplyAsync(ask, TableCache.REFRESHER)
                : known);
  }

  TableRef ref() {
    return layout.table();
  }

  String path() {
    return pathOf(layout.table().name());
  }

  String writesPath(String id) {
    return path() + "/writes?tableUuid=" + layout.table().uuid() + "&id=" + Api.segment(id);
  }

  boolean isGone() {
    return gone;
  }

  void markGone() {
    gone = true;
  }

  private TableLayout describe(TableName name, Api api) {
    JsonNode description = api.get(pathOf(name));
    api.learnNodes(description);
    return new TableLayout(name, description);
  }

  private void requireSame(String uuid) {
    if (!layout.table().uuid().toString().equals(uuid)) {
      markGone();
      throw new FirthException(
          ErrorCode.STALE_TABLE, "The table " + layout.table() + " was dropped and created again");
    }
  }

  private static String pathOf(TableName name) {
    return "/api/tables/" + Api.segment(name.toString());
  }
}
