package dev.firth.cluster.membership;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.cluster.Member;
import dev.firth.runtime.SharedReads;
import dev.firth.store.Storage;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Tells the nodes of this store from those of any other. No stored ID could do that, since a copy
 * of the store has it too. But a node that was started on a copy has no record on the original, so
 * two nodes share a store if each finds the other's record on its own. Used on the loop.
 */
public final class ClusterIdentity {
  private static final Pattern INCARNATION = Pattern.compile("[0-9a-f]{16}");

  private final SharedReads<String, Boolean> records;
  private final Set<String> found = new HashSet<>();
  private final CompletableFuture<Void> recorded = new CompletableFuture<>();
  private String own = "";
  private @Nullable Roster roster;

  public ClusterIdentity(Storage storage) {
    records =
        new SharedReads<>(id -> storage.get(NodeRecord.key(id)).thenApply(Optional::isPresent));
  }

  /** Takes note that this process's new incarnation has its record on the store. */
  public void recorded(Member self, Roster itsRoster) {
    own = self.id();
    found.add(own);
    roster = itsRoster;
    recorded.complete(null);
  }

  /** The latest of this process's incarnations that has a record, once there is one. */
  public CompletableFuture<String> own() {
    return recorded.thenApply(_ -> own);
  }

  /** The others on the roster, as far as this process knows it. */
  public List<Member> others() {
    return roster == null
        ? List.of()
        : roster.members().stream().filter(member -> !member.id().equals(own)).toList();
  }

  /** Whether an incarnation has a record here. Only one that is not on the roster costs a read. */
  public CompletableFuture<Boolean> includes(String incarnation) {
    if (found.contains(incarnation) || (roster != null && roster.member(incarnation).isPresent())) {
      return completedFuture(true);
    }
    if (!INCARNATION.matcher(incarnation).matches()) {
      return completedFuture(false);
    }
    return records
        .read(incarnation)
        .thenApply(
            present -> {
              if (present) {
                found.add(incarnation);
              }
              return present;
            });
  }
}
