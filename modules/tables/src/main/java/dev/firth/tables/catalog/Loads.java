package dev.firth.tables.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.runtime.api.ApiResponse;
import dev.firth.tables.commit.Commits;
import dev.firth.tables.commit.Context;
import dev.firth.tables.commit.Counters;
import dev.firth.tables.commit.Refusals;
import dev.firth.tables.head.Head;
import dev.firth.tables.head.Keys;
import dev.firth.tables.head.Latest;
import dev.firth.tables.head.Metadata;
import dev.firth.wire.TableName;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Answers loads of tables. A commit need not write its version's metadata file, so whoever first
 * names that file to a reader writes it.
 */
final class Loads {
  private static final long IDLE_MS = 2 * Commits.WATCH_EVERY_MS;

  private final Context context;
  private final Commits commits;
  private final byte[] config;
  private final Map<TableName, Loaded> loaded = new HashMap<>();

  /** What is kept of a table's latest version. */
  private static final class Loaded {
    final Latest<Void> file = new Latest<>();
    final Latest<byte[]> whole = new Latest<>();
    final Latest<byte[]> refsOnly = new Latest<>();
    long watchAgainMs = Long.MIN_VALUE;
  }

  Loads(Context context, Commits commits, Map<String, String> readerConfig) {
    this.context = context;
    this.commits = commits;
    this.config = Json.write(new TreeMap<>(readerConfig));
  }

  /** Answers with a head that is read after the request arrived. */
  CompletableFuture<ApiResponse> load(TableName name, ApiRequest request) {
    boolean refsOnly = "refs".equalsIgnoreCase(request.query().get("snapshots"));
    return context
        .heads()
        .read(name)
        .thenCompose(
            stored -> {
              Head.Table table =
                  stored.head().visible().orElseThrow(() -> Refusals.noSuchTable(name));
              Loaded known = loaded.computeIfAbsent(name, _ -> new Loaded());
              if (context.loop().nowMs() >= known.watchAgainMs
                  && table.history().manifestList() != null) {
                known.watchAgainMs = context.loop().nowMs() + Commits.WATCH_EVERY_MS;
                commits.watch(name, stored.head());
              }
              String etag = etag(table, refsOnly);
              return request.headers().getOrDefault("if-none-match", "").contains(etag)
                  ? completedFuture(new ApiResponse(304, Map.of("ETag", etag), new byte[0]))
                  : respond(name, table, refsOnly);
            });
  }

  CompletableFuture<ApiResponse> respond(TableName name, Head.Table table, boolean refsOnly) {
    Loaded known = loaded.computeIfAbsent(name, _ -> new Loaded());
    String key = table.history().metadata();
    CompletableFuture<Void> file =
        table.history().published()
            ? Futures.done()
            : known.file.get(key, () -> publish(name, table));
    String uri = context.storage().uri(key);
    Function<Metadata, byte[]> render =
        metadata -> body(uri, refsOnly ? metadata.retain(metadata.referenced()) : metadata);
    return (refsOnly ? known.refsOnly : known.whole)
        .get(key, () -> render(name, table, render))
        .thenCombine(
            file, (body, _) -> new ApiResponse(200, Map.of("ETag", etag(table, refsOnly)), body));
  }

  /** The answer for a table that is only staged, and so has no metadata file. */
  ApiResponse staged(Metadata metadata) {
    return new ApiResponse(200, Map.of(), body(null, metadata));
  }

  void forgetIdle() {
    loaded.values().removeIf(table -> table.watchAgainMs + IDLE_MS < context.loop().nowMs());
  }

  /** Nodes that race to write the file write the same bytes. */
  private CompletableFuture<Void> publish(TableName name, Head.Table table) {
    context.counters().add(Counters.Event.METADATA_WRITTEN_ON_LOAD, 1);
    return render(name, table, Metadata::toJson)
        .thenCompose(json -> context.storage().put(table.history().metadata(), json));
  }

  private CompletableFuture<byte[]> render(
      TableName name, Head.Table table, Function<Metadata, byte[]> renderer) {
    String uri = context.storage().uri(table.history().checkpoint());
    return context
        .heads()
        .checkpoint(name, table)
        .thenCompose(
            base ->
                context
                    .loop()
                    .compute(() -> renderer.apply(base.publish(uri, table.history().tail()))));
  }

  private byte[] body(@Nullable String location, Metadata metadata) {
    String start =
        "{\"metadata-location\":%s,\"config\":%s,\"metadata\":"
            .formatted(Json.MAPPER.valueToTree(location), new String(config, UTF_8));
    byte[] before = start.getBytes(UTF_8);
    byte[] json = metadata.toJson();
    return ByteBuffer.allocate(before.length + json.length + 1)
        .put(before)
        .put(json)
        .put((byte) '}')
        .array();
  }

  private static String etag(Head.Table table, boolean refsOnly) {
    String key = table.history().metadata();
    String version = key.substring(key.lastIndexOf('/') + 1, key.length() - Keys.METADATA.length());
    return '"' + version + (refsOnly ? "-refs" : "") + '"';
  }
}
