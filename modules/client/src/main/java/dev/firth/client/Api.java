package dev.firth.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import dev.firth.client.net.Gzip;
import dev.firth.client.net.Http;
import dev.firth.client.net.IoThread;
import dev.firth.client.route.Node;
import dev.firth.client.route.Nodes;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Frames;
import dev.firth.wire.Timeouts;
import dev.firth.wire.TypedJson;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.net.ConnectException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** A cluster's HTTP API. A call blocks, and is repeated on other nodes until one answers. */
public final class Api {
  private static final System.Logger LOG = System.getLogger(Api.class.getName());
  private static final ObjectMapper JSON =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);
  private static final Duration FIRST_TIMEOUT = Duration.ofMillis(2 * Timeouts.SILENT_MS);
  private static final int SILENT_BEFORE_SLOW = 4;

  /** How long a node may keep a watched call waiting before it is asked whether it is alive. */
  private static final Duration QUIET = Duration.ofMillis(Timeouts.OVERDUE_MS);

  /** How long it has to say so. This doubles with the call's timeout. */
  private static final Duration FIRST_PULSE_TIMEOUT = Duration.ofMillis(Timeouts.SILENT_MS);

  /** For how many of those an answer that has begun may stand still. */
  private static final int STILL_PULSES = 4;

  private final HttpClient http;
  private final Nodes nodes;
  private final Supplier<@Nullable String> token;
  private final Duration giveUpAfter;

  private final boolean unattended;

  Api(HttpClient http, Nodes nodes, Supplier<@Nullable String> token, Duration giveUpAfter) {
    this(http, nodes, token, giveUpAfter, false);
  }

  private Api(
      HttpClient http,
      Nodes nodes,
      Supplier<@Nullable String> token,
      Duration giveUpAfter,
      boolean unattended) {
    this.http = http;
    this.nodes = nodes;
    this.token = token;
    this.giveUpAfter = giveUpAfter;
    this.unattended = unattended;
  }

  /**
   * This API for work that nobody watches, which may start during an outage. If no node has ever
   * answered, a call logs a warning and keeps trying, where it would otherwise fail at once. A call
   * also leaves a node that stops answering within seconds, however long its own timeout.
   */
  public Api unattended() {
    return new Api(http, nodes, token, giveUpAfter, true);
  }

  /** Escapes a name for use as one segment of a path. */
  public static String segment(String name) {
    return URLEncoder.encode(name, UTF_8).replace("+", "%20");
  }

  public JsonNode get(String path) {
    return call("GET", path, null);
  }

  /**
   * Makes a request that is safe to repeat.
   *
   * @param path such as {@code /api/status}, already escaped
   * @param body sent as JSON, with the components of records in snake case
   */
  public JsonNode call(String method, String path, @Nullable Object body) {
    return call(method, path, body, FIRST_TIMEOUT);
  }

  /** As the other, for a request that a healthy node may take this long over. */
  public JsonNode call(String method, String path, @Nullable Object body, Duration firstTimeout) {
    return parse(exchange(method, path, body, firstTimeout).body());
  }

  /** Takes the cluster's nodes from the description of a table. */
  void learnNodes(JsonNode description) {
    nodes.learn(description.path("nodes").findValuesAsText("url"));
  }

  /** As {@link #call}, for an answer that need not be JSON. */
  HttpResponse<String> exchange(
      String method, String path, @Nullable Object body, Duration firstTimeout) {
    long startMs = IoThread.nowMs();
    boolean warned = false;
    // A write may take as long as a handoff, which is too long to wait for a paused node.
    boolean watches = unattended || body instanceof Lines;
    Duration timeout = firstTimeout;
    Duration pulseTimeout = FIRST_PULSE_TIMEOUT;
    Set<Node> tried = new HashSet<>();
    int timeouts = 0;
    for (int tries = 1; ; tries++) {
      Node node = nodes.pickUntried(tried, IoThread.nowMs(), ThreadLocalRandom.current());
      // A pause may outlast a node's shunning, so a lost one must answer before it gets work.
      if (timeouts > 0 || node.isLost()) {
        long leftMs = giveUpAfter.toMillis() - (IoThread.nowMs() - startMs);
        node = NodeSearch.find(http, nodes, tried, Math.min(leftMs, Timeouts.HANDOFF_MS));
      }
      // One silent node says nothing of the next. It takes several to show that the call is slow.
      if (tried.contains(node) || timeouts >= SILENT_BEFORE_SLOW) {
        tried.clear();
        timeouts = 0;
        timeout = timeout.multipliedBy(2);
        pulseTimeout = pulseTimeout.multipliedBy(2);
      }
      FirthException failure;
      try {
        HttpResponse<String> response =
            send(node, request(node, method, path, body, timeout), pulseTimeout, watches);
        if (!response.uri().getHost().equals(node.uri().getHost())
            && response.headers().firstValue(Frames.CLUSTER_HEADER).isEmpty()) {
          throw new ConnectException("a proxy at " + response.uri().getHost() + " needs its name");
        }
        nodes.reached(node);
        if (response.statusCode() / 100 == 2) {
          response.headers().firstValue(Frames.CLUSTER_HEADER).ifPresent(nodes::tagged);
          return response;
        }
        failure = Http.failure(response.statusCode(), response.body());
        if (failure.code() == ErrorCode.UNAVAILABLE && node.clusterTag() != null) {
          renewTag();
        }
      } catch (IOException e) {
        node.shun(IoThread.nowMs());
        failure = Http.unreachable(node.url(), e);
        boolean neverConnected =
            e instanceof ConnectException
                || e instanceof HttpConnectTimeoutException
                || e instanceof SSLException;
        if (neverConnected
            && node.turnToNextAddress(http)
            && IoThread.nowMs() - startMs < giveUpAfter.toMillis()) {
          continue;
        } else if (e instanceof HttpTimeoutException) {
          timeouts++;
        } else if (nodes.neverReached(IoThread.nowMs())) {
          // No amount of waiting mends a wrong certificate.
          if (e instanceof SSLException || !unattended) {
            throw failure;
          } else if (!warned) {
            warned = true;
            long seconds = giveUpAfter.toSeconds();
            LOG.log(Level.WARNING, "%s. Trying for %d s".formatted(failure.getMessage(), seconds));
          }
        }
      }
      if (timeouts > 0) {
        tried.add(node);
      }
      if (!failure.code().retry() || IoThread.nowMs() - startMs >= giveUpAfter.toMillis()) {
        throw failure;
      }
      Waits.sleep(Timeouts.backoffMs(tries, Timeouts.SILENT_MS, ThreadLocalRandom.current()));
    }
  }

  /** Once every node has restarted, members refuse the old tag, and only a seed can replace it. */
  private void renewTag() {
    Node seed = nodes.pickSeed(IoThread.nowMs(), ThreadLocalRandom.current());
    CompletableFuture<?> unused =
        seed.http(http)
            .sendAsync(
                request(seed, "GET", "/health", null, FIRST_TIMEOUT), BodyHandlers.discarding())
            .thenAccept(
                answer ->
                    answer.headers().firstValue(Frames.CLUSTER_HEADER).ifPresent(nodes::tagged));
  }

  /** Sends a write of {@link TypedJson}. */
  JsonNode postLines(String path, byte[] lines) {
    return postLines(path, TypedJson.MEDIA_TYPE, lines);
  }

  JsonNode postLines(String path, String mediaType, byte[] lines) {
    BodyPublisher packed = BodyPublishers.ofByteArray(Gzip.compress(ByteBuffer.wrap(lines)));
    return call("POST", path, new Lines(mediaType, packed), Duration.ofMillis(Timeouts.HANDOFF_MS));
  }

  private record Lines(String mediaType, BodyPublisher gzipped) {}

  static JsonNode parse(String json) {
    try {
      return JSON.readTree(json);
    } catch (JsonProcessingException e) {
      throw new FirthException(ErrorCode.INVALID, "Malformed JSON: " + e.getOriginalMessage(), e);
    }
  }

  private HttpRequest request(
      Node node, String method, String path, @Nullable Object body, Duration timeout) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(node.httpUrl() + path)).timeout(timeout);
    if (body instanceof Lines lines) {
      request
          .header("Content-Type", lines.mediaType())
          .header("Content-Encoding", "gzip")
          .method(method, lines.gzipped());
    } else {
      request
          .header("Content-Type", "application/json")
          .method(
              method,
              body == null
                  ? BodyPublishers.noBody()
                  : BodyPublishers.ofString(JSON.valueToTree(body).toString()));
    }
    String authorization = Http.authorization(token.get());
    if (authorization != null) {
      request.header("Authorization", authorization);
    }
    String tag = node.clusterTag();
    if (tag != null) {
      request.header(Frames.CLUSTER_HEADER, tag);
    }
    return request.build();
  }

  /**
   * A machine that is gone sends no reset, so only a second request tells it from a busy one. That
   * says nothing of the first one's connection, so an answer that has begun must keep coming.
   */
  private HttpResponse<String> send(
      Node node, HttpRequest request, Duration pulseTimeout, boolean watches) throws IOException {
    WatchedBody body = new WatchedBody();
    CompletableFuture<HttpResponse<String>> answer = node.http(http).sendAsync(request, body);
    try {
      while (!endsWithin(answer, QUIET)) {
        if (body.hasStoodStillFor(pulseTimeout.multipliedBy(STILL_PULSES))) {
          throw new HttpTimeoutException("its answer stopped halfway");
        } else if (watches) {
          HttpRequest pulse = request(node, "GET", "/health", null, pulseTimeout);
          CompletableFuture.anyOf(
                  answer, node.http(http).sendAsync(pulse, BodyHandlers.discarding()))
              .get();
        }
      }
      return answer.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException failure ? failure : new IOException(e.getCause());
    } catch (InterruptedException e) {
      throw Waits.interrupted(e);
    } finally {
      answer.cancel(true);
    }
  }

  private static boolean endsWithin(Future<?> answer, Duration wait)
      throws ExecutionException, InterruptedException {
    try {
      answer.get(wait.toMillis(), TimeUnit.MILLISECONDS);
      return true;
    } catch (TimeoutException e) {
      return false;
    }
  }
}
