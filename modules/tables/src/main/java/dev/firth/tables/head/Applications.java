package dev.firth.tables.head;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.EnvironmentContext;
import org.apache.iceberg.Snapshot;
import org.jspecify.annotations.Nullable;

/**
 * What engines' applications have reported about their scans of a table. A commit does not say
 * which version its statement read, but it names the same application as those reports do.
 */
public record Applications(@JsonValue List<Application> all) {
  public static final Applications NONE = new Applications(List.of());

  private static final int MAX_APPLICATIONS = 32;
  private static final int MAX_COPIES = 16;
  private static final String MERGE_INSERTED = "spark.merge-into.num-target-rows-inserted";
  private static final Pattern BEFORE_4_1 = Pattern.compile("(3|4\\.0)\\.");

  /**
   * Versions are given by their sequence numbers.
   *
   * @param oldest the oldest version that it has scanned
   * @param copies the version of each copy-on-write statement that has not committed, in order
   * @param holdsUntilMs until when a statement of it keeps files from being rewritten
   * @param knownUntilMs when no statement that it has reported can still be running
   */
  public record Application(
      String id, long oldest, List<Long> copies, long holdsUntilMs, long knownUntilMs) {
    private Application with(Scan scan, long nowMs) {
      return new Application(
          id,
          Math.min(oldest, scan.sequence()),
          scan.copies()
              ? Stream.concat(copies.stream(), Stream.of(scan.sequence()))
                  .sorted()
                  .skip(copies.size() < MAX_COPIES ? 0 : 1)
                  .toList()
              : copies,
          renew(holdsUntilMs, nowMs, scan.holdMs()),
          renew(knownUntilMs, nowMs, 2 * scan.longestMs()));
    }

    /** A commit does not name its statement, so it uses up the copy that would permit the most. */
    private Application afterCommit() {
      return new Application(
          id, oldest, copies.subList(0, Math.max(0, copies.size() - 1)), 0, knownUntilMs);
    }

    private static long renew(long untilMs, long nowMs, long ms) {
      return Math.max(0, untilMs - nowMs) >= ms / 2 ? untilMs : nowMs + ms;
    }
  }

  /**
   * A reported scan.
   *
   * @param copies whether it reads whole rows and their files' names, in order to rewrite the files
   * @param holdMs how long to keep files from being rewritten, unless its application commits
   * @param longestMs how long its statement can run
   */
  public record Scan(
      String application, long sequence, boolean copies, long holdMs, long longestMs) {}

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public Applications {
    all = List.copyOf(all);
  }

  /** The application that made a snapshot. */
  public Optional<Application> of(Snapshot snapshot, long nowMs) {
    return known(nowMs).filter(one -> one.id().equals(idOf(snapshot))).findAny();
  }

  /** Of too many applications, one that only queries is forgotten first. */
  public Applications with(Scan scan, long nowMs) {
    List<Application> next = new ArrayList<>(known(nowMs).toList());
    if (next.stream().noneMatch(one -> one.id().equals(scan.application()))) {
      if (next.size() >= MAX_APPLICATIONS) {
        next.remove(
            Collections.min(
                next,
                Comparator.comparing((Application one) -> !one.copies().isEmpty())
                    .thenComparingLong(Application::knownUntilMs)));
      }
      next.add(new Application(scan.application(), scan.sequence(), List.of(), 0, 0));
    }
    return new Applications(next).change(scan.application(), one -> one.with(scan, nowMs));
  }

  public Applications after(Snapshot committed) {
    return isPlainAppend(committed) ? this : change(idOf(committed), Application::afterCommit);
  }

  /**
   * A MERGE that only inserts is an append too. Only from 4.1 on does Spark mark it with counts.
   */
  private static boolean isPlainAppend(Snapshot snapshot) {
    return DataOperations.APPEND.equals(snapshot.operation())
        && !snapshot.summary().containsKey(MERGE_INSERTED)
        && !BEFORE_4_1
            .matcher(snapshot.summary().getOrDefault(EnvironmentContext.ENGINE_VERSION, ""))
            .lookingAt();
  }

  private Stream<Application> known(long nowMs) {
    return all.stream().filter(one -> one.knownUntilMs() >= nowMs);
  }

  private Applications change(@Nullable String id, UnaryOperator<Application> change) {
    return new Applications(
        all.stream().map(one -> one.id().equals(id) ? change.apply(one) : one).toList());
  }

  private static @Nullable String idOf(Snapshot snapshot) {
    return snapshot.summary() == null ? null : snapshot.summary().get(CatalogProperties.APP_ID);
  }
}
