package dev.firth.sim.load;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.rows.EncodedFile;
import dev.firth.rows.RowSchema;
import dev.firth.rows.TextRows;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.sim.check.Bulk;
import dev.firth.sim.world.SimStore;
import dev.firth.sim.world.World;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;

/** One attempt at one part of an import. Each attempt cuts the part's rows into files anew. */
public final class Worker {
  public static final int PART_ROWS = 3;

  private final Clients clients;
  private final World world;
  private final Bulk bulk;
  private final int part;
  private final JsonNode status;

  /** {@code status} is what the import's plan was answered with. */
  public Worker(Clients clients, Bulk bulk, int part, JsonNode status) {
    this.clients = clients;
    this.world = clients.world();
    this.bulk = bulk;
    this.part = part;
    this.status = status;
  }

  /** Writes the files and gives the report's body, unless the import has been closed. */
  public void write(Consumer<String> written) {
    clients
        .api()
        .imports(
            "POST",
            path() + "/attempts",
            "",
            reply -> {
              if (reply.ok()) {
                upload(reply.body(), written);
              }
            });
  }

  public void report(String report, Consumer<Api.Reply> then) {
    clients
        .api()
        .imports(
            "PUT",
            path(),
            report,
            reply -> {
              if (reply.ok() && !reply.body().path("accepted").asBoolean()) {
                world.mark(bulk.visible() ? "a worker reports after the commit" : "a worker loses");
              }
              then.accept(reply);
            });
  }

  private void upload(JsonNode attempt, Consumer<String> written) {
    List<String> uris = new ArrayList<>();
    List<CompletableFuture<Void>> puts = new ArrayList<>();
    for (EncodedFile file : files()) {
      uris.add(attempt.path("location").asText() + "/" + uris.size() + ".parquet");
      String key = uris.getLast().substring(SimStore.ROOT.length());
      puts.add(clients.store().outsider().put(key, file.bytes()));
      file.bytes().release();
    }
    Map<String, Object> report = new TreeMap<>(Map.of("files", uris));
    report.put("attempt", attempt.path("attempt").asText());
    report.put("uncounted", true);
    Futures.on(
        Futures.each(puts, put -> put),
        _ -> written.accept(new String(Json.write(report), StandardCharsets.UTF_8)),
        _ -> world.mark("a worker dies"));
  }

  private List<EncodedFile> files() {
    Schema schema = SchemaParser.fromJson(status.path("schema"));
    TextRows rows =
        new TextRows(
            RowSchema.unkeyed(
                schema, PartitionSpecParser.fromJson(schema, status.path("partition_spec"))));
    List<EncodedFile> files = new ArrayList<>();
    for (int row = 0; row < PART_ROWS; row++) {
      long value = bulk.value(part * PART_ROWS + row);
      rows.addCells(List.of("key", "value", "check"), List.of("1", "" + value, "" + ~value), row);
      if (row == PART_ROWS - 1 || world.chance(0.3)) {
        files.addAll(rows.encode(new UnpooledByteBufAllocator(false, true)));
      }
    }
    return files;
  }

  private String path() {
    return bulk.id() + "/parts/" + part;
  }
}
