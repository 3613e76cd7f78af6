package dev.firth.tables;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.Snapshot;
import org.jspecify.annotations.Nullable;

/** What engines' applications have reported about their scans of a table. */
public record Applications(@JsonValue List<Application> all) {
  public static final Applications NONE = new Applications(List.of());

  private static final int MAX_APPLICATIONS = 256;
  private static final int MAX_LOADS = 8;

  /** Stands for the ID of a load that had no token. */
  public static final String UNNAMED_LOAD = "";

  /** The ID of the entry that stands for all the applications that there was no room for. */
  private static final String OTHERS = "";

  /**
   * One application. A scan of {@code _file} is taken for the start of a statement that changes
   * rows, which keeps files from being rewritten until it commits.
   *
   * @param oldest the sequence number of the oldest version that it has scanned
   * @param readers the IDs of the latest loads through which it may have read rows
   * @param deleters those of the loads through which it is running a DELETE or a TRUNCATE
   * @param loads until when each such statement holds, by the ID of its load
   * @param holdsUntilMs the same for all its statements whose loads are not known
   * @param knownUntilMs when no statement that it has reported can still be running
   */
  public record Application(
      String id,
      long oldest,
      List<String> readers,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> deleters,
      Map<String, Long> loads,
      long holdsUntilMs,
      long knownUntilMs) {
    public Application {
      readers = List.copyOf(requireNonNullElse(readers, List.of()));
      deleters = List.copyOf(requireNonNullElse(deleters, List.of()));
      loads = new TreeMap<>(requireNonNullElse(loads, Map.of()));
    }

    /** When each of its holds ends. */
    Stream<Long> holdEnds() {
      return Stream.concat(loads.values().stream(), Stream.of(holdsUntilMs));
    }

    private Application with(Scan scan, long nowMs) {
      Map<String, Long> held = new TreeMap<>(loads);
      held.values().removeIf(untilMs -> untilMs < nowMs);
      if (scan.load() != null && scan.holdMs() > 0) {
        held.put(scan.load(), renew(held.getOrDefault(scan.load(), 0L), nowMs, scan.holdMs()));
      }
      if (held.size() > MAX_LOADS) {
        held.remove(Collections.min(held.entrySet(), Map.Entry.comparingByValue()).getKey());
      }
      return new Application(
          id,
          Math.min(oldest, scan.sequence()),
          plus(readers, scan.reader()),
          scan.reader() == null
              ? plus(deleters, scan.load())
              : scan.holdMs() > 0 ? deleters : minus(deleters, scan.load()),
          held,
          scan.load() == null ? renew(holdsUntilMs, nowMs, scan.holdMs()) : holdsUntilMs,
          renew(knownUntilMs, nowMs, 2 * scan.longestMs()));
    }

    private Application afterCommit(@Nullable String load) {
      Map<String, Long> held = new TreeMap<>(loads);
      held.keySet().removeIf(one -> one.equals(load));
      return new Application(
          id,
          oldest,
          readers,
          minus(deleters, load),
          held,
          load == null ? 0 : holdsUntilMs,
          knownUntilMs);
    }

    /** What is kept of it and another once they have no entries of their own. */
    private Application mergedWith(Application other) {
      return new Application(
          OTHERS,
          Math.min(oldest, other.oldest),
          List.of(UNNAMED_LOAD),
          List.of(),
          Map.of(),
          0,
          Math.max(knownUntilMs, other.knownUntilMs));
    }

    private static List<String> plus(List<String> loads, @Nullable String load) {
      return load == null || loads.contains(load)
          ? loads
          : Stream.concat(loads.stream().skip(loads.size() < MAX_LOADS ? 0 : 1), Stream.of(load))
              .toList();
    }

    private static List<String> minus(List<String> loads, @Nullable String load) {
      return loads.stream().filter(one -> !one.equals(load)).toList();
    }

    private static long renew(long untilMs, long nowMs, long ms) {
      return Math.max(0, untilMs - nowMs) >= ms / 2 ? untilMs : nowMs + ms;
    }
  }

  /**
   * A reported scan.
   *
   * @param load the ID of the load that it came from, if that is known
   * @param reader what to add to the application's readers, if it may have read rows. Otherwise it
   *     looked for whole files to delete.
   * @param holdMs how long to keep files from being rewritten, unless its statement commits
   * @param longestMs how long its statement can run
   */
  public record Scan(
      String application,
      @Nullable String load,
      @Nullable String reader,
      long sequence,
      long holdMs,
      long longestMs) {}

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public Applications {
    all = List.copyOf(all);
  }

  /** The application that made a snapshot, or what stands for it if it may have lost its entry. */
  public Optional<Application> of(Snapshot snapshot, long nowMs) {
    return Optional.ofNullable(idOf(snapshot))
        .flatMap(id -> find(id, nowMs).or(() -> find(OTHERS, nowMs)));
  }

  /** Of too many applications, one that only queries loses its entry first. */
  public Applications with(Scan scan, long nowMs) {
    List<Application> next = new ArrayList<>(known(nowMs).toList());
    if (find(scan.application(), nowMs).isEmpty()) {
      Optional<Application> others = find(OTHERS, nowMs);
      if (next.size() >= MAX_APPLICATIONS) {
        others.ifPresent(next::remove);
        Application last =
            Collections.min(
                next,
                Comparator.comparing((Application one) -> one.holdEnds().anyMatch(ms -> ms > nowMs))
                    .thenComparingLong(Application::knownUntilMs));
        next.remove(last);
        next.add(last.mergedWith(others.orElse(last)));
      }
      next.add(
          new Application(
              scan.application(),
              others.map(Application::oldest).orElse(scan.sequence()),
              others.map(Application::readers).orElse(List.of()),
              List.of(),
              Map.of(),
              0,
              0));
    }
    return new Applications(next).change(scan.application(), one -> one.with(scan, nowMs));
  }

  private Optional<Application> find(String id, long nowMs) {
    return known(nowMs).filter(one -> one.id().equals(id)).findAny();
  }

  /** Ends the hold of a statement. An append counts, since it may be a MERGE that only inserted. */
  public Applications after(Snapshot committed, @Nullable String load) {
    return change(idOf(committed), one -> one.afterCommit(load));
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
