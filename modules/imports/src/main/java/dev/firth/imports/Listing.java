package dev.firth.imports;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.firth.imports.Records.Pending;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Gate;
import dev.firth.runtime.Json;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.store.DamagedException;
import dev.firth.tables.ImportTables.State;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Lists the imports that are open or closed within about a day: open ones first, then the newest.
 */
final class Listing {
  /** How many plans are read at once. One can take a megabyte. */
  static final int PLANS = 64;

  /** How many imports' states are read at once. Each takes several trips, and little memory. */
  static final int STATES = 256;

  private final Records records;
  private final Tallies tallies;
  private final Lifecycle lifecycle;
  private final Status status;
  private final Amendments amendments;
  private final OpenImports open;
  private final Gate planReads = new Gate(PLANS);
  private final Gate stateReads = new Gate(STATES);

  Listing(
      Records records,
      Tallies tallies,
      Lifecycle lifecycle,
      Status status,
      Amendments amendments,
      OpenImports open) {
    this.open = open;
    this.amendments = amendments;
    this.status = status;
    this.records = records;
    this.tallies = tallies;
    this.lifecycle = lifecycle;
  }

  CompletableFuture<ObjectNode> list(ApiRequest request, int limit) {
    return records
        .pending()
        .thenCompose(all -> open.among(all).thenApply(found -> inOrder(all, found)))
        .thenCompose(ids -> visible(ids, request, limit + 1, new ArrayList<>()))
        .thenCompose(
            plans ->
                Futures.map(
                        plans.stream().limit(limit).toList(),
                        p -> inTurn(stateReads, request, () -> entry(p)))
                    .thenApply(
                        entries -> {
                          ObjectNode answer = Json.MAPPER.createObjectNode();
                          ArrayNode shown = answer.putArray("imports");
                          entries.forEach(entry -> entry.ifPresent(shown::add));
                          return answer.put("more", plans.size() > limit);
                        }));
  }

  private static List<String> inOrder(List<Pending> all, List<OpenImport> open) {
    Set<String> first = open.stream().map(OpenImport::id).collect(Collectors.toSet());
    return all.stream()
        .sorted(
            Comparator.comparing((Pending one) -> first.contains(one.id()))
                .thenComparingLong(Pending::touchedMs)
                .reversed())
        .map(Pending::id)
        .toList();
  }

  /** Reads plans, in order, until it has found enough that the caller may see. */
  private CompletableFuture<List<Plan>> visible(
      List<String> ids, ApiRequest request, int enough, List<Plan> found) {
    if (ids.isEmpty() || found.size() >= enough) {
      return completedFuture(found);
    }
    int count = Math.min(ids.size(), Math.max(PLANS, enough));
    return Futures.map(
            ids.subList(0, count),
            id ->
                inTurn(
                    planReads,
                    request,
                    () ->
                        records
                            .findPlan(id)
                            .thenApply(plan -> plan.map(Plan::brief))
                            .exceptionallyCompose(Listing::noneIfDamaged)))
        .thenCompose(
            plans -> {
              plans.stream()
                  .flatMap(Optional::stream)
                  .filter(plan -> plan.visibleTo(request.access()))
                  .forEach(found::add);
              return visible(ids.subList(count, ids.size()), request, enough, found);
            });
  }

  /** A caller that gives up asks again, and must not then wait behind its own first call. */
  private static <T> CompletableFuture<T> inTurn(
      Gate reads, ApiRequest request, Supplier<CompletableFuture<T>> read) {
    return reads.run(
        1,
        () -> {
          request.requireAwaited();
          return read.get();
        });
  }

  private CompletableFuture<Optional<ObjectNode>> entry(Plan plan) {
    return lifecycle
        .findMark(plan)
        .thenCompose(
            found ->
                found
                    .map(mark -> describe(new Standing(plan, mark, null)))
                    .orElseGet(Listing::none))
        .exceptionallyCompose(Listing::noneIfDamaged);
  }

  /** Its state cannot be known. Calls on the import name the object, and so does the status. */
  static <T> CompletableFuture<Optional<T>> noneIfDamaged(Throwable error) {
    return Futures.cause(error) instanceof DamagedException
        ? none()
        : CompletableFuture.failedFuture(error);
  }

  private CompletableFuture<Optional<ObjectNode>> describe(Standing now) {
    ObjectNode brief = Status.brief(now);
    return now.is(State.COMMITTED)
        ? badRows(now.plan())
            .thenApply(bad -> Optional.of(brief.putPOJO("missing", List.of()).put("bad_rows", bad)))
        : tallies
            .of(now.plan())
            .thenCompose(
                tally ->
                    status.withActivity(
                        brief
                            .putPOJO("missing", tally.missing())
                            .put("bad_rows", tally.sum(Tally.Count::badRows)),
                        now,
                        tally))
            .thenApply(Optional::of);
  }

  /** The parts' records are read only if they were allowed any. */
  private CompletableFuture<Long> badRows(Plan plan) {
    return amendments
        .read(plan)
        .thenCompose(
            amendment ->
                amendment.maxBadRows() == 0
                    ? completedFuture(0L)
                    : tallies.of(plan).thenApply(parts -> parts.sum(Tally.Count::badRows)));
  }

  private static <T> CompletableFuture<Optional<T>> none() {
    return completedFuture(Optional.empty());
  }
}
