package dev.firth.tables;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.runtime.Json;
import dev.firth.runtime.ManualLoop;
import dev.firth.runtime.api.ApiResponse;
import dev.firth.store.Level;
import dev.firth.tables.manifest.Entries;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableScan;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;

/** Nodes that share a store with 50 to 200 ms of latency, on one simulated clock. */
final class TestCluster {
  static final long GRACE_MS = 60_000;
  static final TableName EVENTS = new TableName("fleet", "events");
  static final Schema SCHEMA =
      new Schema(
          NestedField.required(1, "robot", Types.IntegerType.get()),
          NestedField.optional(2, "ts", Types.TimestampType.withZone()),
          NestedField.optional(3, "note", Types.StringType.get()));

  final ManualLoop loop;
  final long graceMs;
  final SlowStore store;
  final List<TestNode> nodes = new ArrayList<>();
  final List<TableRef> closed = new ArrayList<>();
  final Set<String> frozen = new HashSet<>();

  /** The offsets that the buckets' owners have reached. */
  final Map<Integer, Long> ends = new HashMap<>();

  /** For each node that is added from now on. */
  long memoryBytes = 16 << 20;

  /** For each bucket with rows that its owner has yet to offer, their time. */
  final Map<Integer, Long> unoffered = new HashMap<>();

  /** The calls that have been sent into cut links. A test may let them arrive. */
  final List<Supplier<?>> held = new ArrayList<>();

  /** Given a call's operation, whether the call fails on its way. */
  Predicate<String> losesCall = _ -> false;

  /** The highest level that nodes take each other's release to have. */
  int peersRelease = Level.ofThisRelease();

  boolean linksCut;
  boolean closeFails;

  TestCluster(long seed, int size) {
    this(new ManualLoop(seed), size, GRACE_MS);
  }

  TestCluster(ManualLoop loop, int size, long graceMs) {
    this.graceMs = graceMs;
    this.loop = loop;
    store = new SlowStore(loop);
    for (int i = 0; i < size; i++) {
      nodes.add(new TestNode(this, i));
    }
  }

  /** Its wall clock is about now, as Iceberg's client needs, and always at one point in a tick. */
  static TestCluster inRealTime(int size) {
    long startMs = System.currentTimeMillis() / Ticks.TICK_MS * Ticks.TICK_MS;
    TestCluster cluster = new TestCluster(new ManualLoop(1, startMs), size, GRACE_MS);
    cluster.store.latency = false;
    return cluster;
  }

  void stepNodesClocks(long ms) {
    loop.stepWallClock(ms);
    store.behindMs += ms;
  }

  TestNode node(int index) {
    return nodes.get(index);
  }

  TestNode node(String incarnation) {
    return node(Integer.parseInt(incarnation.substring("node-".length())));
  }

  /** The node that the head on the store names. */
  TestNode committer() {
    loop.await(node(0).tables.streams().load(EVENTS));
    return node(node(0).tables.committer(EVENTS).orElseThrow().id());
  }

  StreamTable create(int buckets, String... properties) {
    Map<String, String> all = new TreeMap<>();
    all.put("firth.bucket-key", "robot");
    all.put("firth.buckets", Integer.toString(buckets));
    for (int i = 0; i < properties.length; i += 2) {
      all.put(properties[i], properties[i + 1]);
    }
    node(0).call("POST", "v1/namespaces", Map.of("namespace", List.of("fleet")));
    ApiResponse created =
        node(0).call("POST", "v1/namespaces/fleet/tables", creation("events", all));
    assertThat(created.status()).as(new String(created.body(), UTF_8)).isEqualTo(200);
    return loop.await(node(0).tables.streams().load(EVENTS));
  }

  static Map<String, Object> creation(String name, Map<String, String> properties) {
    JsonNode schema = Json.read(SchemaParser.toJson(SCHEMA).getBytes(UTF_8), JsonNode.class);
    return Map.of("name", name, "schema", schema, "properties", properties);
  }

  /** Stores a stand-in for a Parquet file, with statistics for 15 columns. */
  DataFile file(StreamTable table, long rows) {
    return file(table.layout().spec(), table.dataPrefix(), rows).build();
  }

  DataFiles.Builder file(PartitionSpec spec, String prefix, long rows) {
    String key = prefix + loop.nonce() + ".parquet";
    store.putNow(key, new byte[100]);
    Map<Integer, Long> counts = new TreeMap<>();
    Map<Integer, ByteBuffer> bounds = new TreeMap<>();
    for (int id = 101; id <= 115; id++) {
      counts.put(id, rows);
      bounds.put(
          id, Conversions.toByteBuffer(Types.LongType.get(), loop.random().nextLong(1 << 30)));
    }
    return DataFiles.builder(spec)
        .withPath(store.root() + key)
        .withFileSizeInBytes(100)
        .withMetrics(new Metrics(rows, counts, counts, counts, null, bounds, bounds));
  }

  static String uri(StreamTable table, Flush flush) {
    return flush.files().getFirst().decode(table.layout().spec()).getFirst().location();
  }

  Flush flush(StreamTable table, int bucket, long from, long to) {
    return flush(table, bucket, from, to, loop.wallMs());
  }

  /** A flush of rows that were all logged at one time of day. */
  Flush flush(StreamTable table, int bucket, long from, long to, long wallMs) {
    ends.merge(bucket, to, Math::max);
    return new Flush(
        List.of(new Flush.Range(bucket, from, to)),
        List.of(Entries.of(table.layout().spec(), List.of(file(table, to - from)))),
        wallMs,
        wallMs);
  }

  List<Long> commit(int node, StreamTable table, Flush... flushes) {
    return loop.await(node(node).tables.streams().commit(table.ref(), List.of(flushes)))
        .orElseThrow()
        .committed();
  }

  /** Commits one row to bucket 0 every two seconds. */
  void trickle(StreamTable table, int commits) {
    long offset = commit(0, table).getFirst();
    for (int i = 0; i < commits; i++) {
      long startMs = loop.nowMs();
      offset = commit(0, table, flush(table, 0, offset, offset + 1)).getFirst();
      loop.advance(Math.max(0, startMs + 2_000 - loop.nowMs()));
    }
  }

  /** The table as Iceberg's own reader sees it, from the metadata file that a load names. */
  BaseTable read() {
    JsonNode loaded = Json.read(node(0).load(Map.of()).body(), JsonNode.class);
    StaticTableOperations file =
        new StaticTableOperations(loaded.get("metadata-location").asText(), new StoreFiles(store));
    assertThat(TableMetadataParser.toJson(file.current()))
        .isEqualTo(
            TableMetadataParser.toJson(TableMetadataParser.fromJson(loaded.get("metadata"))));
    return new BaseTable(file, "events");
  }

  static List<DataFile> files(TableScan scan) {
    List<DataFile> files = new ArrayList<>();
    scan.planFiles().forEach(task -> files.add(task.file()));
    return files;
  }

  static List<String> uris(List<DataFile> files) {
    return files.stream().map(DataFile::location).toList();
  }

  long count(String counter) {
    return nodes.stream().mapToLong(node -> node.tables.counters().get(counter)).sum();
  }
}
