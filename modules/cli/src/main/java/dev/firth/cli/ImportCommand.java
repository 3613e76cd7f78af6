package dev.firth.cli;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.client.BulkImport;
import dev.firth.client.FirthClient;
import dev.firth.client.ImportStatus;
import dev.firth.importworker.Job;
import dev.firth.importworker.Load;
import dev.firth.importworker.Planner;
import dev.firth.importworker.input.ObjectStores;
import dev.firth.runtime.Json;
import dev.firth.wire.BadRow;
import dev.firth.wire.FirthException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "import",
    description = {
      "Imports files into a table, all in one version or not at all. Run it again to resume.",
      "Its subcommands are the same steps, for workers on many machines."
    })
final class ImportCommand implements Callable<Integer> {
  private static final Pattern SHARE = Pattern.compile("(\\d{1,9})/(\\d{1,9})");

  /** Each follows another import's commit, so about this many jobs can race and all finish. */
  private static final int REPLANS = 50;

  @Mixin JobArguments job = new JobArguments();
  @Mixin WorkOptions work = new WorkOptions();
  @Mixin WorkerAccess access = new WorkerAccess();
  @Mixin Output output = new Output();

  @Override
  public Integer call() throws IOException {
    Job wanted = job.job();
    try (FirthClient client = access.connect()) {
      ObjectStores stores = access.stores(client);
      Planner planner = new Planner(client, stores, access::note);
      Optional<Planner.Planned> planned = planner.plan(wanted);
      ImportStatus last = null;
      int plansLeft = REPLANS;
      while (planned.isPresent()) {
        if (last != null) {
          access.note(ImportText.describe(last));
        }
        String id = planned.get().status().id();
        boolean again = planned.get().leavesFiles();
        try {
          last = finish(client, stores, id, wanted.load());
        } catch (IOException | RuntimeException e) {
          again =
              e instanceof FirthException no
                  && plansLeft-- > 0
                  && planner.mayPlanAgain(wanted, id, no);
          if (!again) {
            access.note(
                "Import %1$s stopped. Run this again to resume it, or give it up: firth import abort %1$s"
                    .formatted(id));
            throw e;
          }
        }
        planned = again ? planner.plan(wanted) : Optional.empty();
      }
      if (last == null) {
        output.print(
            nothingNew(wanted), () -> "There are no new files for " + wanted.table() + ".");
      } else {
        print(output, last);
      }
    }
    return 0;
  }

  private ImportStatus finish(FirthClient client, ObjectStores stores, String id, Load load)
      throws IOException {
    BulkImport bulk = client.bulkImport(id);
    work.run(client, bulk, stores, _ -> true, access::note);
    return Planner.commit(bulk, load.mode() == Load.Mode.APPEND, load.discardStreamedRows());
  }

  private static JsonNode nothingNew(Job job) {
    return Json.MAPPER.createObjectNode().putNull("id").put("table", job.table()).put("rows", 0);
  }

  @Command(description = "Pins the inputs, splits them into parts, and prints the import's ID.")
  void plan(@Mixin JobArguments job, @Mixin WorkerAccess access, @Mixin Output output)
      throws IOException {
    Job wanted = job.job();
    try (FirthClient client = access.connect()) {
      Optional<ImportStatus> status =
          new Planner(client, access.stores(client), access::note).planWhole(wanted);
      access.note(status.map(ImportText::describe).orElse("There are no new files."));
      output.print(
          status.map(ImportStatus::json).orElseGet(() -> nothingNew(wanted)),
          () -> status.map(ImportStatus::id).orElse(""));
    }
  }

