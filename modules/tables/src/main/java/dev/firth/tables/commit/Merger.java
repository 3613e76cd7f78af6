package dev.firth.tables.commit;

import dev.firth.runtime.Futures;
import dev.firth.tables.Definition;
import dev.firth.tables.head.Keys;
import dev.firth.tables.manifest.Manifest;
import dev.firth.wire.TableName;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Merges a table's manifests in tiers, off the commit path. A finished merge rides along with the
 * next commit of flushes, so it costs no version and never gets in an outside writer's way.
 */
final class Merger {
  /** How many manifests of one tier make a merge, and how much larger each tier is. */
  private static final int FAN_IN = 8;

  private static final int MAX_MANIFESTS = 128;

  /** A manifest of this size is left alone. */
  private static final long FULL_BYTES = 2 << 20;

  private final Context context;
  private final TableName name;
  private boolean merging;
  private @Nullable Replacement ready;

  Merger(Context context, TableName name) {
    this.context = context;
    this.name = name;
  }

  @Nullable Replacement ready() {
    return ready;
  }

  /** Starts a merge if the version with this counter calls for one. */
  void consider(Definition table, List<Manifest> manifests, long counter) {
    if (ready != null && !ready.appliesTo(manifests, counter + 1)) {
      ready = null;
    }
    if (merging || ready != null) {
      return;
    }
    List<List<Manifest>> groups = choose(manifests);
    if (groups.isEmpty()) {
      return;
    }
    merging = true;
    long deadline = counter + Keys.LEASE;
    ManifestCopier copier = new ManifestCopier(context, table, deadline, Manifest.UNASSIGNED);
    Futures.logFailure(
        copier
            .merge(groups)
            .thenAccept(merged -> ready = merged)
            .whenComplete((_, _) -> merging = false),
        "Merging the manifests of " + name);
  }

  /** The oldest manifests of each full tier, oldest first. */
  static List<List<Manifest>> choose(List<Manifest> manifests) {
    if (manifests.size() < FAN_IN) {
      return List.of();
    }
    Map<List<Integer>, List<Manifest>> tiers = new LinkedHashMap<>();
    for (Manifest m : manifests.reversed()) {
      if (!m.deletes() && m.liveFiles() > 0 && m.length() < FULL_BYTES) {
        tiers
            .computeIfAbsent(List.of(m.specId(), tier(m.liveFiles())), _ -> new ArrayList<>())
            .add(m);
      }
    }
    return tiers.values().stream()
        .filter(tier -> tier.size() >= FAN_IN)
        .map(tier -> ManifestCopier.split(tier.stream().limit(MAX_MANIFESTS).toList()).getFirst())
        .toList();
  }

  private static int tier(int files) {
    return files < FAN_IN ? 0 : 1 + tier(files / FAN_IN);
  }
}
