package dev.firth.imports;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.store.DamagedException;
import dev.firth.store.Storage;
import dev.firth.tables.ImportTables.State;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Tells a job that is run again under a new ID: it has the same table and fingerprint, or else the
 * same inputs, options, counts of rows, bounds of columns and, if nodes have read both, values. An
 * import claims that load before its commit, so of two only one passes.
 */
final class Loads {
  private static final String LOADS = "imports/loads/";

  private record Claim(int format, String id, @Nullable Long content) implements Versioned {}

  private final Storage storage;
  private final Records records;
  private final Function<Plan, CompletableFuture<Optional<Standing>>> standings;

  Loads(
      Storage storage,
      Records records,
      Function<Plan, CompletableFuture<Optional<Standing>>> standings) {
    this.storage = storage;
    this.records = records;
    this.standings = standings;
  }

  /** Fails with CONFLICT if another import has the load, unless it is meant to be repeated. */
  CompletableFuture<Void> claim(Standing open, Progress progress, boolean meant) {
    Plan plan = open.plan();
    byte[] load = describe(plan, progress);
    if (load == null || progress.sum(PartRecord::rows) == 0) {
      return Futures.done();
    }
    String key = LOADS + open.mark().table() + "/" + UUID.nameUUIDFromBytes(load);
    Claim own = new Claim(Versioned.FORMAT, plan.id(), content(plan, progress));
    // The shorter key is held by the first of these loads, for those whose values are not known.
    CompletableFuture<Optional<Standing>> exact =
        own.content() == null
            ? completedFuture(Optional.empty())
            : claim(key + "-" + HexFormat.of().toHexDigits(own.content()), null, own);
    return exact
        .thenCompose(same -> same.isPresent() ? completedFuture(same) : claim(key, null, own))
        .thenAccept(
            holder -> {
              if (holder.isPresent() && !meant) {
                throw new FirthException(
                    ErrorCode.CONFLICT,
                    "Import %s cannot commit: import %s, which is %s, loads the same inputs into table %s. To add them once more, commit with append (firth import --append). Otherwise abort the import"
                        .formatted(
                            plan.id(),
                            holder.get().plan().id(),
                            holder.get().stateText(),
                            plan.request().table()));
              }
            });
  }

  /** Null if nothing in the plan could show that it is a repeat. */
  private static byte @Nullable [] describe(Plan plan, Progress progress) {
    String fingerprint = plan.request().fingerprint();
    PinnedInputs inputs = plan.inputs();
    if (fingerprint != null) {
      return Json.write(fingerprint);
    } else if (inputs == null) {
      return null;
    }
    List<Long> rows = progress.parts().values().stream().map(PartRecord::rows).toList();
    long outline = progress.sum(part -> requireNonNullElse(part.outline(), 0L));
    return Json.write(List.of(inputs.digest(), plan.request().options(), rows, outline));
  }

  /** Null if a fingerprint decides, or if a part's worker has vouched for its pages. */
  private static @Nullable Long content(Plan plan, Progress progress) {
    boolean known =
        plan.request().fingerprint() == null
            && progress.parts().values().stream().allMatch(part -> part.content() != null);
    return known ? progress.sum(part -> requireNonNullElse(part.content(), 0L)) : null;
  }

  /** Answers with the other import that has the load. One that was aborted gives it up. */
  private CompletableFuture<Optional<Standing>> claim(
      String key, @Nullable String etag, Claim own) {
    return storage
        .swap(key, etag, Json.write(own))
        .thenApply(swap -> swap.current().orElseThrow(() -> DamagedException.missing(key)))
        .thenCompose(
            stored -> {
              Claim holder = Versioned.parse(stored, Claim.class);
              boolean otherValues =
                  holder.content() != null
                      && own.content() != null
                      && !holder.content().equals(own.content());
              return holder.id().equals(own.id()) || otherValues
                  ? completedFuture(Optional.empty())
                  : unlessAborted(holder.id())
                      .thenCompose(
                          other ->
                              other.isPresent()
                                  ? completedFuture(other)
                                  : claim(key, stored.etag(), own));
            });
  }

  private CompletableFuture<Optional<Standing>> unlessAborted(String id) {
    return records
        .findPlan(id)
        .thenCompose(plan -> plan.map(standings).orElse(completedFuture(Optional.empty())))
        .thenApply(found -> found.filter(other -> !other.is(State.ABORTED)));
  }
}
