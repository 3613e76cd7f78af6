package dev.firth.cluster.directory;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.cluster.Context;
import dev.firth.cluster.Member;
import dev.firth.cluster.membership.Health;
import dev.firth.runtime.Json;
import dev.firth.runtime.Timing;
import dev.firth.wire.TableRef;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Tells a suspect owner's heirs which of its tables writes are waiting for, so that they hand those
 * on first. A lost message only costs time.
 */
public final class WantedTables {
  private static final String WANTED = "wanted-tables";

  /** Tables that are asked for within this time share one message. */
  private static final long GATHER_MS = Timing.TRIP_MS / 8;

  record Wanted(Member owner, List<TableRef> tables) {}

  private final Context context;
  private final Health health;
  private final Map<Member, Set<TableRef>> untold = new HashMap<>();

  /** What this heir has heard about logs that it has not sealed yet. */
  private final Map<Member, Set<TableRef>> heard = new HashMap<>();

  private final Map<Member, Consumer<TableRef>> listeners = new HashMap<>();

  WantedTables(Context context, Health health) {
    this.context = context;
    this.health = health;
    context
        .peers()
        .serve(
            WANTED,
            request -> {
              hear(Json.read(request, Wanted.class));
              return completedFuture(new byte[0]);
            });
  }

  /** Gives the listener an owner's wanted tables: those so far, oldest first, and later ones. */
  public void listen(Member owner, Consumer<TableRef> listener) {
    listeners.put(owner, listener);
    if (heard.remove(owner) instanceof Set<TableRef> early) {
      early.forEach(listener);
    }
  }

  void add(Member owner, TableRef table) {
    if (!untold.containsKey(owner)) {
      context.life().after(GATHER_MS, () -> tell(owner));
    }
    untold.computeIfAbsent(owner, _ -> new LinkedHashSet<>()).add(table);
  }

  void forgetExcept(Collection<Member> owners) {
    heard.keySet().retainAll(owners);
    listeners.keySet().retainAll(owners);
  }

  private void tell(Member owner) {
    Wanted wanted = new Wanted(owner, List.copyOf(untold.remove(owner)));
    byte[] request = Json.write(wanted);
    for (Member heir : health.heirs(owner)) {
      if (context.isSelf(heir)) {
        hear(wanted);
      } else {
        var _ = context.peers().call(heir.url(), WANTED, request, Timing.SLOW_TAKEOVER_MS);
      }
    }
  }

  private void hear(Wanted wanted) {
    if (listeners.get(wanted.owner()) instanceof Consumer<TableRef> listener) {
      wanted.tables().forEach(listener);
    } else {
      heard.computeIfAbsent(wanted.owner(), _ -> new LinkedHashSet<>()).addAll(wanted.tables());
    }
  }
}
