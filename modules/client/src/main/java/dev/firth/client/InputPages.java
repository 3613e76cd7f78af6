package dev.firth.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Sends inputs that are too long for one request ahead of it, in pages. */
final class InputPages {
  private static final int PAGE_BYTES = 4 << 20;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private InputPages() {}

  /** The body of a plan or an amendment, with the names of pages in the place of long inputs. */
  static JsonNode sendAhead(Api api, Supplier<String> table, ObjectNode body) {
    List<ArrayNode> pages = new ArrayList<>();
    long room = 0;
    for (JsonNode input : body.path("inputs")) {
      int bytes = input.toString().getBytes(UTF_8).length + 1;
      if (bytes > room) {
        pages.add(body.arrayNode());
        room = PAGE_BYTES;
      }
      pages.get(pages.size() - 1).add(input);
      room -= bytes;
    }
    if (pages.size() < 2) {
      return body;
    }
    String path = "/api/imports/" + Api.segment(table.get()) + "/input-pages";
    ObjectNode paged = body.objectNode().setAll(body);
    paged.remove("inputs");
    ArrayNode names = paged.putArray("input_pages");
    for (ArrayNode page : pages) {
      names.add(api.call("POST", path, Map.of("inputs", page), TIMEOUT).path("page"));
    }
    return paged;
  }
}
