package dev.firth.ids;

import dev.firth.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The runs that hold one bucket's digests. Only their names are in memory. */
final class HeldDigests implements Runs {
  private final DigestReader reader;
  private final PackDamage damage;
  private List<IdSnapshot.Digests> names;
  private boolean closed;

  HeldDigests(DigestReader reader, PackDamage damage, List<IdSnapshot.Digests> names) {
    this.reader = reader;
    this.damage = damage;
    this.names = names;
  }

  List<IdSnapshot.Digests> names() {
    return names;
  }

  void add(IdSnapshot.Digests run) {
    List<IdSnapshot.Digests> more = new ArrayList<>(names);
    more.add(run);
    names = List.copyOf(more);
  }

  /** Takes two trips to the store, however many runs there are. */
  CompletableFuture<List<Digest>> find(IdKey id) {
    return Futures.map(names, run -> findIn(run, id))
        .thenApply(found -> found.stream().flatMap(List::stream).distinct().toList());
  }

  private CompletableFuture<List<Digest>> findIn(IdSnapshot.Digests run, IdKey id) {
    return reader
        .find(run.directory(), id)
        .thenApply(found -> found.stream().map(digest -> digest.in(run)).toList());
  }

  void close() {
    closed = true;
  }

  /** Runs from before a split are never merged, as only their names say so. */
  @Override
  public List<SortedRun> runs() {
    return names.stream()
        .filter(run -> run.buckets() == 0)
        .map(run -> SortedRun.unread(run.directory(), run.bytes()))
        .toList();
  }

  @Override
  public PackDamage damage() {
    return damage;
  }

  @Override
  public boolean closed() {
    return closed;
  }

  @Override
  public void merged(List<SortedRun> inputs, SortedRun output) {
    List<IdSnapshot.Run> gone = inputs.stream().map(SortedRun::name).toList();
    names = names.stream().filter(run -> !gone.contains(run.directory())).toList();
    add(new IdSnapshot.Digests(output.name(), output.storedBytes(), 0));
  }
}
