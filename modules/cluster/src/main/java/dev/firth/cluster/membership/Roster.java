package dev.firth.cluster.membership;

import dev.firth.cluster.Context;
import dev.firth.cluster.Member;
import dev.firth.cluster.Records;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Loop;
import dev.firth.store.Blob;
import dev.firth.store.DamagedException;
import dev.firth.store.Listed;
import dev.firth.store.Storage;
import dev.firth.store.Stored;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The list of incarnations that have joined and are not yet retired. It is one object, so following
 * it costs a node one conditional read a second in a cluster of any size. It decides who watches
 * whom and where buckets go, never who owns them.
 */
public final class Roster {
  private static final String KEY = "roster";
  private static final String JOINING = "joining/";
  private static final String LEAVING = "leaving/";
  private static final long REFRESH_MS = 800;
  private static final long MAX_BACKOFF_MS = 8_000;
  private static final Comparator<Member> BY_NAME =
      Comparator.comparing(Member::name).thenComparing(Member::id);

  record Body(int format, long counter, String nonce, List<Member> members) {
    Body {
      Records.checkFormat(format);
    }
  }

  private final Context context;
  private Optional<Blob> blob = Optional.empty();
  private Body body = new Body(Records.FORMAT, 0, "", List.of());
  private List<Member> ring = List.of();
  private Map<String, Member> byId = Map.of();

  public Roster(Context context) {
    this.context = context;
  }

  /** Adds this incarnation, whose record must exist, and follows the roster from then on. */
  public CompletableFuture<Void> join() {
    return refresh()
        .thenCompose(_ -> swap(List.of(context.self()), Set.of()))
        .thenCompose(_ -> contains(context.self()) ? Futures.done() : joinTogether())
        .thenRun(() -> context.life().repeat(REFRESH_MS, "Reading the roster", this::refresh));
  }

  /**
   * Tries once to take retired incarnations off the list. It leaves a marker for each, and takes
   * off all that are marked, so a hundred deaths need a few swaps, not a hundred.
   */
  public CompletableFuture<Void> remove(List<Member> retired) {
    Storage storage = context.storage();
    return CompletableFuture.allOf(
            storage.delete(retired.stream().map(Roster::marker).toList()),
            Futures.each(retired, member -> storage.put(LEAVING + member.id(), new byte[0])))
        .thenCompose(
            _ -> Futures.both(storage.list(LEAVING), refresh(), (found, _) -> swapOut(found)));
  }

  /** The members by name, so that a restarted node keeps its place. */
  public List<Member> members() {
    return body.members();
  }

  /** The members by ID, which is random, so that neighbours do not tend to fail together. */
  List<Member> ring() {
    return ring;
  }

  public Optional<Member> member(String id) {
    return Optional.ofNullable(byId.get(id));
  }

  public boolean contains(Member member) {
    return byId.containsKey(member.id());
  }

  /**
   * Joins in a crowd. Each loser of a swap leaves a marker, and each later swap adds every marker,
   * so a thousand nodes need a few swaps, not a thousand.
   */
  private CompletableFuture<Void> joinTogether() {
    String marker = marker(context.self());
    return context
        .storage()
        .put(marker, new byte[0])
        .thenCompose(_ -> addMarked(200))
        .thenRun(
            () ->
                Futures.logFailure(context.storage().delete(List.of(marker)), "Deleting a marker"));
  }

  private CompletableFuture<Void> addMarked(long backoffMs) {
    Loop loop = context.loop();
    return loop.sleep(loop.random().nextLong(backoffMs))
        .thenCompose(_ -> refresh())
        .thenCompose(_ -> contains(context.self()) ? Futures.done() : swapInMarked())
        .thenCompose(
            _ ->
                contains(context.self()) || context.life().over()
                    ? Futures.done()
                    : addMarked(Math.min(MAX_BACKOFF_MS, backoffMs * 3)));
  }

  private CompletableFuture<Void> swapInMarked() {
    return context
        .storage()
        .list(JOINING)
        .thenCompose(
            markers -> {
              List<Member> marked = new ArrayList<>(List.of(context.self()));
              for (Listed marker : markers) {
                String encoded = marker.key().substring(JOINING.length());
                marked.add(Json.read(Base64.getUrlDecoder().decode(encoded), Member.class));
              }
              return swap(marked, Set.of());
            });
  }

  private CompletableFuture<Void> swapOut(List<Listed> markers) {
    List<String> keys = markers.stream().map(Listed::key).toList();
    Set<String> gone =
        keys.stream().map(key -> key.substring(LEAVING.length())).collect(Collectors.toSet());
    return (Collections.disjoint(byId.keySet(), gone) ? Futures.done() : swap(List.of(), gone))
        .thenCompose(
            _ ->
                Collections.disjoint(byId.keySet(), gone)
                    ? context.storage().delete(keys)
                    : Futures.done());
  }

  private CompletableFuture<Void> swap(List<Member> added, Set<String> removed) {
    List<Member> members =
        Stream.concat(members().stream(), added.stream())
            .filter(member -> !removed.contains(member.id()))
            .distinct()
            .sorted(BY_NAME)
            .toList();
    Body next = new Body(Records.FORMAT, body.counter() + 1, context.loop().nonce(), members);
    return context
        .storage()
        .swap(KEY, blob.map(Blob::etag).orElse(null), Json.write(next))
        .thenAccept(swap -> learn(swap.current(), next.counter()));
  }

  public CompletableFuture<Void> refresh() {
    Storage storage = context.storage();
    long floor = body.counter();
    return blob.map(known -> storage.refresh(KEY, known))
        .orElseGet(() -> storage.get(KEY))
        .thenAccept(found -> learn(found, floor))
        .whenComplete((_, error) -> storage.damage().report(null, error));
  }

  /**
   * The roster is never deleted, so one older than the floor, which was seen earlier, is damage.
   */
  private void learn(Optional<Blob> found, long floor) {
    if (found.map(Blob::etag).equals(blob.map(Blob::etag))) {
      return;
    }
    if (found.isEmpty() && floor == 0) {
      return;
    }
    Body read = Stored.require(KEY, found, Body.class).value();
    if (read.counter() < floor) {
      throw DamagedException.wentBack(KEY, floor, read.counter());
    }
    if (read.counter() > body.counter()) {
      blob = found;
      body = read;
      ring = read.members().stream().sorted(Comparator.comparing(Member::id)).toList();
      byId = read.members().stream().collect(Collectors.toMap(Member::id, member -> member));
    }
  }

  private static String marker(Member member) {
    return JOINING + Base64.getUrlEncoder().withoutPadding().encodeToString(Json.write(member));
  }
}
