package dev.firth.server;

import static dev.firth.runtime.api.Access.Scope.WRITE;
import static dev.firth.server.TestCluster.row;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.firth.client.FirthClient;
import dev.firth.client.Rows;
import dev.firth.client.TableWriter;
import dev.firth.client.UsedIds;
import dev.firth.server.auth.Tokens;
import dev.firth.wire.Home;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A write of several keys that is refused for some of its rows leaves none of them behind. */
@Timeout(120)
class WholeWriteTest {
  private static final Tokens TOKENS = new Tokens("a secret that is long enough for a test");

  /** Of sixteen buckets, these keys fall in different ones. */
  private static final String GOOD = "r1";

  private static final String BAD = "r2";

  private static TestCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    cluster = new TestCluster(2, TOKENS);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aUsedIdThatOneBucketNoticesAddsRowsToNoOther() throws Exception {
    cluster.createTable("t.reused", 16);
    List<String> keys = IntStream.range(0, 40).mapToObj(n -> "k" + n).toList();
    String rows = keys.stream().map(key -> row(key, 2)).collect(Collectors.joining());
    try (FirthClient client = cluster.client(0, TOKENS.forNode())) {
      TableWriter writer = client.table("t.reused");
      int used =
          writer.write("w:1", List.of(Map.of("robot", "k0"))).join().parts().getFirst().bucket();

      TestCluster.Reply reply;
      do {
        reply =
            cluster.write(
                1, "t.reused", "w:1", rows, "Authorization", "Bearer " + TOKENS.forNode());
      } while (reply.status() == 503);

      assertThat(reply.text()).contains("id_reused").doesNotContain("were written");
      for (String key : keys) {
        int bucket = writer.layout().bucketOf(key);
        int home = Home.of("w:1", Home.KeyText.STRING, 16);
        assertThat(UsedIds.of(writer, key, List.of("w:1")))
            .containsExactly(bucket == used || bucket == home);
      }
    }
  }

