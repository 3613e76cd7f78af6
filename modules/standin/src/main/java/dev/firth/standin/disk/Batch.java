package dev.firth.standin.disk;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The index as a transaction sees it, with the changes of those just before it. */
public final class Batch {
  final List<Change> changes = new ArrayList<>();
  private final Map<String, Change> latest = new HashMap<>();
  private final NavigableMap<String, Entry> index;

  Batch(NavigableMap<String, Entry> index) {
    this.index = index;
  }

  public @Nullable Entry get(String name) {
    Change change = latest.get(name);
    return change == null ? index.get(name) : change.entry();
  }

  /** The entry's files must be held, by the caller or by the index, until the commit ends. */
  public void put(String name, Entry entry) {
    add(new Change(name, entry));
  }

  public void remove(String name) {
    if (get(name) != null) {
      add(new Change(name, null));
    }
  }

  public void removeAll(String prefix) {
    Stream.concat(
            index.tailMap(prefix).keySet().stream().takeWhile(name -> name.startsWith(prefix)),
            changes.stream().map(Change::name).filter(name -> name.startsWith(prefix)))
        .toList()
        .forEach(this::remove);
  }

  private void add(Change change) {
    changes.add(change);
    latest.put(change.name(), change);
  }
}
