package dev.firth.tables.catalog;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Timing;
import dev.firth.runtime.api.Access;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.runtime.api.ApiResponse;
import dev.firth.tables.Head;
import dev.firth.tables.ImportTables;
import dev.firth.tables.commit.Change;
import dev.firth.tables.commit.Context;
import dev.firth.tables.head.NextHead;
import dev.firth.tables.head.StoredHead;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One call that renames a view, or a table that takes no streams. It checks both heads and begins
 * the rename, which the next read of the source ends. That is undone if the target has changed
 * since its check, and then tried again.
 */
final class RenameCall {
  private static final int TRIES = 12;

  private final Context context;
  private final Namespaces namespaces;
  private final Sender sender;
  private final TableName from;
  private final TableName to;
  private final boolean ofView;
  private final boolean replaces;

  /** What had the source's name at the first try. A later try must not take its successor. */
  private @Nullable String uuid;

  RenameCall(
      Context context, Namespaces namespaces, ApiRequest request, Sender sender, boolean ofView) {
    request.access().requireAnywhere(Access.Scope.ADMIN);
    JsonNode body = Bodies.parseSmall(request);
    this.context = context;
    this.namespaces = namespaces;
    this.sender = sender;
    this.from = Bodies.identifier(body, "source");
    this.to = Bodies.identifier(body, "destination");
    this.ofView = ofView;
    this.replaces = !ofView && Boolean.parseBoolean(request.query().get("replace"));
    request.access().require(Access.Scope.ADMIN, from);
    request.access().require(Access.Scope.ADMIN, to);
    request
        .audit()
        .changing(
            ofView ? "rename view" : "rename table",
            from.toString(),
            List.of((replaces ? "replacing " : "to ") + to));
  }

  CompletableFuture<ApiResponse> run() {
    return namespaces
        .require(to.namespace())
        .thenCompose(_ -> context.heads().read(from))
        .thenCompose(source -> attempt(source, sender.once(source.head(), context.loop()), TRIES))
        .thenCompose(_ -> namespaces.ensure(to.namespace()))
        .thenApply(_ -> Bodies.NO_CONTENT);
  }

  private CompletableFuture<Head> attempt(StoredHead source, Change.Once once, int left) {
    Head head = source.head();
    if (once.isMadeIn(head.applied())) {
      return context.heads().marked(from, head);
    }
    requireSameSource(head);
    boolean importClosing = !ofView && hasMarkOfItsTable(head);
    if (left == 0) {
      throw new FirthException(
          ErrorCode.UNAVAILABLE,
          importClosing
              ? "An import into %s is still being recorded. Try again in a few minutes"
                  .formatted(from)
              : "%s or %s kept changing during the rename. Try again".formatted(from, to));
    }
    return (importClosing ? context.loop().sleep(2 * Timing.TRIP_MS) : begin(source, once))
        .thenCompose(_ -> context.heads().read(from))
        .thenCompose(next -> attempt(next, once, left - 1));
  }

  private void requireSameSource(Head head) {
    String found =
        ofView
            ? Json.read(ViewCalls.require(from, head).bytes(), JsonNode.class)
                .path("view-uuid")
                .asText()
            : requireAtRest(from, head, TableCalls.visible(from, head)).uuid().toString();
    if (uuid != null && !uuid.equals(found)) {
      throw refusal(ErrorCode.NOT_FOUND, "It was dropped or renamed meanwhile");
    }
    uuid = found;
  }

  /** An erasure finds a table's imports by their outcomes, which are stored before marks go. */
  private static boolean hasMarkOfItsTable(Head head) {
    Head.Table table = requireNonNull(head.table());
    return head.imports().values().stream().anyMatch(mark -> mark.table().equals(table.uuid()));
  }

  private CompletableFuture<Void> begin(StoredHead source, Change.Once once) {
    return sender
        .lifecycle()
        .afterDrop(to)
        .thenCompose(
            target ->
                requireRoom(target.head())
                    .thenCombine(sender.unfenced().get(), (_, _) -> target.head().counter()))
        .thenCompose(
            counter -> {
              sender.requireWaiting();
              NextHead next =
                  new NextHead(source.head())
                      .departing(context.loop().nonce(), once.id(), to, counter);
              return context.heads().swap(from, source, next);
            })
        .thenAccept(_ -> {})
        // Another copy of the request may have put the table there.
        .exceptionallyCompose(
            error ->
                context
                    .heads()
                    .read(from)
                    .thenCompose(
                        now ->
                            now.head().applied().has(once.id())
                                ? completedFuture(null)
                                : CompletableFuture.failedFuture(error)));
  }

  private CompletableFuture<Void> requireRoom(Head target) {
    if (target.view() != null) {
      throw refusal(ErrorCode.CONFLICT, "View already exists");
    }
    if (!(target.table() instanceof Head.Table table)) {
      return Futures.done();
    }
    if (!replaces || from.equals(to)) {
      throw refusal(ErrorCode.CONFLICT, "Table already exists");
    }
    return sender.lifecycle().requirePurgeable(to, requireAtRest(to, target, table));
  }

  /** Streams, open imports and erasures all hold a table by its name. */
  private Head.Table requireAtRest(TableName name, Head head, Head.Table table) {
    if (table.progress().buckets() > 0) {
      throw refusal(ErrorCode.INVALID, name + " takes streams. Give it another name with a view");
    }
    if (!table.erasures().isEmpty()) {
      throw refusal(
          ErrorCode.INVALID,
          "%s has the erasures %s under way. Wait for them, or cancel them"
              .formatted(name, table.erasures().keySet()));
    }
    head.imports()
        .forEach(
            (id, mark) -> {
              if (mark.state() == ImportTables.State.OPEN) {
                throw refusal(
                    ErrorCode.INVALID,
                    "%s has the open import %s. Commit it or abort it".formatted(name, id));
              }
            });
    return table;
  }

  private FirthException refusal(ErrorCode code, String reason) {
    return new FirthException(code, "Cannot rename %s to %s. %s".formatted(from, to, reason));
  }
}