  @Test
  void aDuplicatePartDoesNotLetALaterOneOfARefusedJavaWriteIn() {
    cluster.createTable("t.partly", 16);
    FirthClient client = cluster.client(0, TOKENS.forNode());
    try {
      TableWriter writer = client.table("t.partly");
      Map<String, ?> same = Map.of("robot", keyIn(writer, 0));
      String changed = keyIn(writer, 1);
      String added = keyIn(writer, 2);
      for (int n = 0; n < 8; n++) {
        String id = "w:" + n;
        writer.write(id, List.of(same, Map.of("robot", changed))).join();
        List<Map<String, ?>> rows =
            new ArrayList<>(Collections.nCopies(200_000, Map.of("robot", added, "value", 1)));
        rows.addAll(List.of(same, Map.of("robot", changed, "value", 1)));

        assertThat(catchThrowable(() -> writer.write(id, rows).join()))
            .hasMessageContaining("used for other rows");
        writer.write("after:" + n, List.of(Map.of("robot", added))).join();
        assertThat(UsedIds.of(writer, added, List.of(id))).containsExactly(false);
      }
    } finally {
      var _ = catchThrowable(client::close);
    }
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void afterADoublingOnlyTheVerySameRowsAreARetry(boolean java, boolean retry) throws Exception {
    String name = "parted_" + java + "_" + retry;
    cluster.createTable("t." + name, 16);
    cluster.createTable("t.like_" + name, 32);
    FirthClient client = cluster.client(0, TOKENS.forNode());
    try {
      TableWriter doubled = client.table("t.like_" + name);
      List<String> keys = Stream.of(0, 16, 1).map(bucket -> keyIn(doubled, bucket)).toList();
      TableWriter writer = client.table("t." + name);
      writer.write("w@0:1", rows(keys.subList(0, 2), 1)).join();
      String update =
          """
          {"requirements": [], "updates": [{"action": "set-properties", "updates": {"firth.buckets": "32"}}]}
          """;
      assertThat(
              cluster
                  .sendAsNode("POST", "/iceberg/v1/namespaces/t/tables/" + name, update)
                  .status())
          .isEqualTo(200);

      List<String> sent = retry ? keys.subList(0, 2) : keys;
      boolean taken;
      if (java) {
        taken = catchThrowable(() -> writer.write("w@0:1", rows(sent, 1)).join()) == null;
      } else {
        String body = sent.stream().map(key -> row(key, 1)).collect(Collectors.joining());
        TestCluster.Reply reply;
        do {
          reply =
              cluster.write(
                  1, "t." + name, "w@0:1", body, "Authorization", "Bearer " + TOKENS.forNode());
        } while (reply.status() == 503);
        taken = reply.status() == 200;
      }

      assertThat(taken).isEqualTo(retry);
      assertThat(UsedIds.of(writer, keys.getLast(), List.of("w@0:1"))).containsExactly(false);
    } finally {
      var _ = catchThrowable(client::close);
    }
  }

  private static List<Map<String, Object>> rows(List<String> keys, int value) {
    return keys.stream().map(key -> Map.<String, Object>of("robot", key, "value", value)).toList();
  }

  private static String keyIn(TableWriter writer, int bucket) {
    return Stream.iterate(0, n -> n + 1)
        .map(n -> "k" + n)
        .filter(key -> writer.layout().bucketOf(key) == bucket)
        .findFirst()
        .orElseThrow();
  }

  @Test
  void aJavaWriteWithAMalformedPartIsRefusedWhole() {
    cluster.createTable("t.encoded", 16);

    assertRefusedWhole(
        "t.encoded",
        TOKENS.forNode(),
        writer -> {
          Rows.Part good = writer.encode(List.of(Map.of("robot", GOOD))).parts().getFirst();
          Rows.Part one = writer.encode(List.of(Map.of("robot", BAD))).parts().getFirst();
          Rows.Part miscounted = new Rows.Part(one.bucket(), 2, one.bytes());
          return Rows.encoded(writer.layout(), List.of(good, miscounted));
        });
  }

  @Test
  void aJavaWriteWithTooManyNestedValuesIsRefusedWhole() {
    try (FirthClient client = cluster.client(0, TOKENS.forNode())) {
      client.catalog().createTable("t.nested", "robot string not null, v list<int>", "robot", 16);
    }
    Map<String, ?> huge = Map.of("robot", BAD, "v", Collections.nCopies(9_000_000, null));

    assertRefusedWhole(
        "t.nested",
        TOKENS.forNode(),
        writer -> writer.encode(List.of(Map.of("robot", GOOD), huge)));
  }

  @Test
  void aJavaWriteWithAnotherRobotsRowIsRefusedWhole() {
    cluster.createTable("t.keys", 16);

    assertRefusedWhole(
        "t.keys",
        TOKENS.mint(Set.of(WRITE), List.of("*"), GOOD, Instant.now().plusSeconds(600)),
        writer -> writer.encode(List.of(Map.of("robot", GOOD), Map.of("robot", BAD))));
  }

  @Test
  void aJavaWriteWithAnEncodedValueForADroppedColumnIsRefusedWhole() throws Exception {
    cluster.createTable("t.dropped", 16);
    Rows old;
    try (FirthClient client = cluster.client(0, TOKENS.forNode())) {
      TableWriter writer = client.table("t.dropped");
      old = writer.encode(List.of(Map.of("robot", GOOD), Map.of("robot", BAD, "value", 1)));
    }
    cluster.changeSchema("t", "dropped", schema -> schema.withArrayProperty("fields").remove(1));

    assertRefusedWhole("t.dropped", TOKENS.forNode(), _ -> Rows.encoded(old.layout(), old.parts()));
  }

  private static void assertRefusedWhole(
      String table, String token, Function<TableWriter, Rows> rows) {
    String id = GOOD + ":1";
    FirthClient client = cluster.client(0, token);
    try {
      TableWriter writer = client.table(table);
      Throwable refusal = catchThrowable(() -> writer.write(id, rows.apply(writer)).join());

      assertThat(refusal).isNotNull();
      assertThat(UsedIds.of(writer, GOOD, List.of(id)))
          .as("whether a part was written, after %s", refusal)
          .containsExactly(false);
      writer.write(GOOD + ":2", List.of(Map.of("robot", GOOD))).join();
      assertThat(UsedIds.of(writer, GOOD, List.of(id))).containsExactly(false);
    } finally {
      // Closing reports the refusal once more.
      var _ = catchThrowable(client::close);
    }
  }
}
