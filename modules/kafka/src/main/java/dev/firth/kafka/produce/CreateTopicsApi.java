package dev.firth.kafka.produce;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.kafka.net.Api;
import dev.firth.kafka.net.Call;
import dev.firth.rows.KafkaColumns;
import dev.firth.rows.StreamLayout;
import dev.firth.rows.WriteRules;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Gate;
import dev.firth.runtime.Json;
import dev.firth.runtime.api.Access;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.runtime.api.ApiResponse;
import dev.firth.server.NodeServices;
import dev.firth.server.auth.AuditLog;
import dev.firth.server.auth.Caller;
import dev.firth.server.net.Refusals;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Limits;
import dev.firth.wire.TableName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.CreateTopicsResponseData.CreatableTopicResult;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/** Answers CreateTopics, by the calls to the catalog that any client makes for a new table. */
public final class CreateTopicsApi {
  private static final Pattern NAME = Pattern.compile("(?=.{1,249}$)[\\w-]+(\\.[\\w-]+)+");

  private static final Map<String, Object> SCHEMA =
      Map.of(
          "type",
          "struct",
          "fields",
          List.of(Map.of("id", 1, "name", KafkaColumns.KEY, "type", "binary", "required", false)));

  /** Enough for the most topics that a request may name, without flooding the store. */
  private static final int TOPICS_AT_ONCE = 64;

  private final NodeServices services;

  public CreateTopicsApi(NodeServices services) {
    this.services = services;
  }

  public List<Api<?>> apis() {
    return List.of(
        new Api<>(ApiKeys.CREATE_TOPICS, 2, 4, CreateTopicsRequestData.class, this::createTopics));
  }

  private CompletableFuture<CreateTopicsResponseData> createTopics(
      CreateTopicsRequestData request, Call call) {
    CreateTopicsResponseData response = new CreateTopicsResponseData();
    Gate turns = new Gate(TOPICS_AT_ONCE);
    Map<List<String>, CompletableFuture<Void>> namespaces = new HashMap<>();
    Function<CreatableTopic, CompletableFuture<CreatableTopicResult>> answer =
        topic -> {
          var result = new CreatableTopicResult().setName(topic.name()).setErrorMessage(null);
          response.topics().add(result);
          return turns
              .run(1, () -> create(topic, request.validateOnly(), call.caller(), namespaces))
              .handle((_, error) -> error == null ? result : refuse(Refusals.of(error), result));
        };
    return Futures.enter(services.loop()::admit, () -> Futures.map(request.topics(), answer))
        .thenApply(_ -> response);
  }

  private CompletableFuture<Void> create(
      CreatableTopic topic,
      boolean checkOnly,
      Caller caller,
      Map<List<String>, CompletableFuture<Void>> namespaces) {
    if (!NAME.matcher(topic.name()).matches()) {
      throw new ProduceException(
          Errors.INVALID_TOPIC_EXCEPTION, "A topic is named as namespace.table");
    }
    TableName name = TableName.parse(topic.name());
    caller.require(Access.Scope.ADMIN, name);
    Map<String, Object> table =
        Map.of("name", name.name(), "schema", SCHEMA, "properties", propertiesOf(topic));
    String namespace = name.namespace().replace('.', '\u001f');
    if (checkOnly) {
      Map<String, Object> staged = new HashMap<>(table);
      staged.put("stage-create", true);
      return call("POST", staged, caller, namespace, "tables")
          .thenAccept(
              answer -> {
                // A missing namespace would be made, if the token allows that.
                if (answer.status() != 404 || !caller.allows(Access.Scope.ADMIN, null)) {
                  requireSuccess(answer);
                }
              });
    }
    return createNamespace(List.of(name.namespace().split("\\.", -1)), caller, namespaces)
        .thenCompose(_ -> call("POST", table, caller, namespace, "tables"))
        .thenAccept(CreateTopicsApi::requireSuccess);
  }

  private static Map<String, String> propertiesOf(CreatableTopic topic) {
    Map<String, String> properties = new TreeMap<>(Map.of(WriteRules.KAFKA_VALUE, "raw"));
    properties.putAll(TopicSettings.asProperties(topic.configs()));
    properties.put(WriteRules.BUCKETING, WriteRules.BY_PRODUCER);
    WriteRules.of(properties).check(WriteRules.STRICT);
    int count = topic.assignments().isEmpty() ? topic.numPartitions() : topic.assignments().size();
    if (count >= 1 && count <= Limits.BUCKETS) {
      properties.put(StreamLayout.BUCKETS_PROPERTY, Integer.toString(count));
    } else if (count != -1) {
      throw new ProduceException(
          Errors.INVALID_PARTITIONS, "A topic has from 1 to " + Limits.BUCKETS + " partitions");
    }
    return properties;
  }

  /**
   * Tries each namespace once in a request. It may exist, or be beyond the token. Creating the
   * table tells whether that matters.
   */
  private CompletableFuture<Void> createNamespace(
      List<String> levels, Caller caller, Map<List<String>, CompletableFuture<Void>> tried) {
    if (levels.isEmpty()) {
      return Futures.done();
    }
    CompletableFuture<Void> parent =
        createNamespace(levels.subList(0, levels.size() - 1), caller, tried);
    return tried.computeIfAbsent(
        levels,
        _ ->
            parent
                .thenCompose(_ -> call("POST", Map.of("namespace", levels), caller))
                .thenAccept(_ -> {}));
  }

  private CompletableFuture<ApiResponse> call(
      String method, Map<String, Object> body, Caller caller, String... belowNamespaces) {
    List<String> path =
        Stream.concat(Stream.of("v1", "namespaces"), Stream.of(belowNamespaces)).toList();
    ApiRequest request = new ApiRequest(method, path, Map.of(), Map.of(), Json.write(body), caller);
    return AuditLog.around(
        caller, audit -> services.node().catalog().handle(request.withAudit(audit)));
  }

  private static void requireSuccess(ApiResponse answer) {
    if (answer.status() / 100 == 2) {
      return;
    }
    String message =
        answer.body().length == 0
            ? "The catalog answered with the status " + answer.status()
            : Json.read(answer.body(), JsonNode.class).at("/error/message").asText();
    throw switch (answer.status()) {
      case 400 -> new FirthException(ErrorCode.INVALID, message);
      case 401, 403, 404 -> new FirthException(ErrorCode.FORBIDDEN, message);
      case 409 -> new ProduceException(Errors.TOPIC_ALREADY_EXISTS, message);
      default -> new FirthException(ErrorCode.UNAVAILABLE, message);
    };
  }

  private static CreatableTopicResult refuse(FirthException refusal, CreatableTopicResult result) {
    Errors error = ProduceException.codeOf(refusal);
    return result
        .setErrorCode((error == Errors.INVALID_RECORD ? Errors.INVALID_CONFIG : error).code())
        .setErrorMessage(refusal.getMessage());
  }
}
