package dev.firth.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.firth.cluster.Member;
import dev.firth.cluster.directory.BucketRecords;
import dev.firth.node.Node;
import dev.firth.rows.RowSchema;
import dev.firth.rows.StreamLayout;
import dev.firth.rows.WriteRules;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Loop;
import dev.firth.runtime.api.Access.Scope;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.server.auth.Caller;
import dev.firth.server.ingest.Compiled;
import dev.firth.server.ingest.Target;
import dev.firth.server.ingest.Targets;
import dev.firth.store.Listed;
import dev.firth.tables.ImportTables;
import dev.firth.tables.StreamTable;
import dev.firth.tables.commit.HeadWaits;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Frames;
import dev.firth.wire.Home;
import dev.firth.wire.TableName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.SchemaParser;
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
      int revision,
      RawValue schema,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<RawValue> earlierSchemas,
      RawValue partitionSpec,
      boolean inferredColumns,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Integer> inferredIds,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Integer> untypedColumns,
      String emptyFields,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Map<String, String> rules,
      List<Address> nodes,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean knowsFormer,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long formerDroppedMsAgo) {}

  /** What the cluster knows of an earlier table of a name. Both are null if nobody asked. */
  private record Former(@Nullable Boolean known, @Nullable Long droppedMsAgo) {}

  private record Printed(RawValue schema, RawValue spec) {}

  record Address(String url, String flightUrl) {}

  /** A key that is a JSON number arrives as its text, with every digit. */
  record Question(
      @Nullable Integer bucket,
      @Nullable Integer buckets,
      @Nullable String key,
      @Nullable List<String> ids) {}

  /** Each revision is printed once, and off the loop, as a fleet may ask for it all at once. */
  private final Map<Compiled, CompletableFuture<Printed>> printed = new WeakHashMap<>();

  /** Earlier schemas are too large to keep, so only the callers that ask together share them. */
  private final Map<Compiled, CompletableFuture<List<RawValue>>> printingEarlier = new HashMap<>();

  private final Loop loop;
  private final Node node;
  private final Targets targets;
  private final Supplier<List<Member>> members;

  TableApi(Loop loop, Node node, Targets targets, Supplier<List<Member>> members) {
    this.loop = loop;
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
    boolean withEarlier = "true".equals(request.query().get("earlier"));
    return Futures.both(
        targets.lookUp(nameIn(request, caller)),
        knows(request.query().get("former")),
        (target, former) ->
            printed
                .computeIfAbsent(target.compiled(), _ -> loop.compute(() -> print(target)))
                .thenCombine(
                    withEarlier
                        ? earlier(target)
                        : CompletableFuture.completedFuture(List.<RawValue>of()),
                    (text, earlier) -> describe(target, text, earlier, former)));
  }

  /** A table that took a write keeps its buckets' records, which its drop is the last to put. */
  private CompletableFuture<Former> knows(@Nullable String former) {
    if (former == null) {
      return CompletableFuture.completedFuture(new Former(null, null));
    } else if (!former.matches("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}")) {
      throw invalid("'former' must be a table's UUID, in lower case");
    }
    return node.storage()
        .listPage(BucketRecords.PREFIX + former + "/", "")
        .thenApply(
            records ->
                records.stream()
                    .map(Listed::modifiedMs)
                    .max(Long::compare)
                    .map(closedMs -> new Former(true, Math.max(0, node.wallMs() - closedMs)))
                    .orElse(new Former(false, null)));
  }

  private static Printed print(Target target) {
    StreamLayout layout = target.table().layout();
    return new Printed(
        printSchema(target), new RawValue(PartitionSpecParser.toJson(layout.spec())));
  }

  private CompletableFuture<List<RawValue>> earlier(Target target) {
    CompletableFuture<List<RawValue>> text =
        printingEarlier.computeIfAbsent(
            target.compiled(), _ -> loop.compute(() -> printEarlier(target)));
    return text.whenComplete((_, _) -> printingEarlier.remove(target.compiled(), text));
  }

  private static List<RawValue> printEarlier(Target target) {
    return target.earlier().limit(Target.MOST_EARLIER).map(TableApi::printSchema).toList();
  }

  private static RawValue printSchema(Target target) {
    RowSchema rows = target.schema();
    String schema = SchemaParser.toJson(target.table().layout().schemas().get(rows.schemaId()));
    ObjectNode tree = (ObjectNode) withFormerNames(schema, rows.formerNames());
    tree.put("checksum", target.compiled().checksum(rows.schemaId()));
    return new RawValue(new String(Json.write(tree), UTF_8));
  }

  private Description describe(Target target, Printed text, List<RawValue> earlier, Former former) {
    StreamTable table = target.table();
    StreamLayout layout = table.layout();
    return new Description(
        table.ref().name().toString(),
        table.ref().uuid(),
        layout.buckets(),
        layout.keyFieldId(),
        layout.schemaId(),
        layout.revision(),
        text.schema(),
        earlier,
        text.spec(),
        Boolean.parseBoolean(table.inferredColumns()),
        ImportTables.fieldIds(table.inferredColumns()),
        table.untypedColumns(),
        table.emptyFields(),
        rulesOf(layout),
        someNodes(),
        former.known(),
        former.droppedMsAgo());
  }

  /** A client leaves rows that do not fit to the node if the table has any rules, or once had. */
  private static @Nullable Map<String, String> rulesOf(StreamLayout layout) {
    Map<String, String> rules = new TreeMap<>(layout.rules().conversions());
    rules.remove(WriteRules.PROTOBUF_DESCRIPTOR);
    return layout.rules().everConverted() ? rules : null;
  }

  private static JsonNode withFormerNames(String schema, Map<Integer, Set<String>> formerNames) {
    JsonNode tree = Json.read(schema.getBytes(UTF_8), JsonNode.class);
    for (JsonNode field : tree.findParents("id")) {
      Set<String> names = formerNames.get(field.get("id").asInt());
      if (names != null) {
        names.forEach(((ObjectNode) field).putArray("former-names")::add);
      }
    }
    return tree;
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
    TableName name = nameIn(request, caller);
    long waitMs = FollowApi.parameter(request, "wait_ms", 0, 0, HeadWaits.LONGEST_MS);
    if (waitMs == 0) {
      return node.buckets(name);
    }
    int bucket = (int) FollowApi.parameter(request, "bucket", 0, 0, Integer.MAX_VALUE);
    long offset = FollowApi.parameter(request, "offset", 0, 0, Long.MAX_VALUE);
    return node.awaitRow(name, bucket, offset, waitMs, request.abandoned())
        .thenCompose(_ -> node.buckets(nameIn(request, caller)));
  }

  CompletableFuture<?> written(ApiRequest request, Caller caller) {
    TableName name = nameIn(request, caller);
    Question question = Json.readRequest(request.body(), Question.class);
    List<String> ids = question.ids();
    if (ids == null || ids.contains(null)) {
      throw invalid("'ids' must be a list of write IDs");
    }
    if (ids.size() > MAX_IDS) {
      throw new FirthException(
          ErrorCode.TOO_LARGE, "'ids' must be a list of at most " + MAX_IDS + " write IDs");
    }
    for (String id : ids) {
      Frames.checkId(id);
      if (!caller.allows(Scope.READ, name)) {
        caller.requireWrite(name, id);
      }
    }
    return targets
        .lookUp(name)
        .thenCompose(
            target ->
                question.bucket() == null && question.key() == null
                    ? askHomes(target, ids)
                    : node.writes().written(target.table().ref(), bucketOf(question, target), ids))
        .thenApply(written -> Map.of("written", written));
  }

  private CompletableFuture<List<Boolean>> askHomes(Target target, List<String> ids) {
    StreamLayout layout = target.table().layout();
    Map<Integer, List<String>> byHome = new TreeMap<>();
    for (String id : ids) {
      byHome
          .computeIfAbsent(Home.of(id, layout.keyText(), layout.buckets()), _ -> new ArrayList<>())
          .add(id);
    }
    Map<String, Boolean> written = new HashMap<>();
    return Futures.each(
            byHome.entrySet(),
            home ->
                node.writes()
                    .written(target.table().ref(), home.getKey(), home.getValue())
                    .thenAccept(
                        answers -> {
                          for (int i = 0; i < answers.size(); i++) {
                            written.put(home.getValue().get(i), answers.get(i));
                          }
                        }))
        .thenApply(_ -> ids.stream().map(written::get).toList());
  }

  private static int bucketOf(Question question, Target target) {
    StreamLayout layout = target.table().layout();
    Integer bucket = question.bucket();
    String key = question.key();
    if (bucket == null && key != null) {
      return target.schema().bucketOfKey(key);
    }
    if (bucket == null || bucket < 0 || bucket >= layout.buckets()) {
      throw invalid("Give a 'key', or a 'bucket' from 0 to " + (layout.buckets() - 1));
    }
    int askedUnder = requireNonNullElse(question.buckets(), target.table().firstBuckets());
    if (askedUnder != layout.buckets()) {
      throw new FirthException(
          ErrorCode.CONFLICT,
          "%s now has %d buckets. Give a 'key', or that number as 'buckets' beside the 'bucket'"
              .formatted(target.table().ref(), layout.buckets()));
    }
    return bucket;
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
