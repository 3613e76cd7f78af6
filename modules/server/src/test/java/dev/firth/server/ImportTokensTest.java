package dev.firth.server;

import static dev.firth.runtime.api.Access.Scope.IMPORT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.server.TestCluster.Reply;
import dev.firth.server.auth.Tokens;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What real tokens may do with imports, over HTTP. */
@Timeout(120)
class ImportTokensTest {
  private static final Tokens TOKENS = new Tokens("a secret that is long enough for a test");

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
  void aTokenThatMayOnlyImportOneTableMakesNoNamespace() throws Exception {
    assertThat(plan(token("fresh.t"), "fresh", "fresh.t").status()).isEqualTo(403);
    assertThat(cluster.sendAsNode("GET", "/iceberg/v1/namespaces", "").text())
        .doesNotContain("fresh");

    assertThat(plan(token("fresh.*"), "fresh", "fresh.t").status()).isLessThan(300);
  }

  @Test
  void aTokenCannotTellAnothersImportFromAFreeId() throws Exception {
    assertThat(plan(TOKENS.forNode(), "taken", "t.imported").status()).isLessThan(300);

    assertThat(status(token("t.imported"), "taken")).isEqualTo(200);
    assertThat(status(token("t.other"), "taken")).isEqualTo(404);
    assertThat(status(token("t.other"), "free")).isEqualTo(404);
  }

  @Test
  void aPageOfInputsNeedsATokenForItsTable() throws Exception {
    String page = "{\"inputs\": [1]}";
    assertThat(call(token("t.other"), "POST", "t.paged/input-pages", page).status()).isEqualTo(403);
    assertThat(call(token("t.paged"), "POST", "t.paged/input-pages", page).status()).isEqualTo(200);
  }

  private static int status(String token, String id) throws Exception {
    return call(token, "GET", id, "").status();
  }

  private static Reply plan(String token, String id, String table) throws Exception {
    String plan =
        """
        {"table": "%s", "parts": 1, "schema": {"type": "struct", "fields": [
          {"id": 1, "name": "n", "type": "long", "required": false}]}}"""
            .formatted(table);
    return call(token, "PUT", id, plan);
  }

  private static Reply call(String token, String method, String id, String body) throws Exception {
    return cluster.send(0, method, "/api/imports/" + id, body, "Authorization", "Bearer " + token);
  }

  private static String token(String tables) {
    return TOKENS.mint(Set.of(IMPORT), List.of(tables), null, Instant.now().plusSeconds(600));
  }
}
