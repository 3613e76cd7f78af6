package dev.firth.sim.check;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.runtime.Json;
import dev.firth.sim.world.SimStore;
import dev.firth.sim.world.World;
import dev.firth.tables.iceberg.Keys;
import dev.firth.wire.TableName;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import org.apache.avro.generic.GenericRecord;

/**
 * Compares every version of a table's latest rows, by the column {@code value}, with a query of the
 * version of the source that it names.
 */
public final class LatestChecker {
  private record Row(long key, long value, long check, long offset) {}

  private final World world;
  private final SimStore store;
  private final Map<String, List<Row>> files = new HashMap<>();

  /** By the manifest list of each version that the source has had. */
  private final Map<String, Set<Row>> queries = new HashMap<>(Map.of("", Set.of()));

  private String stem = "";
  private long sequence;
  private int versions;
  private boolean current;

  public LatestChecker(World world, SimStore store, TableName source) {
    this.world = world;
    this.store = store;
    store.observe(
        (_, key, _, bytes) -> {
          if (key.equals(Keys.head(source))) {
            check(Json.read(bytes, JsonNode.class).path("table"));
          } else if (bytes == null && !stem.isEmpty() && key.startsWith(keyOf(stem))) {
            world.fail("nothing needed is deleted", key + " has the latest rows");
          }
        });
  }

  /** How many it has compared. */
  public int versions() {
    return versions;
  }

  /** Whether the latest rows are those of the source's current version. */
  public boolean areCurrent() {
    return current;
  }

  private void check(JsonNode table) {
    String list = table.at("/history/manifest_list").asText("");
    queries.computeIfAbsent(list, this::query);
    JsonNode latest = table.path("latest");
    String before = stem;
    stem = latest.path("stem").asText("");
    current = !stem.isEmpty() && latest.path("manifest_list").asText("").equals(list);
    if (stem.isEmpty() || stem.equals(before)) {
      return;
    }
    List<Row> rows = rows(stem + Keys.MANIFEST_LIST);
    Set<Row> expected = queries.get(latest.path("manifest_list").asText(""));
    if (rows.size() != expected.size() || !expected.equals(Set.copyOf(rows))) {
      world.fail("latest rows", "they are " + rows + ", and a query gives " + expected);
    } else if (latest.path("sequence").asLong() < sequence) {
      world.fail("latest rows", "they went back from version " + sequence);
    }
    sequence = latest.path("sequence").asLong();
    versions++;
  }

  private Set<Row> query(String list) {
    Map<Long, Row> best = new HashMap<>();
    BinaryOperator<Row> later = (a, b) -> a.value > b.value ? a : b;
    rows(list).forEach(row -> best.merge(row.key, row, later));
    return Set.copyOf(best.values());
  }

  private List<Row> rows(String list) {
    try {
      List<Row> rows = new ArrayList<>();
      for (GenericRecord manifest : AvroView.records(read(list))) {
        for (GenericRecord entry : AvroView.records(read(manifest.get("manifest_path")))) {
          if (!entry.get("status").equals(2)) {
            rows.addAll(file(((GenericRecord) entry.get("data_file")).get("file_path").toString()));
          }
        }
      }
      return rows;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private List<Row> file(String uri) throws IOException {
    if (!files.containsKey(uri)) {
      ParquetView file = new ParquetView(read(uri));
      List<Long> keys = file.column("key");
      List<Long> values = file.column("value");
      List<Long> checks = file.column("check");
      List<Long> offsets = file.column("_offset");
      files.put(
          uri,
          IntStream.range(0, keys.size())
              .mapToObj(i -> new Row(keys.get(i), values.get(i), checks.get(i), offsets.get(i)))
              .toList());
    }
    return files.get(uri);
  }

  private byte[] read(Object uri) {
    return store.peek(keyOf(uri.toString()));
  }

  private static String keyOf(String uri) {
    return uri.substring(uri.indexOf("tables/"));
  }
}
