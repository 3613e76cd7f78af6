package dev.firth.bench.watch;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.bench.ClusterAccess;
import dev.firth.bench.RunClock;
import dev.firth.bench.check.Version;
import dev.firth.bench.check.Violations;
import dev.firth.bench.model.Scenario;
import dev.firth.bench.model.TableModel;
import dev.firth.runtime.Json;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Catalog readers, which load tables through random nodes throughout a run. A load starts on time
 * even if the last has not ended, so a paused node costs a reader only one period.
 */
public final class CatalogWatch implements AutoCloseable {
  /** A table is busy if it takes this share of the bytes. */
  private static final double BUSY_SHARE = 0.01;

  private static final long BUSY_PERIOD_MICROS = 125_000;
  private static final long QUIET_PERIOD_MICROS = 400_000;

  /** Loads cost the nodes CPU, so they pause after a new version for half of the last gap. */
  private static final long LONGEST_REST_MICROS = 1_000_000;

  private static final int FINAL_LOAD_TRIES = 60;

  private final Scenario scenario;
  private final ClusterAccess access;
  private final RunClock clock;
  private final Violations violations;
  private final HttpClient http;
  private final NodeRotation nodes;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Map<TableModel, Sightings> watched = new ConcurrentHashMap<>();

  /** What a table looked like at the end: its schema as JSON, empty if there is no table. */
  public record Result(String schema, List<Version> versions) {}

  public CatalogWatch(
      Scenario scenario, ClusterAccess access, RunClock clock, Violations violations) {
    this.scenario = scenario;
    this.access = access;
    this.clock = clock;
    this.violations = violations;
    http = access.httpClient();
    nodes = new NodeRotation(http, access.nodes());
  }

  public void watch(TableModel table) {
    Sightings sightings = new Sightings(table, violations);
    watched.put(table, sightings);
    boolean busy = table.bytesPerS() >= BUSY_SHARE * scenario.bytesPerS();
    var _ =
        threads.submit(
            () -> poll(table, sightings, busy ? BUSY_PERIOD_MICROS : QUIET_PERIOD_MICROS));
  }

  private Void poll(TableModel table, Sightings sightings, long period)
      throws InterruptedException {
    clock.sleepUntil(clock.now() + ThreadLocalRandom.current().nextLong(period));
    while (watched.containsKey(table)) {
      Sightings.Newest newest = sightings.newest();
      clock.sleepUntil(newest.seen() + Math.min(newest.gap() / 2, LONGEST_REST_MICROS));
      // A failed load is made up for by the next.
      var _ = threads.submit(() -> load(table, sightings, false));
      clock.sleepUntil(clock.now() + period);
    }
    return null;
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
        return new Result(currentSchema(load(table, sightings, true)), sightings.versions());
      } catch (IOException e) {
        if (tries == FINAL_LOAD_TRIES) {
          throw new IOException("Could not load " + table.name() + " to check it: " + e, e);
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
  private JsonNode load(TableModel table, Sightings sightings, boolean whole)
      throws IOException, InterruptedException {
    Sightings.Newest before = sightings.newest();
    HttpRequest.Builder request = access.request();
    if (!whole && !before.etag().isEmpty()) {
      request.header("If-None-Match", before.etag());
    }
    String path =
        "/iceberg/v1/namespaces/%s/tables/%s?snapshots=%s"
            .formatted(table.name().namespace(), table.name().name(), whole ? "all" : "refs");
    HttpResponse<byte[]> response = nodes.get(path, request);
    long now = clock.now();
    switch (response.statusCode()) {
      case 200 -> {
        JsonNode metadata = Json.MAPPER.readTree(response.body()).path("metadata");
        sightings.loaded(before, metadata, response.headers().firstValue("ETag").orElse(""), now);
        return metadata;
      }
      case 304 -> {}
      case 404 -> sightings.absent(before);
      default -> throw new IOException(response.uri() + " answered " + response.statusCode());
    }
    return Json.MAPPER.missingNode();
  }

  @Override
  public void close() {
    threads.shutdownNow();
    http.shutdownNow();
  }
}
