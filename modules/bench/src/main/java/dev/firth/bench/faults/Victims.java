package dev.firth.bench.faults;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.bench.model.FaultSchedule.Strike;
import dev.firth.bench.model.TableModel;
import dev.firth.client.Api;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Turns a fault's target into nodes.
 *
 * @param names the nodes' names, by index
 * @param busiest the table whose hot owner and committer are meant
 * @param last the name of the node that the last fault hit
 */
record Victims(
    List<String> names, TableModel busiest, Api api, Health health, AtomicReference<String> last) {
  List<Integer> of(Strike strike) {
    List<Integer> nodes = choose(strike);
    last.set(names.get(nodes.getLast()));
    return nodes;
  }

  private List<Integer> choose(Strike strike) {
    return switch (strike.fault().target()) {
      case HOT_OWNER ->
          named(strike, map -> map.path("buckets").path(busiest.hotBucket()).path("node"));
      case COMMITTER -> named(strike, map -> map.path("committer"));
      case HEIR -> heir(strike);
      case RANDOM -> random(strike, strike.fault().count());
      case THIRD -> random(strike, Math.ceilDiv(names.size(), 3));
      case ALL -> IntStream.range(0, names.size()).boxed().toList();
    };
  }

  private List<Integer> named(Strike strike, Function<JsonNode, JsonNode> nameIn) {
    JsonNode map = api.call("GET", "/api/tables/" + busiest.name() + "/buckets", null);
    int node = names.indexOf(nameIn.apply(map).asText());
    if (node < 0) {
      throw new IllegalStateException("The bucket map names no node for a fault to hit: " + map);
    }
    // Amid a takeover, the map still names the node that is down.
    return health.isUp(node) ? List.of(node) : heir(strike);
  }

  /**
   * Members lie on a ring in the order of their IDs. Once the last victim has left it, any will do.
   */
  private List<Integer> heir(Strike strike) {
    List<String> ring =
        api.get("/api/status")
            .path("members")
            .valueStream()
            .sorted(Comparator.comparing(member -> member.path("id").asText()))
            .map(member -> member.path("name").asText())
            .toList();
    int from = ring.indexOf(last.get());
    return IntStream.range(1, from < 0 ? 0 : ring.size())
        .map(step -> names.indexOf(ring.get((from + step) % ring.size())))
        .filter(health::isUp)
        .mapToObj(List::of)
        .findFirst()
        .orElseGet(() -> random(strike, 1));
  }

  /** Prefers nodes that no other fault holds, so that overlapping faults add up. */
  private List<Integer> random(Strike strike, int count) {
    List<Integer> up = new ArrayList<>();
    List<Integer> down = new ArrayList<>();
    for (int node = 0; node < names.size(); node++) {
      (health.isUp(node) ? up : down).add(node);
    }
    Collections.shuffle(up, new Random(strike.seed()));
    up.addAll(down);
    return List.copyOf(up.subList(0, count));
  }
}
