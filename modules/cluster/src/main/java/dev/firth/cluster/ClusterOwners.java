package dev.firth.cluster;

import static java.util.Objects.requireNonNull;

import dev.firth.cluster.membership.Health;
import dev.firth.cluster.membership.Links;
import dev.firth.cluster.membership.NodeRecord;
import dev.firth.cluster.membership.Rendezvous;
import dev.firth.store.Feature;
import dev.firth.tables.Evidence;
import dev.firth.tables.Owners;
import dev.firth.tables.Peer;
import dev.firth.wire.TableRef;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The cluster as the tables see it, through whichever incarnation is running. */
final class ClusterOwners implements Owners {
  /** They outlast an incarnation, as some are the tables' own. */
  final Map<String, Function<byte[], CompletableFuture<byte[]>>> letterHandlers = new HashMap<>();

  private final Cluster cluster;

  ClusterOwners(Cluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public Peer self() {
    return current().context.self().peer();
  }

  @Override
  public List<Peer> members() {
    return current().health.healthy().stream().map(Member::peer).toList();
  }

  @Override
  public CompletableFuture<Located> locate(TableRef table, int bucket) {
    return current()
        .directory
        .locate(table, bucket)
        .thenApply(read -> read.record())
        .thenApply(
            it ->
                new Located(
                    requireNonNull(it.owner()).peer(),
                    it.ids().through(),
                    current().context.clock().notBefore(it.since())));
  }

  @Override
  public boolean hasRoomForUpkeep() {
    return current().ingest.hasRoomForUpkeep();
  }

  @Override
  public boolean isSpare() {
    return current().ingest.tables().stream().allMatch(table -> table.buckets().isEmpty());
  }

  @Override
  public CompletableFuture<byte[]> callByLetter(
      String incarnation, String operation, byte[] request) {
    return current().router.detours().calls().call(incarnation, operation, request);
  }

  @Override
  public void serveLetters(String operation, Function<byte[], CompletableFuture<byte[]>> handler) {
    letterHandlers.put(operation, handler);
  }

  @Override
  public CompletableFuture<Ends> ends(TableRef table, List<Integer> buckets, long cutMs) {
    // An answer would keep the committer waiting here for buckets that only heirs can hand on.
    return cluster.inService().thenCompose(_ -> current().ends.find(table, buckets, cutMs));
  }

  @Override
  public boolean reachesStore() {
    return current().reachesStore();
  }

  @Override
  public Condition condition(String incarnation) {
    Health health = current().health;
    return current()
        .roster
        .member(incarnation)
        .filter(health::seemsWell)
        .map(member -> health.outOfReach(member) ? Condition.OUT_OF_REACH : Condition.WELL)
        .orElse(Condition.UNWELL);
  }

  @Override
  public boolean understands(String incarnation, Feature feature) {
    Optional<Member> member = current().roster.member(incarnation);
    return member.isPresent() && member.get().highestLevel() >= feature.level();
  }

  @Override
  public boolean allUnderstand(Feature feature) {
    return current().roster.members().stream()
        .allMatch(m -> m.highestLevel() >= feature.level() || !current().health.seemsWell(m));
  }

  @Override
  public boolean answers(String incarnation) {
    return current().roster.member(incarnation).filter(current().health::answers).isPresent();
  }

  @Override
  public void heard(String incarnation) {
    current().roster.member(incarnation).ifPresent(current().health.links()::heard);
  }

  @Override
  public boolean silent(String incarnation, long dueMs) {
    Links links = current().health.links();
    return current().roster.member(incarnation).map(peer -> links.silent(peer, dueMs)).orElse(true);
  }

  @Override
  public List<Peer> heirs(String incarnation) {
    return current().roster.member(incarnation).stream()
        .flatMap(member -> current().health.heirs(member).stream())
        .map(Member::peer)
        .toList();
  }

  @Override
  public void doubt(String incarnation) {
    current().roster.member(incarnation).ifPresent(current().health::doubt);
  }

  @Override
  public CompletableFuture<Void> close(TableRef table, int buckets) {
    return current().closer.close(table, buckets);
  }

  @Override
  public CompletableFuture<Void> finishDoubling(TableRef table) {
    return current().doubler.finish(table);
  }

  @Override
  public CompletableFuture<Void> awaitWriters(TableRef table, int buckets) {
    return finishDoubling(table).thenCompose(_ -> current().router.awaitWriters(table, buckets));
  }

  @Override
  public CompletableFuture<Void> announceRevision(TableRef table) {
    return current().revisions.announce(table);
  }

  @Override
  public CompletableFuture<Void> awaitRevision(TableRef table, int revision) {
    return current().revisions.await(table, revision);
  }

  @Override
  public CompletableFuture<Boolean> stoppedByDamage(
      TableRef table, int buckets, @Nullable Peer committer) {
    return current().closer.stoppedByDamage(table, buckets, committer);
  }

  @Override
  public long awakeMs() {
    return cluster.awakeMs();
  }

  @Override
  public CompletableFuture<List<Evidence>> evidence(TableRef table, int buckets) {
    return current().directory.evidence(table, buckets);
  }

  @Override
  public boolean tends(String name) {
    return current().serving() && tender(name).filter(self()::equals).isPresent();
  }

  @Override
  public Optional<Peer> tender(String name) {
    List<Member> members = current().roster.members();
    if (members.isEmpty()) {
      return Optional.empty();
    }
    Member chosen = Rendezvous.choose(name, members);
    return current().health.lingers(chosen)
        ? current().health.heirs(chosen).stream().findFirst().map(Member::peer)
        : Optional.of(chosen.peer());
  }

  @Override
  public CompletableFuture<Boolean> frozen(String incarnation) {
    return NodeRecord.read(current().context.storage(), incarnation)
        .thenApply(found -> found.value().state() != NodeRecord.State.LIVE);
  }

  private Incarnation current() {
    return cluster.current();
  }
}
