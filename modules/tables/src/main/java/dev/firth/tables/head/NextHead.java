package dev.firth.tables.head;

import dev.firth.tables.Head;
import dev.firth.tables.ViewJson;
import dev.firth.wire.TableName;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The head that follows another, for a change of what has the name that needs no committer. */
public final class NextHead {
  private final Head last;
  long counter;
  long generation;
  long cleared;
  Head.@Nullable Table table;
  Head.@Nullable Dropped dropped;
  @Nullable ViewJson view;
  private Head.@Nullable Departure departure;
  private Head.Applied applied;
  final Map<String, UUID> purges;
  final List<String> arrivals;

  public NextHead(Head last) {
    this.last = last;
    counter = last.counter() + 1;
    generation = last.generation();
    cleared = last.cleared();
    table = last.table();
    dropped = last.dropped();
    view = last.view();
    applied = last.applied();
    purges = new TreeMap<>(last.purges());
    arrivals = new ArrayList<>(last.arrivals());
  }

  public NextHead withView(@Nullable ViewJson metadata) {
    view = metadata;
    return this;
  }

  /** Remembers a change, so that a repeat of it is known. */
  public NextHead withApplied(String id, long nowMs) {
    applied = applied.with(id, nowMs);
    return this;
  }

  /** Begins a rename to a name whose head has this counter. The next read of this head ends it. */
  public NextHead departing(String id, String request, TableName to, long counterThere) {
    departure = new Head.Departure(id, request, to, counterThere, table, view);
    table = null;
    view = null;
    return this;
  }

  Head build(String nonce) {
    return new Head(
        Head.FORMAT,
        counter,
        nonce,
        generation,
        table,
        dropped,
        purges,
        last.imports(),
        cleared,
        applied,
        view,
        departure,
        List.copyOf(arrivals));
  }
}
