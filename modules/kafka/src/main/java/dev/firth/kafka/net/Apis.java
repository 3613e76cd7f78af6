package dev.firth.kafka.net;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.server.net.BodyBudget;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.RequestHeader;

/** The requests that the port serves. It parses them, and lists them for ApiVersions. */
final class Apis {
  /** A parsed request, and what answers it. */
  record Request(RequestHeader header, ApiMessage body, Api<?> api) {}

  private final Map<ApiKeys, Api<?>> served = new EnumMap<>(ApiKeys.class);
  private final Set<ApiKeys> withKeyedLists = EnumSet.noneOf(ApiKeys.class);
  private final Sasl sasl;

  Apis(List<Api<?>> apis, Sasl sasl) {
    this.sasl = sasl;
    add(versions(Errors.NONE));
    sasl.apis().forEach(this::add);
    apis.forEach(this::add);
  }

  Sasl sasl() {
    return sasl;
  }

  /**
   * Throws {@link ErrorCode#INVALID} for what is malformed or not served, and {@link
   * ErrorCode#OVERLOADED} if the claim for its API cannot grow.
   */
  Request parse(ByteBuffer bytes, Function<ApiKeys, BodyBudget.Claim> memory) {
    try {
      RequestHeader header = RequestHeader.parse(bytes);
      ApiKeys key = header.apiKey();
      ApiMessage body = key.messageType.newRequest();
      if (served.get(key) instanceof Api<?> api && api.serves(header.apiVersion())) {
        if (withKeyedLists.contains(key)) {
          KeyedLists.check(key, header.apiVersion(), bytes);
        }
        body.read(new ChargedReader(bytes, memory.apply(key)), header.apiVersion());
        return new Request(header, body, api);
      } else if (key == ApiKeys.API_VERSIONS) {
        // A newer client is told, in version 0, which versions it can ask in.
        RequestHeader oldest =
            new RequestHeader(key, (short) 0, header.clientId(), header.correlationId());
        return new Request(oldest, body, versions(Errors.UNSUPPORTED_VERSION));
      }
      throw new UnsupportedVersionException(
          "version %d of %s is not served".formatted(header.apiVersion(), key.name));
    } catch (FirthException full) {
      throw full;
    } catch (RuntimeException e) {
      throw new FirthException(ErrorCode.INVALID, "Cannot read a request: " + e.getMessage(), e);
    }
  }

  private void add(Api<?> api) {
    if (served.put(api.key(), api) != null) {
      throw new IllegalArgumentException(api.key() + " has two handlers");
    }
    if (KeyedLists.occurIn(api.key())) {
      withKeyedLists.add(api.key());
    }
  }

  private Api<?> versions(Errors error) {
    return new Api<>(
        ApiKeys.API_VERSIONS,
        0,
        4,
        ApiVersionsRequestData.class,
        (_, _) -> completedFuture(list().setErrorCode(error.code())));
  }

  private ApiVersionsResponseData list() {
    ApiVersionsResponseData answer = new ApiVersionsResponseData();
    for (Api<?> api : served.values()) {
      // librdkafka compresses only for brokers that list version 0 of Produce.
      int oldest = api.key() == ApiKeys.PRODUCE ? 0 : api.minVersion();
      answer
          .apiKeys()
          .add(
              new ApiVersionsResponseData.ApiVersion()
                  .setApiKey(api.key().id)
                  .setMinVersion((short) oldest)
                  .setMaxVersion((short) api.maxVersion()));
    }
    return answer;
  }
}
