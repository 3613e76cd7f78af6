package dev.firth.store;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The register of damaged objects that this process has found on the store. Used on the loop.
 *
 * <p>Code that meets damage throws a {@link DamagedException}, which stops it from writing or
 * deleting. It then registers the object in one of two ways. {@link #guard} stops the table's
 * writes, makes {@link Storage} refuse to swap the object, and repeats a check until it passes.
 * {@link #report} only tells the operator, and is for work that is safe while it fails and retries
 * by itself.
 */
public final class Damage {
  private static final Logger LOG = LoggerFactory.getLogger(Damage.class);

  /** A repaired table resumes well inside the 15 s, and a damaged one costs few requests. */
  private static final long RECHECK_MS = 1_000;

  /** Several times as long as a takeover or a route takes to try again. */
  private static final long REPORT_LASTS_MS = 10_000;

  /**
   * One damaged object.
   *
   * @param table null if the object belongs to no one table, or it is not known to which
   */
  public record Finding(String key, String problem, @Nullable TableName table) {}

  private record Subject(String key, @Nullable TableName table) {
    Finding finding(DamagedException damage) {
      return new Finding(key, damage.problem(), table);
    }
  }

  private record Report(DamagedException damage, long firstMs, long lastMs) {
    /** Work that has been overtaken finds its objects deleted, but does not come back for them. */
    boolean credible() {
      return !damage.isMissing() || lastMs - firstMs >= RECHECK_MS;
    }
  }

  private final Loop loop;
  private final Map<Subject, DamagedException> guarded = new LinkedHashMap<>();
  private final Map<Subject, Report> reported = new LinkedHashMap<>();

  /** What other nodes' work is held up by. It is only for telling clients. */
  private final Map<Subject, Report> heard = new LinkedHashMap<>();

  Damage(Loop loop) {
    this.loop = loop;
  }

  /**
   * Runs a check, and answers as it does. If it finds damage, the table takes no writes until a
   * repeat of the check finds none.
   *
   * @param table null if the check is of the store as a whole, whose damage stops every table
   */
  public <T> CompletableFuture<T> guard(
      @Nullable TableName table, Supplier<CompletableFuture<T>> check) {
    return run(check).whenComplete((_, error) -> found(table, error, check));
  }

  /** As {@link #guard}, for work that has failed already. Other errors than damage are ignored. */
  public <T> void found(
      @Nullable TableName table, @Nullable Throwable error, Supplier<CompletableFuture<T>> check) {
    if (damageIn(error) instanceof DamagedException damage) {
      Subject subject = new Subject(damage.key(), table);
      if (guarded.put(subject, damage) == null) {
        log(table, damage);
        recheck(subject, check);
      }
    }
  }

  /** Shows damage until it is no longer reported. Other errors are ignored. */
  public void report(@Nullable TableName table, @Nullable Throwable error) {
    if (damageIn(error) instanceof DamagedException damage) {
      forgetOldReports();
      Subject subject = new Subject(damage.key(), table);
      Report last = reported.get(subject);
      Report next = new Report(damage, last == null ? loop.nowMs() : last.firstMs(), loop.nowMs());
      reported.put(subject, next);
      if (next.credible() && (last == null || !last.credible())) {
        log(table, damage);
      }
    }
  }

  /** Takes another node's word for what {@link #holdingUp} a table is, while that is repeated. */
  public void hear(@Nullable TableName table, DamagedException damage) {
    forgetOldReports();
    heard.put(new Subject(damage.key(), table), new Report(damage, loop.nowMs(), loop.nowMs()));
  }

  public boolean stops(TableName table) {
    return stopping(table) != null;
  }

  /** Why a table takes no writes, or null if it does. */
  public @Nullable DamagedException stopping(TableName table) {
    if (guarded.isEmpty()) {
      return null;
    }
    for (Map.Entry<Subject, DamagedException> entry : guarded.entrySet()) {
      if (entry.getKey().table() == null || table.equals(entry.getKey().table())) {
        return entry.getValue();
      }
    }
    return null;
  }

  /**
   * Damage that work for this table keeps failing on, though it does not stop its writes.
   *
   * @param needed tells which keys the table depends on, of those that belong to no one table
   */
  public Optional<DamagedException> holdingUp(TableName table, Predicate<String> needed) {
    forgetOldReports();
    return Stream.concat(
            reported.entrySet().stream().filter(entry -> entry.getValue().credible()),
            heard.entrySet().stream())
        .filter(
            entry ->
                entry.getKey().table() == null
                    ? needed.test(entry.getKey().key())
                    : table.equals(entry.getKey().table()))
        .map(entry -> entry.getValue().damage())
        .findFirst();
  }

  /** Fails while this object is known to stop a table. */
  public void requireSound(String key) {
    guarded.forEach(
        (subject, damage) -> {
          if (subject.key().equals(key)) {
            throw damage;
          }
        });
  }

  /** Makes a change to an object, unless that or the whole store is known to be damaged. */
  <T> CompletableFuture<T> unlessDamaged(String key, Supplier<CompletableFuture<T>> change) {
    try {
      requireStoreSound();
      requireSound(key);
    } catch (FirthException e) {
      return CompletableFuture.failedFuture(e);
    }
    return change.get();
  }

  /** Fails while the store as a whole is in doubt, as nothing that it says then proves anything. */
  public void requireStoreSound() {
    guarded.forEach(
        (subject, damage) -> {
          if (subject.table() == null) {
            throw new FirthException(ErrorCode.UNAVAILABLE, damage.getMessage());
          }
        });
  }

  public List<Finding> findings() {
    forgetOldReports();
    List<Finding> all = new ArrayList<>();
    guarded.forEach((subject, damage) -> all.add(subject.finding(damage)));
    reported.forEach(
        (subject, report) -> {
          if (report.credible() && !guarded.containsKey(subject)) {
            all.add(subject.finding(report.damage()));
          }
        });
    // A failed checksum is reported first without its table, by the read itself.
    return all.stream()
        .filter(
            f ->
                f.table() != null
                    || all.stream().noneMatch(o -> o.table() != null && o.key().equals(f.key())))
        .toList();
  }

  private <T> void recheck(Subject subject, Supplier<CompletableFuture<T>> check) {
    Futures.on(
        loop.sleep(RECHECK_MS).thenCompose(_ -> guard(subject.table(), check)),
        _ -> clear(subject),
        error -> {
          boolean undecided =
              error instanceof FirthException e && e.code() == ErrorCode.UNAVAILABLE;
          if (undecided || (error instanceof DamagedException e && e.key().equals(subject.key()))) {
            recheck(subject, check);
          } else {
            clear(subject);
          }
        });
  }

  private void clear(Subject subject) {
    guarded.remove(subject);
    reported.keySet().removeIf(other -> other.key().equals(subject.key()));
    LOG.warn("{} is right again, or no longer needed", subject.key());
  }

  private void forgetOldReports() {
    Predicate<Report> old = report -> loop.nowMs() - report.lastMs() > REPORT_LASTS_MS;
    reported.values().removeIf(old);
    heard.values().removeIf(old);
  }

  private static void log(@Nullable TableName table, DamagedException damage) {
    LOG.error("{} (table: {})", damage.getMessage(), Objects.toString(table, "none or unknown"));
  }

  private static <T> CompletableFuture<T> run(Supplier<CompletableFuture<T>> check) {
    return Futures.done().thenCompose(_ -> check.get());
  }

  private static @Nullable DamagedException damageIn(@Nullable Throwable error) {
    return error != null && Futures.cause(error) instanceof DamagedException damage ? damage : null;
  }
}
