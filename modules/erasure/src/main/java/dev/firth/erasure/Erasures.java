package dev.firth.erasure;

import dev.firth.compaction.Context;
import dev.firth.compaction.FailedCompactionFiles;
import dev.firth.runtime.Gate;
import dev.firth.runtime.Json;
import dev.firth.runtime.Peers;
import dev.firth.runtime.api.ApiHandler;
import dev.firth.tables.Membership;
import dev.firth.tables.TableFiles.Version;
import dev.firth.tables.erasure.LiveTables;
import dev.firth.tables.erasure.TableErasures;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Runs the erasures of the tables that this node tends, and serves the calls about any table's. */
public final class Erasures {
  private static final String WAKE = "upkeep.erase";
  private static final long WAKE_MS = 1_000;

  /** Where a table's rows can be, apart from its data files. */
  public interface OtherCopies {
    /** The keys of all nodes' log segments and letters. Each is deleted once it is not needed. */
    CompletableFuture<List<String>> logs();

    /** False only if one of those objects is known to have none of a table's rows. */
    CompletableFuture<Boolean> mayHaveRows(String key, TableRef table);

    /**
     * Asks the nodes to delete the segments that a slow copy of a put has stored again after their
     * deletion. Unasked, they look for those only every ten minutes.
     */
    void sweepLogs();

    /** Removes the text of inputs from the records of a table's closed imports. */
    CompletableFuture<Void> redactImports(
        TableRef table,
        Supplier<CompletableFuture<List<String>>> openImports,
        Supplier<CompletableFuture<LiveTables>> liveTables);
  }

  private record Running(Set<String> ids, Gate rewriting) {}

  private final ErasureTools tools;
  private final Context context;
  private final Peers peers;
  private final ErasureApi api;
  private final Map<TableRef, Running> running = new HashMap<>();
  private boolean stopped;

  Erasures(
      Context context, TableErasures history, OtherCopies others, Peers peers, FileEraser eraser) {
    this.context = context;
    this.tools =
        new ErasureTools(context, history, others, eraser, new FailedCompactionFiles(context));
    this.peers = peers;
    this.api = new ErasureApi(context, history, this::wakeTender);
    peers.serve(
        WAKE, request -> wake(Json.read(request, TableName.class)).thenApply(_ -> new byte[0]));
  }

  /** A request's path is a table's name and, unless it lists them all, an erasure's ID. */
  public ApiHandler api() {
    return api;
  }

  FailedCompactionFiles leftovers() {
    return tools.leftovers();
  }

  void stop() {
    stopped = true;
    tools.leftovers().stop();
  }

  /** Starts those of a version's erasures that this node is not running yet. */
  void resume(Version version) {
    TableRef table = version.table().ref();
    for (String id : version.erasures().keySet()) {
      Running runs = running.computeIfAbsent(table, _ -> new Running(new HashSet<>(), new Gate(1)));
      if (runs.ids.add(id)) {
        new ErasureRun(
                tools,
                table,
                id,
                runs.rewriting,
                () -> !stopped && context.owners().tends(table.name().toString()))
            .run(
                () -> {
                  runs.ids.remove(id);
                  running.values().removeIf(others -> others.ids.isEmpty());
                });
      }
    }
  }

  /** If the call is lost, the tender finds the erasure at its next visit. */
  private void wakeTender(TableName name) {
    Membership owners = context.owners();
    var _ =
        owners
            .tender(name.toString())
            .filter(peer -> !peer.equals(owners.self()))
            .<CompletableFuture<?>>map(
                peer -> peers.call(peer.url(), WAKE, Json.write(name), WAKE_MS))
            .orElseGet(() -> wake(name));
  }

  private CompletableFuture<Void> wake(TableName name) {
    return context.files().current(name).thenAccept(found -> found.ifPresent(this::resume));
  }
}
