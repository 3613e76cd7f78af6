package dev.firth.tables.commit;

import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** What a node has done to tables since it started. */
public final class Counters {
  /** A thing that is counted. */
  public enum Event {
    COMMITS,
    COMMIT_CONFLICTS,
    COMMIT_FAILOVERS,
    COMMITTER_CHANGES,
    COMMIT_HOLDS,
    MANIFEST_MERGES,
    METADATA_WRITTEN_ON_LOAD,
    GARBAGE_DELETED
  }

  private final Map<Event, Long> counts = new TreeMap<>();

  public void add(Event event, long count) {
    counts.merge(event, count, Long::sum);
  }

  public Map<String, Long> byName() {
    Map<String, Long> byName = new LinkedHashMap<>();
    for (Event event : Event.values()) {
      byName.put(event.name().toLowerCase(Locale.ROOT), counts.getOrDefault(event, 0L));
    }
    return byName;
  }
}
