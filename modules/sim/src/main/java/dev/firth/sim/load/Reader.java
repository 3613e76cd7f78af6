package dev.firth.sim.load;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.sim.check.Ledger;
import dev.firth.sim.world.SimStore;
import dev.firth.sim.world.World;
import dev.firth.wire.TableName;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Loads a table through any node, again and again. No load may be older than its own request. */
public final class Reader {
  private final Clients clients;
  private final World world;
  private final Ledger ledger;
  private final TableName name;
  private final boolean waits;
  private Api.@Nullable Reply last;
  private boolean stopped;

  /** One that {@code waits} asks for the version after the last that it got. */
  public Reader(Clients clients, TableName name, boolean waits) {
    this.waits = waits;
    this.clients = clients;
    this.world = clients.world();
    this.ledger = clients.ledger();
    this.name = name;
    load();
  }

  public void stop() {
    stopped = true;
  }

  private void load() {
    if (stopped) {
      return;
    }
    UUID before = ledger.tableNamed(name);
    long least = before == null ? 0 : ledger.version(before);
    String path = Admin.path(name) + (world.chance(0.8) ? "?snapshots=refs" : "");
    Consumer<Api.Reply> then =
        answer -> {
          Api.Reply reply = answer.status() == 304 && last != null ? last : answer;
          if (reply.ok()) {
            last = reply;
            judge(reply.body(), before, least);
          } else if (reply.status() != 404
              || (before != null && before.equals(ledger.tableNamed(name)))) {
            world.fail("P5 forward", name + " exists, but a reader got " + reply);
          }
          world.after(world.between(0, 3_000), this::load);
        };
    if (waits && last != null) {
      clients.api().awaitVersion(path, last.etag(), then);
    } else {
      clients.api().catalog("GET", path, "", then);
    }
  }

  private void judge(JsonNode loaded, @Nullable UUID before, long least) {
    JsonNode metadata = loaded.path("metadata");
    UUID table = UUID.fromString(metadata.path("table-uuid").asText());
    long version = metadata.path("last-sequence-number").asLong();
    String location = loaded.path("metadata-location").asText();
    if (!ledger.published(table) || version > ledger.version(table)) {
      world.fail("P5 whole", "a reader got version " + version + " of " + name + " too soon");
    } else if (before != null
        && (table.equals(before) ? version < least : !ledger.dropped(before))) {
      world.fail("P5 forward", "a reader got version " + version + " of " + name + " < " + least);
    } else if (!ledger.metadataWasStored(location.substring(SimStore.ROOT.length()))) {
      world.fail("P5 whole", "a reader was sent to " + location + ", which was never stored");
    }
  }
}
