package dev.firth.kafka.metadata;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.kafka.net.Api;
import dev.firth.kafka.net.Call;
import dev.firth.kafka.net.RequestLimits;
import dev.firth.runtime.Futures;
import dev.firth.server.NodeServices;
import dev.firth.server.net.Refusals;
import dev.firth.wire.FirthException;
import dev.firth.wire.Limits;
import dev.firth.wire.TableName;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource;
import org.jspecify.annotations.Nullable;

/** Answers DescribeConfigs, which tools call. All topics have the same few, and none can be set. */
public final class ConfigsApi {
  private static final Map<String, String> OF_TOPICS =
      new TreeMap<>(
          Map.of(
              TopicConfig.CLEANUP_POLICY_CONFIG,
              TopicConfig.CLEANUP_POLICY_DELETE,
              TopicConfig.MAX_MESSAGE_BYTES_CONFIG,
              String.valueOf(Limits.WRITE_BYTES),
              TopicConfig.MESSAGE_TIMESTAMP_TYPE_CONFIG,
              TimestampType.CREATE_TIME.name,
              TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG,
              "1"));

  private final NodeServices services;
  private final TableLookups lookups;

  public ConfigsApi(NodeServices services, TableLookups lookups) {
    this.lookups = lookups;
    this.services = services;
  }

  public Api<?> api() {
    return new Api<>(
        ApiKeys.DESCRIBE_CONFIGS,
        1,
        4,
        DescribeConfigsRequestData.class,
        (request, call) -> {
          RequestLimits.check(request.resources(), _ -> List.of());
          return Futures.enter(
                  services.loop()::admit,
                  () -> Futures.map(request.resources(), resource -> describe(resource, call)))
              .thenApply(new DescribeConfigsResponseData()::setResults);
        });
  }

  private CompletableFuture<DescribeConfigsResult> describe(
      DescribeConfigsResource resource, Call call) {
    var result =
        new DescribeConfigsResult()
            .setResourceType(resource.resourceType())
            .setResourceName(resource.resourceName());
    if (resource.resourceType() != ConfigResource.Type.TOPIC.id()) {
      return completedFuture(result);
    }
    return Futures.done()
        .thenCompose(
            _ -> {
              TableName table = TableName.parse(resource.resourceName());
              call.caller().requireAny(table);
              return lookups.run(
                  call.session(),
                  table.toString(),
                  TableLookups.WAIT_MS,
                  () -> services.node().reader().table(table));
            })
        .thenApply(_ -> result.setConfigs(configs(resource.configurationKeys())))
        .exceptionally(
            error -> {
              FirthException refusal = Refusals.of(error);
              return result
                  .setErrorCode(TopicErrors.of(refusal, Errors.REQUEST_TIMED_OUT).code())
                  .setErrorMessage(refusal.getMessage());
            });
  }

  private static List<DescribeConfigsResourceResult> configs(@Nullable List<String> names) {
    return OF_TOPICS.entrySet().stream()
        .filter(config -> names == null || names.isEmpty() || names.contains(config.getKey()))
        .map(
            config ->
                new DescribeConfigsResourceResult()
                    .setName(config.getKey())
                    .setValue(config.getValue())
                    .setReadOnly(true)
                    .setConfigSource(ConfigSource.DEFAULT_CONFIG.id()))
        .toList();
  }
}
