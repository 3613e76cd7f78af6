package dev.firth.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.client.net.IoThread;
import dev.firth.client.route.Nodes;
import dev.firth.client.route.Route;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;

/** What a group knows of one table, never of a later one with its name. Safe for any thread. */
final class KnownTable {
  private static final long REFRESH_MS = 60_000;

  private final Nodes nodes;
  private final List<Route> routes;
  private final AtomicBoolean refreshing = new AtomicBoolean();
  private volatile TableLayout layout;
  private volatile long askedAtMs = IoThread.nowMs();
  private volatile boolean gone;

  KnownTable(TableName name, Nodes nodes, Api api) {
    this.nodes = nodes;
    layout = describe(name, api);
    routes =
        IntStream.range(0, layout.buckets()).mapToObj(n -> new Route(layout.table(), n)).toList();
    for (JsonNode bucket : buckets(api)) {
      route(bucket.path("bucket").asInt()).learn(nodes.named(bucket.path("url").asText()));
    }
  }

  /** The latest layout seen. An old one is refreshed in the background, and the nodes with it. */
  TableLayout layout(Api api) {
    if (IoThread.nowMs() - askedAtMs > REFRESH_MS && refreshing.compareAndSet(false, true)) {
      CompletableFuture<?> unused =
          CompletableFuture.runAsync(() -> reload(api), TableCache.REFRESHER)
              .whenComplete((result, failure) -> refreshing.set(false));
    }
    return layout;
  }

  /** The layout as it is now. */
  TableLayout reload(Api api) {
    askedAtMs = IoThread.nowMs();
    TableLayout fresh = describe(layout.table().name(), api);
    requireSame(fresh.table().uuid().toString());
    layout = fresh;
    return fresh;
  }

  Route route(int bucket) {
    return routes.get(bucket);
  }

  /** Each bucket's owner and committed offset, as they are now. */
  JsonNode buckets(Api api) {
    JsonNode map = api.get(path() + "/buckets");
    requireSame(map.path("uuid").asText());
    return map.path("buckets");
  }

  String path() {
    return pathOf(layout.table().name());
  }

  boolean isGone() {
    return gone;
  }

  void markGone() {
    gone = true;
  }

  private TableLayout describe(TableName name, Api api) {
    JsonNode description = api.get(pathOf(name));
    nodes.learn(description.path("nodes").findValuesAsText("url"));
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
