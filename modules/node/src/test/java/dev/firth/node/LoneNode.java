package dev.firth.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.cluster.NodeStatus;
import dev.firth.rows.BucketRows;
import dev.firth.rows.EncodedFile;
import dev.firth.rows.JsonRows;
import dev.firth.rows.RowSchema;
import dev.firth.rows.StreamLayout;
import dev.firth.rows.TextRows;
import dev.firth.runtime.Json;
import dev.firth.runtime.ManualLoop;
import dev.firth.runtime.api.Access;
import dev.firth.runtime.api.ApiHandler;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.runtime.api.ApiResponse;
import dev.firth.store.Store;
import dev.firth.tables.StreamTable;
import dev.firth.wire.Answer;
import dev.firth.wire.Basis;
import dev.firth.wire.Home;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import dev.firth.wire.TableName;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.Table;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.inmemory.InMemoryFileIO;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.InputFile;

/**
 * A whole node that can reach no other, and its clients. All tables are in the namespace {@code
 * fleet}. In JSON, single quotes stand for double ones.
 */
final class LoneNode {
  static final long GRACE_MS = 60_000;

  final ManualLoop loop;
  private final Store store;
  private final ByteBufAllocator allocator = new UnpooledByteBufAllocator(false);
  private final Node node;

  LoneNode(String name, ManualLoop loop, Store store) {
    this.loop = loop;
    this.store = store;
    node =
        new Node(
            new Environment(loop, store, loop, store, new NoPeers(), allocator),
            new NodeSettings(name, name, name, 64 << 20, 1 << 20, 16 << 20, Map.of(), GRACE_MS));
    loop.await(node.start());
  }

  List<NodeStatus.Damage> damage() {
    return node.status().damage();
  }

  void drain() {
    loop.await(node.drain());
  }

  /** Calls the catalog, as in {@code GET namespaces/fleet/tables}. */
  JsonNode catalog(String call, String body) {
    return ask(node.catalog(), call.replace(" ", " v1/"), body);
  }

  JsonNode erasures(String call, String body) {
    return ask(node.erasures(), call, body);
  }

  JsonNode imports(String call, String body) {
    return ask(node.imports(), call, body);
  }

  /** Writes rows of one bucket. */
  Answer.Ack write(String table, String id, String row) {
    Answer answer = loop.await(submit(share(table, id, Place.ALONE, row)));
    assertThat(answer).isInstanceOf(Answer.Ack.class);
    return (Answer.Ack) answer;
  }

  Share share(String table, String id, Place place, String row) {
    StreamTable found = loop.await(node.writes().reload(new TableName("fleet", table)));
    RowSchema schema = RowSchema.of(found.layout(), found.layout().schemaId());
    BucketRows rows = JsonRows.parse(schema, json(row), false).getFirst();
    return new Share(
        found.ref(), rows.bucket(), id, place, schema.schemaId(), rows.rowCount(), rows.bytes());
  }

  /** Sends rows as the HTTP server does. With {@code compare=true} its claim is {@code REPEAT}. */
  Answer post(String table, String id, String rows, Basis.Claim claim) {
    StreamTable found = loop.await(node.writes().reload(new TableName("fleet", table)));
    StreamLayout layout = found.layout();
    RowSchema schema = RowSchema.of(layout, layout.schemaId());
    List<BucketRows> parts = JsonRows.parse(schema, json(rows), false);
    BucketRows first = parts.getFirst();
    boolean spread = parts.size() > 1;
    ByteBuffer bytes =
        spread
            ? requireNonNull(first.order())
                .join(parts.stream().collect(toMap(BucketRows::bucket, BucketRows::bytes)))
            : first.bytes();
    return loop.await(
        submit(
            new Share(
                found.ref(),
                spread ? Home.of(id, layout.keyText(), layout.buckets()) : first.bucket(),
                id,
                Place.ALONE,
                schema.schemaId(),
                parts.stream().mapToInt(BucketRows::rowCount).sum(),
                bytes,
                false,
                new Basis(layout.revision(), schema.specId(), claim),
                spread)));
  }

  CompletableFuture<Answer> submit(Share share) {
    CompletableFuture<Answer> answer = new CompletableFuture<>();
    node.writes().submit(share, answer::complete);
    return answer;
  }

  /** Does a part of an import, with one row of a column {@code n}, and tells whether it counted. */
  boolean work(String id, int part, long n) {
    JsonNode plan = imports("GET " + id, "");
    Schema schema = SchemaParser.fromJson(plan.path("schema"));
    TextRows rows =
        new TextRows(
            RowSchema.unkeyed(
                schema, PartitionSpecParser.fromJson(schema, plan.path("partition_spec"))));
    rows.addCells(List.of("n"), List.of(Long.toString(n)), 1);
    EncodedFile file = rows.encode(allocator).getFirst();
    String path = id + "/parts/" + part;
    JsonNode attempt = imports("POST " + path + "/attempts", "");
    String uri = attempt.path("location").asText() + "/0.parquet";
    store.put(key(uri), file.bytes()).join();
    file.bytes().release();
    String report =
        "{'attempt': " + attempt.path("attempt") + ", 'files': ['" + uri + "'], 'uncounted': true}";
    return imports("PUT " + path, report).path("accepted").asBoolean();
  }

  /** A table's current version, for Iceberg's own library. */
  Table load(String table) {
    String metadata =
        catalog("GET namespaces/fleet/tables/" + table, "").path("metadata-location").asText();
    InMemoryFileIO files =
        new InMemoryFileIO() {
          @Override
          public InputFile newInputFile(String uri) {
            return new InMemoryInputFile(uri, store.get(key(uri)).join().orElseThrow().bytes());
          }
        };
    return new BaseTable(new StaticTableOperations(metadata, files), table);
  }

  static List<Record> rows(Table table, long snapshotId) {
    try (CloseableIterable<Record> scan =
        IcebergGenerics.read(table).useSnapshot(snapshotId).build()) {
      List<Record> rows = new ArrayList<>();
      scan.forEach(rows::add);
      return rows;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private String key(String uri) {
    return uri.substring(store.root().length());
  }

  private JsonNode ask(ApiHandler api, String call, String body) {
    String[] words = call.split("[ ?=]", -1);
    Map<String, String> query = words.length > 2 ? Map.of(words[2], words[3]) : Map.of();
    ApiRequest request =
        new ApiRequest(
            words[0], List.of(words[1].split("/")), query, Map.of(), json(body), Access.OPEN);
    ApiResponse response = loop.await(api.handle(request));
    assertThat(response.status()).as(new String(response.body(), UTF_8)).isLessThan(300);
    return response.body().length == 0
        ? Json.MAPPER.nullNode()
        : Json.read(response.body(), JsonNode.class);
  }

  private static byte[] json(String text) {
    return text.replace('\'', '"').getBytes(UTF_8);
  }
}
