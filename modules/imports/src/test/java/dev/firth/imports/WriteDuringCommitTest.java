package dev.firth.imports;

import static dev.firth.imports.Jobs.json;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** {@code firth write} sends a file that an import has planned. Only one of them may go on. */
class WriteDuringCommitTest {
  private static final String ALIASES = "'aliases': ['content']";

  private final Jobs jobs = new Jobs();

  @BeforeEach
  void planTheImport() {
    jobs.create(", 'properties': {'firth.bucket-key': 'day'}");
    jobs.prepare("night", "'inputs': [{'uri': '/log', 'size': 5, " + ALIASES + "}]", "mon");
  }

  @Test
  void aWriteBeforeTheCommitStopsIt() {
    assertThat(writeGoesOn()).isTrue();

    Jobs.refused(() -> jobs.node.ask("POST night/commit"), "has already had");
  }

  @Test
  @ExpectedToFail(
      value = "A write's notes are not swapped with the head",
      withExceptions = AssertionError.class)
  void aWriteDuringTheCommitStopsItOrIsStopped() {
    CompletableFuture<Void> pause = jobs.node.store.holdWrites("catalog/tables/");
    CompletableFuture<JsonNode> commit = jobs.node.start("POST night/commit", "");
    jobs.loop.advance(4_000);

    boolean written = writeGoesOn();
    pause.complete(null);
    jobs.loop.advance(30_000);

    assertThat(written && commit.state() == Future.State.SUCCESS).as("both load it").isFalse();
  }

  private boolean writeGoesOn() {
    JsonNode file = json("{" + ALIASES + "}");
    boolean isNew =
        jobs.node.ask("POST fleet.history/find-sent-files", file).path("aliases").isEmpty();
    if (isNew) {
      jobs.node.ask("POST fleet.history/sent-files", file);
    }
    return isNew;
  }
}
