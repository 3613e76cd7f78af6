package dev.firth.sim.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.runtime.Json;
import dev.firth.sim.world.Host;
import dev.firth.sim.world.Request;
import dev.firth.sim.world.SimStore;
import dev.firth.sim.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the nodes whose records are frozen although no fault has struck them. */
final class Depositions implements SimStore.Observer {
  private final World world;
  private final Map<String, Host> writers = new HashMap<>();
  private final Set<Host> struck = new HashSet<>();
  private final List<String> healthy = new ArrayList<>();

  Depositions(World world) {
    this.world = world;
  }

  void struck(Host host) {
    struck.add(host);
  }

  boolean wasStruck(Host host) {
    return struck.contains(host);
  }

  List<String> healthy() {
    return List.copyOf(healthy);
  }

  @Override
  public void changed(Request cause, String key, byte @Nullable [] old, byte @Nullable [] now) {
    if (!key.startsWith("nodes/") || now == null || cause.from() == null) {
      return;
    }
    if (old == null) {
      writers.put(key, cause.from());
    } else if (Json.read(now, JsonNode.class).path("state").asText().equals("FROZEN")
        && writers.remove(key) instanceof Host host
        && !struck.contains(host)) {
      healthy.add("%s by %s at %.1f s".formatted(host, cause.from(), world.nowMs() / 1e3));
    }
  }
}
