package dev.firth.bench.watch;

import dev.firth.bench.ClusterAccess;
import dev.firth.client.net.Http;
import dev.firth.store.http.Connections;
import dev.firth.store.http.Reply;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Sends each request to a random node, avoiding those that lately failed or were slow. It is used
 * on its event loop only.
 */
final class NodeRotation {
  private static final long PATIENCE_MS = 2_000;
  private static final long AVOID_NANOS = Duration.ofSeconds(3).toNanos();
  private static final int TRIES_FOR_A_GOOD_NODE = 8;

  private final EventLoop loop;
  private final ClusterAccess access;
  private final boolean needMetadataFile;
  private final Connections connections;
  private final List<URI> nodes;
  private final long[] avoidUntilNanos;

  NodeRotation(EventLoop loop, ClusterAccess access, boolean needMetadataFile) {
    this.needMetadataFile = needMetadataFile;
    this.loop = loop;
    this.access = access;
    connections = new Connections(loop.parent(), access.nettyTls());
    nodes = access.nodes();
    avoidUntilNanos = new long[nodes.size()];
    Arrays.fill(avoidUntilNanos, System.nanoTime());
  }

  /**
   * One attempt. It fails on a timeout.
   *
   * @param etag of what the caller has already, or empty
   * @param waitS how long the node may wait for something newer
   */
  CompletableFuture<Reply> get(String path, String etag, int waitS) {
    int node = pick();
    URI origin = nodes.get(node);
    return connections
        .send(
            loop,
            origin,
            request(origin, path, etag, waitS),
            new ByteBuffer[0],
            PATIENCE_MS + 1_000L * waitS)
        .whenComplete(
            (reply, failure) -> {
              if (failure != null || reply.status() >= 500 || reply.status() == 429) {
                avoidUntilNanos[node] = System.nanoTime() + AVOID_NANOS;
              }
            });
  }

  private HttpRequest request(URI origin, String path, String etag, int waitS) {
    HttpRequest request = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, path);
    request.headers().set(HttpHeaderNames.HOST, origin.getRawAuthority());
    String authorization = Http.authorization(access.client().token().get());
    if (authorization != null) {
      request.headers().set(HttpHeaderNames.AUTHORIZATION, authorization);
    }
    if (!etag.isEmpty()) {
      request.headers().set(HttpHeaderNames.IF_NONE_MATCH, etag);
    }
    List<String> preferences = new ArrayList<>();
    if (waitS > 0) {
      preferences.add("wait=" + waitS);
    }
    if (!needMetadataFile) {
      preferences.add("no-metadata-file");
    }
    if (!preferences.isEmpty()) {
      request.headers().set("prefer", String.join(", ", preferences));
    }
    return request;
  }

  private int pick() {
    int node = 0;
    for (int i = 0; i < TRIES_FOR_A_GOOD_NODE; i++) {
      node = ThreadLocalRandom.current().nextInt(nodes.size());
      if (avoidUntilNanos[node] - System.nanoTime() <= 0) {
        break;
      }
    }
    return node;
  }
}
