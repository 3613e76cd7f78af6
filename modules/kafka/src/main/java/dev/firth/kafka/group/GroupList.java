package dev.firth.kafka.group;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.kafka.metadata.Brokers;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Gate;
import dev.firth.runtime.Loop;
import dev.firth.runtime.SharedReads;
import dev.firth.server.status.ClusterStatus.GroupLag;
import dev.firth.store.DamagedException;
import dev.firth.store.Listed;
import dev.firth.store.Storage;
import dev.firth.tables.StreamTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Answers ListGroups from the records on the store. Clients ask every broker and add the answers
 * up, so the {@linkplain Brokers#senior senior} one lists all groups, and the others none. It also
 * tells the groups' lags.
 */
final class GroupList {
  /** What is kept of a record, so that it is read again only once it has changed. */
  private record Summary(
      String etag,
      boolean exists,
      ListedGroup listed,
      Set<String> tables,
      Map<String, Offsets.Table> offsets) {}

  /** The groups, and what is wrong with the first record that could not be read, if any. */
  private record Listing(List<Summary> groups, @Nullable DamagedException damage) {
    List<Summary> requireWhole() {
      if (damage != null) {
        throw damage;
      }
      return groups;
    }
  }

  private final Loop loop;
  private final Storage storage;
  private final Brokers brokers;
  private final SharedReads<String, Listing> reads = new SharedReads<>(this::readAll);
  private Map<String, Summary> known = Map.of();

  GroupList(Loop loop, Storage storage, Brokers brokers) {
    this.loop = loop;
    this.storage = storage;
    this.brokers = brokers;
  }

  CompletableFuture<ListGroupsResponseData> list(Sender sender, ListGroupsRequestData request) {
    return brokers
        .senior()
        .thenCompose(
            senior ->
                senior.equals(brokers.self())
                    ? reads.read(GroupRecord.PREFIX).thenApply(Listing::requireWhole)
                    : completedFuture(List.<Summary>of()))
        .thenApply(
            all ->
                all.stream()
                    .filter(
                        group ->
                            group.exists()
                                && sender.mayUse(group.listed().groupId(), group.tables()))
                    .map(Summary::listed)
                    .filter(group -> passes(request.statesFilter(), group.groupState()))
                    .filter(group -> passes(request.typesFilter(), group.groupType()))
                    .toList())
        .thenApply(new ListGroupsResponseData()::setGroups)
        .exceptionally(
            failure ->
                new ListGroupsResponseData()
                    .setErrorCode(Errors.forException(GroupErrors.of(failure)).code()));
  }

  /**
   * How far each group's offsets are behind the rows that queries see. A group whose record is
   * damaged is left out, since the status names that record.
   */
  CompletableFuture<List<GroupLag>> lags(
      Function<String, CompletableFuture<Optional<StreamTable>>> heads) {
    Gate loads = new Gate(GroupLimits.LOADS_AT_ONCE);
    return reads
        .read(GroupRecord.PREFIX)
        .thenApply(Listing::groups)
        .thenCompose(
            all ->
                Futures.map(
                    all.stream()
                        .flatMap(group -> group.offsets().keySet().stream())
                        .distinct()
                        .toList(),
                    name ->
                        loads
                            .run(1, () -> heads.apply(name))
                            .thenApply(
                                head -> head.stream().flatMap(table -> lagsIn(name, table, all)))))
        .thenApply(byTable -> byTable.stream().flatMap(lags -> lags).toList());
  }

  private static Stream<GroupLag> lagsIn(String name, StreamTable table, List<Summary> groups) {
    return groups.stream()
        .flatMap(
            group ->
                Stream.ofNullable(group.offsets().get(name))
                    .filter(offsets -> offsets.uuid().equals(table.ref().uuid()))
                    .map(
                        offsets ->
                            new GroupLag(
                                group.listed().groupId(),
                                name,
                                offsets.lagIn(table, _ -> true),
                                offsets.lagIn(table, offsets::lacksStart))));
  }

  private static boolean passes(List<String> filter, String value) {
    return filter.isEmpty() || filter.stream().anyMatch(value::equalsIgnoreCase);
  }

  private CompletableFuture<Listing> readAll(String prefix) {
    Gate loads = new Gate(GroupLimits.LOADS_AT_ONCE);
    List<DamagedException> damage = new ArrayList<>();
    Function<Listed, CompletableFuture<Stream<Summary>>> unlessDamaged =
        object ->
            summarize(object, loads)
                .thenApply(Stream::of)
                .exceptionallyCompose(
                    Futures.catching(
                        DamagedException.class,
                        found -> {
                          damage.add(found);
                          return completedFuture(Stream.empty());
                        }));
    return storage
        .list(prefix)
        .thenApply(
            all ->
                all.stream()
                    .filter(object -> GroupRecord.groupOf(object.key()).isPresent())
                    .toList())
        .thenCompose(own -> Futures.map(own, unlessDamaged))
        .thenApply(all -> all.stream().flatMap(Function.identity()).toList())
        .thenApply(
            summaries -> {
              known =
                  summaries.stream()
                      .collect(
                          Collectors.toMap(s -> s.listed().groupId(), s -> s, (first, _) -> first));
              return new Listing(summaries, damage.isEmpty() ? null : damage.getFirst());
            });
  }

  private CompletableFuture<Summary> summarize(Listed object, Gate loads) {
    String id = GroupRecord.groupOf(object.key()).orElseThrow();
    if (known.get(id) instanceof Summary summary && summary.etag().equals(object.etag())) {
      return completedFuture(summary);
    }
    return loads
        .run(1, () -> StoredGroup.load(loop, storage, object.key()))
        .thenApply(
            loaded -> {
              Group group = Group.viewOf(id, loaded.record().state());
              ListedGroup listed =
                  new ListedGroup()
                      .setGroupId(id)
                      .setProtocolType(group.members().protocolType())
                      .setGroupState(group.members().state().toString())
                      .setGroupType(group.members().type().toString());
              return new Summary(
                  object.etag(),
                  group.exists(),
                  listed,
                  group.tables(),
                  group.offsets().withoutMetadata());
            });
  }
}
