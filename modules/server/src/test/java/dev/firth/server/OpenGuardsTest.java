package dev.firth.server;

import static dev.firth.runtime.api.Access.Scope.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.firth.client.FirthClient;
import dev.firth.client.Rows;
import dev.firth.client.TableWriter;
import dev.firth.runtime.api.Access.Scope;
import dev.firth.server.auth.Tokens;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs in what tokens allow, and in how writes are refused. */
@Timeout(120)
class OpenGuardsTest {
  private static final Tokens TOKENS = new Tokens("a secret that is long enough for a test");

  /** Of sixteen buckets, these keys fall in different ones. */
  private static final String GOOD = "r1";

  private static final String BAD = "r2";

  private static TestCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    cluster = new TestCluster(1, TOKENS);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  @ExpectedToFail(
      value = "Only a node checks encoded rows, and it does so share by share",
      withExceptions = AssertionError.class)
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
  @ExpectedToFail(
      value = "Only a node counts nested values, and it does so share by share",
      withExceptions = AssertionError.class)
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
  @ExpectedToFail(
      value = "Only a node checks a token's key, and it does so share by share",
      withExceptions = AssertionError.class)
  void aJavaWriteWithAnotherRobotsRowIsRefusedWhole() {
    cluster.createTable("t.keys", 16);

    assertRefusedWhole(
        "t.keys",
        token(WRITE, "*", GOOD),
        writer -> writer.encode(List.of(Map.of("robot", GOOD), Map.of("robot", BAD))));
  }

  @Test
  @ExpectedToFail(
      value = "Encoded rows of an old schema are judged share by share",
      withExceptions = AssertionError.class)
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
      assertThat(writer.written(GOOD, List.of(id)))
          .as("whether a part was written, after %s", refusal)
          .containsExactly(false);
    } finally {
      // Closing reports the refusal once more.
      var _ = catchThrowable(client::close);
    }
  }

  private static String token(Scope scope, String tables, @Nullable String key) {
    return TOKENS.mint(Set.of(scope), List.of(tables), key, Instant.now().plusSeconds(600));
  }
}
