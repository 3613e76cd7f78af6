package dev.firth.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.wire.Frames;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A client shows its cluster's tag to other nodes. All the stores here go by one name. */
@Timeout(120)
class ClusterTagTest {
  private static TestCluster own;
  private static String tag;

  @BeforeAll
  static void start() throws Exception {
    own = new TestCluster(2, null);
    HttpRequest request = HttpRequest.newBuilder(URI.create(own.url(0) + "/api/tables")).build();
    try (HttpClient http = HttpClient.newHttpClient()) {
      var headers = http.send(request, BodyHandlers.discarding()).headers();
      tag = headers.firstValue(Frames.CLUSTER_HEADER).orElseThrow();
    }
  }

  @AfterAll
  static void stop() {
    own.close();
  }

  @Test
  void onlyItsOwnClusterTakesIt() throws Exception {
    try (TestCluster other = new TestCluster(1, null)) {
      assertThat(status(own, 1)).isEqualTo(200);
      assertThat(status(other, 0)).isEqualTo(503);
    }
  }

  @Test
  @ExpectedToFail(
      value = "A later copy under the same endpoint, bucket and prefix has all that the tag names",
      withExceptions = AssertionError.class)
  void aCopyOfTheSameNameRefusesIt() throws Exception {
    try (TestCluster copy = own.copy()) {
      assertThat(status(copy, 0)).isEqualTo(503);
    }
  }

  private static int status(TestCluster cluster, int node) throws Exception {
    return cluster.send(node, "GET", "/health", "", Frames.CLUSTER_HEADER, tag).status();
  }
}