  @Command(description = "Does the parts that are missing, or some of them.")
  void work(
      @Parameters(paramLabel = "ID") String id,
      @Option(names = "--part", paramLabel = "N", split = ",", description = "Only these parts.")
          @Nullable List<Integer> parts,
      @Option(
              names = "--share",
              paramLabel = "I/N",
              description = "Only the parts of worker I, counted from 0, of N workers.")
          @Nullable String share,
      @Mixin WorkOptions work,
      @Mixin WorkerAccess access)
      throws IOException {
    IntPredicate shared = share(Objects.requireNonNullElse(share, "0/1"));
    try (FirthClient client = access.connect()) {
      BulkImport bulk = client.bulkImport(id);
      if (parts != null) {
        int count = bulk.status().parts();
        if (parts.stream().anyMatch(part -> part < 0 || part >= count)) {
          throw new IllegalArgumentException("Import " + id + " has the parts 0 to " + (count - 1));
        }
      }
      IntPredicate chosen = shared.and(part -> parts == null || parts.contains(part));
      work.run(client, bulk, access.stores(client), chosen, access::note);
    }
  }

  @Command(description = "Shows how far an import is, how long it has left, and why it stopped.")
  void status(@Parameters(paramLabel = "ID") String id, @Mixin NodeOptions node, @Mixin Output out)
      throws IOException {
    ask(node, id, BulkImport::status, out);
  }

  @Command(description = "Adds all the parts to the table, in one version.")
  void commit(
      @Parameters(paramLabel = "ID") String id,
      @Option(
              names = "--append",
              description = "Add to a table that has been loaded since the plan.")
          boolean append,
      @Option(
              names = "--discard-streamed-rows",
              description = "Let it replace rows that were streamed.")
          boolean discardStreamedRows,
      @Mixin NodeOptions node,
      @Mixin Output out)
      throws IOException {
    ask(node, id, bulk -> Planner.commit(bulk, append, discardStreamedRows), out);
  }

  @Command(name = "bad-rows", description = "Prints the rows that were set aside, as JSON Lines.")
  void badRows(@Parameters(paramLabel = "ID") String id, @Mixin NodeOptions node, @Mixin Output out)
      throws IOException {
    try (FirthClient client = FirthClient.connect(node.settings())) {
      BulkImport bulk = client.bulkImport(id);
      for (int part : bulk.status().partsWithBadRows()) {
        for (BadRow row : bulk.badRows(part)) {
          JsonNode json = Json.MAPPER.valueToTree(row);
          out.print(json, json::toString);
        }
      }
    }
  }

  @Command(description = "Gives an import up. Its files are deleted later.")
  void abort(@Parameters(paramLabel = "ID") String id, @Mixin NodeOptions node, @Mixin Output out)
      throws IOException {
    ask(node, id, BulkImport::abort, out);
  }

  @Command(description = "Lists the imports that are open, or were closed within about a day.")
  void list(@Mixin NodeOptions node, @Mixin Output out) throws IOException {
    try (FirthClient client = FirthClient.connect(node.settings())) {
      JsonNode listing =
          client.api().call("GET", "/api/imports?limit=9999", null, Duration.ofMinutes(1));
      JsonNode imports = listing.path("imports");
      out.print(
          listing,
          () ->
              imports.isEmpty()
                  ? "No imports."
                  : imports
                      .valueStream()
                      .map(one -> ImportText.line(new ImportStatus(one)))
                      .collect(Collectors.joining("\n")));
    }
  }

  private static void ask(
      NodeOptions node, String id, Function<BulkImport, ImportStatus> call, Output output)
      throws IOException {
    try (FirthClient client = FirthClient.connect(node.settings())) {
      print(output, call.apply(client.bulkImport(id)));
    }
  }

  private static IntPredicate share(String text) {
    Matcher share = SHARE.matcher(text);
    if (!share.matches() || Integer.parseInt(share.group(1)) >= Integer.parseInt(share.group(2))) {
      throw new IllegalArgumentException("--share is I/N with I below N, such as 0/200");
    }
    return part -> part % Integer.parseInt(share.group(2)) == Integer.parseInt(share.group(1));
  }

  private static void print(Output output, ImportStatus status) {
    output.print(status.json(), () -> ImportText.describe(status));
  }
}
