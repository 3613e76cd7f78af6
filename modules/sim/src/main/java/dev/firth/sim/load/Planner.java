package dev.firth.sim.load;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.sim.check.Bulk;
import dev.firth.sim.world.World;
import dev.firth.wire.TableName;

/**
 * Drives one import badly. Planners start again from nothing at any moment, several at a time, and
 * long after the end. Workers die, are doubled, and report twice or very late. Commits come too
 * early, and race aborts.
 */
public final class Planner {
  private static final int PASSES_AFTER_THE_END = 2;

  private final Clients clients;
  private final World world;
  private final Bulk bulk;
  private final String plan;
  private final double aborts;
  private int passesLeft = PASSES_AFTER_THE_END;
  private boolean over;

  public Planner(Clients clients, TableName table, boolean creates) {
    this(clients, table, creates, (int) clients.world().between(1, 4));
  }

  private Planner(Clients clients, TableName table, boolean creates, int parts) {
    this(
        clients, clients.ledger().newImport(parts * Worker.PART_ROWS), plan(table, parts, creates));
  }

  /** With a plan of the caller's own. */
  public Planner(Clients clients, Bulk bulk, String plan) {
    this.clients = clients;
    this.world = clients.world();
    this.bulk = bulk;
    this.plan = plan;
    this.aborts = world.oneOf(0.0, 0.0, 0.5);
    pass();
  }

  public static String plan(TableName table, int parts, boolean creates) {
    return "{\"table\": \"%s\", \"parts\": %d, %s}"
        .formatted(table, parts, creates ? "\"schema\": " + Rows.SCHEMA : "\"append\": true");
  }

  public boolean over() {
    return over;
  }

  private void pass() {
    if (!over || passesLeft-- > 0) {
      world.after(world.between(500, 6_000), this::pass);
      clients.api().imports("PUT", bulk.id(), plan, this::planned);
    }
  }

  private void planned(Api.Reply reply) {
    if (!reply.ok()) {
      // Its table is gone, or another import has taken the name.
      over = true;
      world.mark("an import cannot open");
      return;
    }
    JsonNode missing = reply.body().path("missing");
    if (told(reply)) {
      missing.forEach(part -> work(part.asInt(), reply.body()));
    }
    if (missing.isEmpty() || world.chance(0.2)) {
      close(missing.isEmpty() ? "commit" : world.chance(aborts) ? "abort" : "commit");
    }
    if (missing.isEmpty() && world.chance(aborts)) {
      world.mark("a commit races an abort");
      close("abort");
    }
  }

  private void work(int part, JsonNode status) {
    for (int copies = world.oneOf(1, 1, 2); copies > 0; copies--) {
      Worker worker = new Worker(clients, bulk, part, status);
      worker.write(
          report -> {
            for (int times = world.oneOf(0, 1, 1, 1, 1, 2); times > 0; times--) {
              long delayMs = world.chance(0.2) ? world.between(0, 15_000) : 0;
              world.after(delayMs, () -> worker.report(report, _ -> {}));
            }
          });
    }
  }

  private void close(String how) {
    clients
        .api()
        .imports(
            "POST",
            bulk.id() + "/" + how,
            "",
            reply -> {
              if (reply.ok()) {
                told(reply);
              } else if (reply.status() != 409) {
                world.fail("no wrong refusal", how + " of " + bulk.id() + " got " + reply);
              } else if (reply.body().toString().contains("Otherwise abort the import")) {
                world.mark("an import is refused by its table");
                close("abort");
              }
            });
  }

  /** Notes the state that an answer gives, and tells whether it is "open". */
  private boolean told(Api.Reply reply) {
    String state = reply.body().path("state").asText();
    clients.ledger().toldState(bulk, state);
    if (!state.equals("open")) {
      over = true;
      world.mark("an import is " + state);
    }
    return state.equals("open");
  }
}
