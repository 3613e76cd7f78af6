package dev.firth.tables.commit;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Loop;
import dev.firth.runtime.Peers;
import dev.firth.store.Damage.Finding;
import dev.firth.store.DamagedException;
import dev.firth.tables.Peer;
import dev.firth.tables.head.Floor;
import dev.firth.tables.head.Heads;
import dev.firth.tables.iceberg.Keys;
import dev.firth.tables.manifest.EntryFormat;
import dev.firth.wire.TableName;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Tells other nodes about damaged objects.
 *
 * <p>Any node may swap a head, but perhaps only one has read the damaged manifest or has the
 * evidence that the head is stale. A node that is told reads the object itself, and acts on what it
 * finds. Other damage, such as only heirs see, is passed on so that every node can name it to
 * waiting writers.
 */
public final class DamageNews {
  private static final String CHECK = "tables.check-damage";
  private static final String NAME = "tables.name-damage";

  /** A fraction of the time for which a table's rows may be invisible. */
  private static final long TELL_EVERY_MS = 2_000;

  record News(Finding finding, Floor floor) {}

  record Others(List<Finding> findings) {}

  private record Told(Finding finding, Peer peer) {}

  private final Context context;
  private final Peers peers;
  private final Set<Told> told = new HashSet<>();
  private final Set<String> heard = new HashSet<>();
  private Loop.Timer timer = () -> {};

  public DamageNews(Context context, Peers peers) {
    this.context = context;
    this.peers = peers;
    peers.serveJson(CHECK, News.class, this::check);
    peers.listen(NAME, Others.class, others -> others.findings().forEach(this::hear));
  }

  private void hear(Finding found) {
    DamagedException damage = new DamagedException(found.key(), found.problem());
    context.storage().damage().hear(found.table(), damage);
  }

  public void start() {
    timer = context.loop().schedule(TELL_EVERY_MS, this::start);
    nameOthers();
    List<Finding> found =
        context.storage().damage().findings().stream().filter(DamageNews::matters).toList();
    told.removeIf(past -> !found.contains(past.finding()));
    heard.retainAll(found.stream().map(Finding::key).toList());
    for (Finding finding : found) {
      if (!heard.contains(finding.key())) {
        context.owners().members().forEach(peer -> tell(new Told(finding, peer)));
      }
    }
  }

  private void nameOthers() {
    List<Finding> others =
        context.storage().damage().findings().stream().filter(found -> !matters(found)).toList();
    if (!others.isEmpty()) {
      byte[] request = Json.write(new Others(others));
      for (Peer peer : context.owners().members()) {
        // A call that is lost is made again next time.
        var _ = peers.call(peer.url(), NAME, request, TELL_EVERY_MS);
      }
    }
  }

  public void stop() {
    timer.cancel();
  }

  private static boolean matters(Finding finding) {
    return isHead(finding)
        || (finding.table() != null
            && finding.key().endsWith(".avro")
            && !finding.key().endsWith(Keys.MANIFEST_LIST));
  }

  private static boolean isHead(Finding finding) {
    return finding.table() != null && finding.key().equals(Keys.head(finding.table()));
  }

  /** A node that does not use the table yet is asked again, as it may be given a bucket. */
  private void tell(Told news) {
    if (!news.peer().equals(context.owners().self()) && told.add(news)) {
      TableName table = requireNonNull(news.finding().table());
      News body = new News(news.finding(), context.heads().floor(table));
      Futures.on(
          peers
              .call(news.peer().url(), CHECK, Json.write(body), TELL_EVERY_MS)
              .thenApply(answer -> Json.read(answer, Boolean.class)),
          checked -> {
            if (!checked) {
              told.remove(news);
            }
          },
          _ -> told.remove(news));
    }
  }

  private CompletableFuture<Boolean> check(News news) {
    Finding finding = news.finding();
    TableName table = requireNonNull(finding.table());
    Heads heads = context.heads();
    if (!isHead(finding) && heads.cached(table).blob() == null) {
      return completedFuture(false);
    }
    CompletableFuture<?> read =
        isHead(finding)
            ? heads.read(table, news.floor())
            : heads.parse(
                context.storage().uri(finding.key()),
                bytes ->
                    context
                        .loop()
                        .background(
                            () -> {
                              EntryFormat.forEachLiveUri(bytes, _ -> {});
                              return true;
                            }));
    return read.handle(
        (_, _) -> {
          heard.add(finding.key());
          return true;
        });
  }
}
