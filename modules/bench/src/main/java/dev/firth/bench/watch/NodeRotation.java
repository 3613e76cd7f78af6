package dev.firth.bench.watch;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLongArray;

/** Sends each request to a random node, avoiding those that lately failed or were slow. */
final class NodeRotation {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final long AVOID_NANOS = Duration.ofSeconds(3).toNanos();
  private static final int TRIES_FOR_A_GOOD_NODE = 8;

  private final HttpClient http;
  private final List<URI> nodes;
  private final AtomicLongArray avoidUntilNanos;

  NodeRotation(HttpClient http, List<URI> nodes) {
    this.http = http;
    this.nodes = nodes;
    avoidUntilNanos = new AtomicLongArray(nodes.size());
    for (int node = 0; node < nodes.size(); node++) {
      avoidUntilNanos.set(node, System.nanoTime());
    }
  }

  /** One attempt. It fails on a timeout, and on an answer that says to try again. */
  HttpResponse<byte[]> get(String path, HttpRequest.Builder request)
      throws IOException, InterruptedException {
    int node = pick();
    try {
      HttpResponse<byte[]> response =
          http.send(
              request.uri(nodes.get(node).resolve(path)).timeout(TIMEOUT).build(),
              HttpResponse.BodyHandlers.ofByteArray());
      if (response.statusCode() >= 500 || response.statusCode() == 429) {
        throw new IOException(nodes.get(node) + " answered " + response.statusCode());
      }
      return response;
    } catch (IOException e) {
      avoidUntilNanos.set(node, System.nanoTime() + AVOID_NANOS);
      throw e;
    }
  }

  private int pick() {
    int node = 0;
    for (int i = 0; i < TRIES_FOR_A_GOOD_NODE; i++) {
      node = ThreadLocalRandom.current().nextInt(nodes.size());
      if (avoidUntilNanos.get(node) - System.nanoTime() <= 0) {
        break;
      }
    }
    return node;
  }
}
