package dev.firth.tables.commit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Loop;
import dev.firth.runtime.Peers;
import dev.firth.store.Damage.Finding;
import dev.firth.tables.Peer;
import dev.firth.tables.head.Keys;
import dev.firth.tables.manifest.EntryFormat;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Tells the other nodes of a damaged manifest. A table's owners meet every other kind of damage in
 * their own work, but only merges and upkeep read manifests, and those run on one node. The news is
 * only a hint: whoever uses the table reads the manifest, and goes by what it finds.
 */
public final class DamagedManifests {
  private static final String CHECK = "tables.check-manifest";

  /** A fraction of the time for which a table's rows may be invisible. */
  private static final long TELL_EVERY_MS = 2_000;

  private record Told(Finding finding, Peer peer) {}

  private final Context context;
  private final Peers peers;
  private final Set<Told> told = new HashSet<>();
  private final Set<String> heard = new HashSet<>();
  private Loop.Timer timer = () -> {};

  public DamagedManifests(Context context, Peers peers) {
    this.context = context;
    this.peers = peers;
    peers.serve(CHECK, request -> check(Json.read(request, Finding.class)).thenApply(Json::write));
  }

  public void start() {
    timer = context.loop().schedule(TELL_EVERY_MS, this::start);
    List<Finding> found =
        context.storage().damage().findings().stream().filter(DamagedManifests::matters).toList();
    told.removeIf(past -> !found.contains(past.finding()));
    heard.retainAll(found.stream().map(Finding::key).toList());
    for (Finding finding : found) {
      if (!heard.contains(finding.key())) {
        context.owners().members().forEach(peer -> tell(new Told(finding, peer)));
      }
    }
  }

  public void stop() {
    timer.cancel();
  }

  private static boolean matters(Finding finding) {
    return finding.table() != null
        && finding.key().endsWith(".avro")
        && !finding.key().endsWith(Keys.MANIFEST_LIST);
  }

  /** A node that does not use the table yet is asked again, as it may be given a bucket. */
  private void tell(Told news) {
    if (!news.peer().equals(context.owners().self()) && told.add(news)) {
      Futures.on(
          peers
              .call(news.peer().url(), CHECK, Json.write(news.finding()), TELL_EVERY_MS)
              .thenApply(answer -> Json.read(answer, Boolean.class)),
          checked -> {
            if (!checked) {
              told.remove(news);
            }
          },
          _ -> told.remove(news));
    }
  }

  private CompletableFuture<Boolean> check(Finding finding) {
    if (finding.table() == null || context.heads().cached(finding.table()).blob() == null) {
      return completedFuture(false);
    }
    return context
        .heads()
        .parse(
            context.storage().uri(finding.key()),
            bytes -> context.loop().background(() -> EntryFormat.liveUris(bytes)))
        .handle(
            (_, _) -> {
              heard.add(finding.key());
              return true;
            });
  }
}
