package dev.firth.server.api;

import com.fasterxml.jackson.annotation.JsonRawValue;
import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.cluster.Member;
import dev.firth.node.Node;
import dev.firth.rows.StreamLayout;
import dev.firth.runtime.Json;
import dev.firth.runtime.api.Access.Scope;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.server.auth.Caller;
import dev.firth.server.ingest.Targets;
import dev.firth.tables.StreamTable;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Frames;
import dev.firth.wire.TableName;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.expressions.Literal;
import org.apache.iceberg.transforms.Transforms;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.jspecify.annotations.Nullable;

/** What writers ask about tables. Used on the loop. */
final class TableApi {
  private static final int MAX_IDS = 10_000;
  private static final int MAX_NODES = 32;

  record Description(
      String name,
      UUID uuid,
      int buckets,
      int keyFieldId,
      int schemaId,
      @JsonRawValue String schema,
      List<Address> nodes) {}

  record Address(String url, String flightUrl) {}

  record Question(@Nullable Integer bucket, @Nullable JsonNode key, @Nullable List<String> ids) {}

  private final Node node;
  private final Targets targets;
  private final Supplier<List<Member>> members;

  TableApi(Node node, Targets targets, Supplier<List<Member>> members) {
    this.node = node;
    this.targets = targets;
    this.members = members;
  }

  CompletableFuture<?> list(ApiRequest request, Caller caller) {
    return node.tables()
        .thenApply(all -> all.stream().filter(caller::knows).map(TableName::toString).toList())
        .thenApply(names -> Map.of("tables", names));
  }

  CompletableFuture<?> describe(ApiRequest request, Caller caller) {
    return targets.fresh(nameIn(request, caller)).thenApply(target -> describe(target.table()));
  }

  private Description describe(StreamTable table) {
    StreamLayout layout = table.layout();
    return new Description(
        table.ref().name().toString(),
        table.ref().uuid(),
        layout.buckets(),
        layout.keyFieldId(),
        layout.schemaId(),
        SchemaParser.toJson(layout.schema()),
        someNodes());
  }

  /** Drawn anew for each caller, so that a large cluster's callers do not all use the same few. */
  private List<Address> someNodes() {
    List<Member> all = members.get();
    int first = all.size() > MAX_NODES ? ThreadLocalRandom.current().nextInt(all.size()) : 0;
    return IntStream.range(first, first + Math.min(MAX_NODES, all.size()))
        .mapToObj(place -> all.get(place % all.size()))
        .map(member -> new Address(member.url(), member.flightUrl()))
        .toList();
  }

  CompletableFuture<?> buckets(ApiRequest request, Caller caller) {
    return node.buckets(nameIn(request, caller));
  }

  CompletableFuture<?> written(ApiRequest request, Caller caller) {
    TableName name = nameIn(request, caller);
    Question question = Json.readRequest(request.body(), Question.class);
    List<String> ids = question.ids();
    if (ids == null || ids.size() > MAX_IDS || ids.contains(null)) {
      throw invalid("'ids' must be a list of at most " + MAX_IDS + " write IDs");
    }
    for (String id : ids) {
      Frames.checkId(id);
      if (!caller.allows(Scope.READ, name)) {
        caller.requireWrite(name, id);
      }
    }
    return targets
        .fresh(name)
        .thenCompose(
            target -> {
              StreamTable table = target.table();
              return node.writes().written(table.ref(), bucketOf(question, table.layout()), ids);
            })
        .thenApply(written -> Map.of("written", written));
  }

  private static int bucketOf(Question question, StreamLayout layout) {
    Integer bucket = question.bucket();
    JsonNode key = question.key();
    if (bucket == null && key != null && (key.isTextual() || key.isNumber())) {
      return bucketOfKey(key.asText(), layout);
    }
    if (bucket == null || bucket < 0 || bucket >= layout.buckets()) {
      throw invalid("Give a 'key', or a 'bucket' from 0 to " + (layout.buckets() - 1));
    }
    return bucket;
  }

  private static int bucketOfKey(String text, StreamLayout layout) {
    Type type = layout.schema().findType(layout.keyFieldId());
    try {
      Object key =
          switch (type.typeId()) {
            case TIME, TIMESTAMP -> Literal.of(text).to(type).value();
            default -> Conversions.fromPartitionString(type, text);
          };
      return Transforms.bucket(layout.buckets()).bind(type).apply(key);
    } catch (RuntimeException _) {
      throw invalid("The key '" + text + "' is not of type " + type);
    }
  }

  private static TableName nameIn(ApiRequest request, Caller caller) {
    TableName name = TableName.parse(request.path().getFirst());
    caller.requireAny(name);
    return name;
  }

  private static FirthException invalid(String message) {
    return new FirthException(ErrorCode.INVALID, message);
  }
}
