package dev.firth.imports;

import static dev.firth.imports.Jobs.json;
import static dev.firth.imports.Jobs.refused;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Inputs that come in pages act as the same inputs do in one array. */
class PagedInputsTest {
  private static final String FIRST = "[['/a', '/é,]'], null, 1.5]";
  private static final String SECOND = "[{'uri': '/b', 'size': 1}, '/c']";
  private static final JsonNode WHOLE =
      json("[['/a', '/é,]'], null, 1.5, {'uri': '/b', 'size': 1}, '/c']");

  private final Jobs jobs = new Jobs();
  private final TestNode node = jobs.node;

  @BeforeEach
  void planNight() {
    jobs.create("");
    plan("night", 5, pages(FIRST, SECOND));
  }

  @Test
  void eachPartGetsItsOwnInput() {
    for (int part = 0; part < 5; part++) {
      assertThat(node.ask("POST night/parts/" + part + "/attempts").get("input"))
          .isEqualTo(WHOLE.get(part));
    }
  }

  @Test
  void aRepeatMayCutItsPagesElsewhere() {
    node.ask("PUT night", Map.of("table", "fleet.history", "parts", 5, "inputs", WHOLE));
    refused(() -> plan("night", 5, pages(SECOND, FIRST)), "other inputs");
  }

  @Test
  void onePageIsNeverGivenForAll() {
    refused(() -> node.ask("GET night/inputs"), "a 'page' from 0 to 1");
    refused(() -> node.ask("GET night/inputs?page=2"), "a 'page' from 0 to 1");
    assertThat(node.ask("GET night/inputs?page=1").get("inputs")).isEqualTo(json(SECOND));
  }

  @Test
  void theTableRemembersTheFilesOfEveryPage() {
    commit("night", 5);
    JsonNode had =
        node.ask("POST fleet.history/loaded-files", json("{'files': ['/a', '/x', '/c']}"));
    assertThat(had.get("loaded")).isEqualTo(json("[0, 2]"));

    plan("next", 3, pages("['/x']", "[7]", "[['/y', '/c']]"));
    refused(() -> commit("next", 3), "1 of its files: /c.");
  }

  @Test
  void anAmendmentTakesPages() {
    jobs.work("night", 0, "a");
    node.ask("POST night/amend", Map.of("input_pages", pages(FIRST, "['/b']", "['/d']")));
    assertThat(node.ask("POST night/parts/4/attempts").path("input").asText()).isEqualTo("/d");
    refused(
        () -> node.ask("POST night/amend", Map.of("input_pages", pages(SECOND, FIRST))), "Part 0");
  }

  @Test
  void pagesThatDoNotMakeAPlanAreRefused() {
    refused(() -> plan("bad", 4, pages(FIRST, SECOND)), "one value for each part");
    refused(() -> plan("bad", 6, pages(FIRST, SECOND)), "one value for each part");
    refused(() -> plan("bad", 1, List.of()), "one value for each part");
    refused(() -> pages("[]"), "one value for each part");
    refused(() -> plan("bad", 1, List.of(new UUID(1, 2).toString())), "no page of inputs");
    refused(() -> plan("bad", 1, List.of("first")), "names that input-pages gave");
  }

  @Test
  void tooManyFilesAreRefusedBeforeAnyWork() {
    List<String> files = IntStream.range(0, 10_000).mapToObj(n -> "/" + n).toList();
    JsonNode page = node.ask("POST fleet.history/input-pages", Map.of("inputs", List.of(files)));
    int parts = InputScan.MAX_FILES / files.size() + 1;

    refused(
        () -> plan("huge", parts, Collections.nCopies(parts, page.path("page").asText())),
        "may name 2000000 files");
  }

  private List<String> pages(String... arrays) {
    return Stream.of(arrays)
        .map(array -> node.ask("POST fleet.history/input-pages", Map.of("inputs", json(array))))
        .map(answer -> answer.path("page").asText())
        .toList();
  }

  private void plan(String id, int parts, List<String> pages) {
    node.ask("PUT " + id, Map.of("table", "fleet.history", "parts", parts, "input_pages", pages));
  }

  private void commit(String id, int parts) {
    IntStream.range(0, parts).forEach(part -> jobs.work(id, part, "a"));
    node.ask("POST " + id + "/commit");
  }
}
