package dev.firth.bench.watch;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.bench.ClusterAccess;
import dev.firth.bench.RunClock;
import dev.firth.bench.check.Version;
import dev.firth.bench.check.Violations;
import dev.firth.bench.model.Scenario;
import dev.firth.bench.model.TableModel;
import dev.firth.runtime.Json;
import dev.firth.store.http.Reply;
import dev.firth.store.http.Transport;
import dev.firth.wire.TableName;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Catalog readers, each of which waits for a table's next version through a random node. That node
 * may be paused, so once the version is overdue the reader also polls others.
 */
public final class CatalogWatch implements AutoCloseable {
  /** A table is busy if it takes this share of the bytes. */
  private static final double BUSY_SHARE = 0.01;

  private static final long BUSY_PERIOD_MICROS = 125_000;
  private static final long QUIET_PERIOD_MICROS = 400_000;

  /** A table that takes writes has a version at least every 3.6 s. */
  private static final long OVERDUE_MICROS = 4_200_000;

  private static final int WAIT_S = 5;
  private static final int FINAL_LOAD_TRIES = 60;

  private final Scenario scenario;
  private final RunClock clock;
  private final Violations violations;
  private final EventLoop loop = Transport.newGroup("readers", 1).next();
  private final NodeRotation nodes;
  private final Map<TableModel, Sightings> watched = new ConcurrentHashMap<>();

  /** What a table looked like at the end: its schema as JSON, empty if there is no table. */
  public record Result(String schema, List<Version> versions) {}

  /** A load that waits for the version after the one with this ETag. */
  private record Wait(String etag, CompletableFuture<?> load) {}

  public CatalogWatch(
      Scenario scenario, ClusterAccess access, RunClock clock, Violations violations) {
    this.scenario = scenario;
    this.clock = clock;
    this.violations = violations;
    nodes = new NodeRotation(loop, access, scenario.workload().readersNeedMetadataFile());
  }

  public void watch(TableModel table) {
    Sightings sightings = new Sightings(table, violations);
    watched.put(table, sightings);
    boolean busy = table.bytesPerS() >= BUSY_SHARE * scenario.bytesPerS();
    long period = busy ? BUSY_PERIOD_MICROS : QUIET_PERIOD_MICROS;
    Wait none = new Wait("", CompletableFuture.completedFuture(null));
    after(ThreadLocalRandom.current().nextLong(period), () -> poll(table, sightings, period, none));
  }

  /** A failed load is made up for by the next. */
  private void poll(TableModel table, Sightings sightings, long period, Wait last) {
    if (!watched.containsKey(table)) {
      return;
    }
    Sightings.Newest newest = sightings.newest();
    boolean waiting = !last.load().isDone() && last.etag().equals(newest.etag());
    Wait wait = waiting ? last : new Wait(newest.etag(), load(table, sightings, false, WAIT_S));
    if (waiting && clock.now() > newest.seen() + OVERDUE_MICROS) {
      var _ = load(table, sightings, false, 0);
    }
    after(period, () -> poll(table, sightings, period, wait));
  }

  private void after(long micros, Runnable task) {
    var _ = loop.schedule(task, micros, TimeUnit.MICROSECONDS);
  }

  /**
   * Watches on until the table claims this many rows or the deadline passes, and then loads it once
   * more with every snapshot that it retains.
   */
  public Result finish(TableModel table, long rows, long deadline)
      throws IOException, InterruptedException {
    Sightings sightings = Objects.requireNonNull(watched.get(table));
    while (sightings.newest().rows() < rows && clock.now() < deadline) {
      Thread.sleep(50);
    }
    watched.remove(table);
    for (int tries = 1; ; tries++) {
      try {
        JsonNode metadata =
            CompletableFuture.completedFuture(table)
                .thenComposeAsync(_ -> load(table, sightings, true, 0), loop)
                .get();
        return new Result(currentSchema(metadata), sightings.versions());
      } catch (ExecutionException e) {
        if (tries == FINAL_LOAD_TRIES) {
          throw new IOException(
              "Could not load " + table.name() + " to check it: " + e.getCause(), e);
        }
        Thread.sleep(500);
      }
    }
  }

  private static String currentSchema(JsonNode metadata) {
    return metadata
        .path("schemas")
        .valueStream()
        .filter(schema -> schema.path("schema-id").equals(metadata.path("current-schema-id")))
        .map(JsonNode::toString)
        .findFirst()
        .orElse("");
  }

  /** The table's metadata, or a missing node if it is absent or unchanged. */
  private CompletableFuture<JsonNode> load(
      TableModel table, Sightings sightings, boolean whole, int waitS) {
    Sightings.Newest before = sightings.newest();
    TableName name = table.name();
    String path = "/iceberg/v1/namespaces/" + name.namespace() + "/tables/" + name.name();
    return nodes
        .get(
            path + (whole ? "?snapshots=all" : "?snapshots=refs"),
            whole ? "" : before.etag(),
            waitS)
        .thenApply(reply -> note(reply, sightings, before));
  }

  private JsonNode note(Reply reply, Sightings sightings, Sightings.Newest before) {
    long now = clock.now();
    switch (reply.status()) {
      case 200 -> {
        JsonNode metadata = parse(reply.body()).path("metadata");
        sightings.loaded(before, metadata, reply.headers().get(HttpHeaderNames.ETAG, ""), now);
        return metadata;
      }
      case 304 -> {}
      case 404 -> sightings.absent(before);
      default ->
          throw new UncheckedIOException(new IOException("A node answered " + reply.status()));
    }
    return Json.MAPPER.missingNode();
  }

  private static JsonNode parse(byte[] json) {
    try {
      return Json.MAPPER.readTree(json);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    loop.parent().shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
