package dev.firth.kafka.group;

import static dev.firth.kafka.group.ClassicMember.NOTHING;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.firth.kafka.fetch.Positions;
import dev.firth.kafka.group.ClassicMember.Joined;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.GroupType;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroup;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroupMember;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData.JoinGroupResponseMember;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData.SyncGroupRequestAssignment;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.JoinGroupRequest;
import org.jspecify.annotations.Nullable;

/**
 * Kafka's classic protocol, in which one member, the leader, assigns the partitions. Cooperative
 * rebalancing is two of its rebalances in a row, and needs nothing more from the coordinator.
 *
 * <pre>
 * STABLE, SYNCING -> JOINING   a member comes, goes or changes, or the leader joins again
 * JOINING -> SYNCING           all have joined, or those that are late have been removed
 * JOINING -> STABLE            no member is left
 * SYNCING -> STABLE            the leader has sent the assignments
 * </pre>
 */
final class ClassicMembership implements Membership {
  enum Phase {
    JOINING,
    SYNCING,
    STABLE
  }

  /**
   * The members in the record.
   *
   * @param silentMs see {@link Membership#toStore}. By member, the wait for a heartbeat.
   * @param phaseMs likewise, the wait for all to join or for the leader to assign
   */
  record Saved(
      int generation,
      Phase phase,
      String protocolType,
      String protocol,
      String leader,
      List<ClassicMember> members,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Long> silentMs,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long phaseMs) {
    static final Saved NEW = new Saved(0, Phase.STABLE, "", "", "", List.of(), Map.of(), 0);

    Saved {
      silentMs = requireNonNullElse(silentMs, Map.of());
    }
  }

  private final LongSupplier clockMs;
  private final Supplier<String> nonces;
  private final Room room;

  private final ClassicMembers members;
  private int generation;
  private Phase phase;
  private String protocolType;
  private String protocol;
  private String leader;

  // The rest is only in memory. After a takeover, members that were waiting ask again.
  private final Map<String, CompletableFuture<JoinGroupResponseData>> joining =
      new LinkedHashMap<>();
  private final Map<String, CompletableFuture<SyncGroupResponseData>> syncing =
      new LinkedHashMap<>();

  /** IDs that have been handed out and not yet used, with the time until which they may be. */
  private final Map<String, Long> offeredIds = new HashMap<>();

  /** The tables as they were when the members were last asked to assign all their partitions. */
  private final Map<String, ConsumerMembership.Shape> announced = new HashMap<>();

  private long lookedUpMs;
  private long phaseBeganMs;

  ClassicMembership(Saved saved, LongSupplier clockMs, Supplier<String> nonces, Room room) {
    this.clockMs = clockMs;
    this.nonces = nonces;
    this.room = room;
    generation = saved.generation();
    phase = saved.phase();
    protocolType = saved.protocolType();
    protocol = saved.protocol();
    leader = saved.leader();
    phaseBeganMs = clockMs.getAsLong() - saved.phaseMs();
    members = new ClassicMembers(saved.members(), saved.silentMs(), clockMs);
  }

  boolean wasUsed() {
    return generation > 0 || !members.isEmpty();
  }

  /** Null if it has never had a member. */
  @Nullable Saved save() {
    return !wasUsed()
        ? null
        : new Saved(
            generation,
            phase,
            protocolType,
            protocol,
            leader,
            members.all(),
            members.stream()
                .map(ClassicMember::id)
                .filter(this::isStoredAsSilent)
                .collect(Collectors.toMap(id -> id, members::silentMs)),
            phase == Phase.STABLE ? 0 : Membership.toStore(clockMs.getAsLong() - phaseBeganMs));
  }

  @Override
  public boolean isStoredAsSilent(String memberId) {
    return !isWaiting(memberId) && Membership.toStore(members.silentMs(memberId)) > 0;
  }

  /** A member sends no heartbeats while it waits for an answer. */
  private boolean isWaiting(String memberId) {
    return joining.containsKey(memberId) || syncing.containsKey(memberId);
  }

  /** {@code topics} are the group's tables, if this may be a static member that has restarted. */
  CompletableFuture<JoinGroupResponseData> join(
      Sender sender, JoinGroupRequestData request, Collection<Topic> topics) {
    short version = sender.version();
    Joined joined = Joined.from(sender, request);
    String id = request.memberId();
    ClassicMember before =
        id.isEmpty()
            ? members.withInstanceId(joined.instanceId())
            : offeredIds.containsKey(id) && joined.instanceId() == null
                ? null
                : members.require(id, joined.instanceId());
    requireFits(request.protocolType(), joined, before);
    if (id.isEmpty()) {
      if (before == null && members.size() + offeredIds.size() >= GroupLimits.MEMBERS) {
        throw Errors.GROUP_MAX_SIZE_REACHED.exception();
      }
      id = newId(joined);
      if (JoinGroupRequest.requiresKnownMemberId(request, version)) {
        // So a client whose answers get lost does not leave a member behind with each try.
        offeredIds.put(id, clockMs.getAsLong() + joined.sessionTimeoutMs());
        return completedFuture(
            new JoinGroupResponseData()
                .setErrorCode(Errors.MEMBER_ID_REQUIRED.code())
                .setMemberId(id));
      }
    }
    room.take(
        joined.bytes() - (before == null ? 0 : before.joined().bytes()),
        Errors.GROUP_MAX_SIZE_REACHED);
    offeredIds.remove(id);
    protocolType = request.protocolType();
    members.put(new ClassicMember(id, joined, before == null ? NOTHING : before.assignment()));
    if (before != null && !before.id().equals(id)) {
      return replace(before, id, joined, version, topics);
    }
    boolean repeat =
        before != null
            && before.joined().protocols().equals(joined.protocols())
            && (phase == Phase.SYNCING || (phase == Phase.STABLE && !id.equals(leader)));
    return repeat ? completedFuture(joinAnswer(id)) : awaitRebalance(id);
  }

  CompletableFuture<SyncGroupResponseData> sync(SyncGroupRequestData request) {
    String id = request.memberId();
    hear(id, request.groupInstanceId(), request.generationId());
    if (!requireNonNullElse(request.protocolType(), protocolType).equals(protocolType)
        || !requireNonNullElse(request.protocolName(), protocol).equals(protocol)) {
      throw Errors.INCONSISTENT_GROUP_PROTOCOL.exception();
    }
    if (phase == Phase.SYNCING && id.equals(leader)) {
      assign(request.assignments());
    }
    return switch (phase) {
      case JOINING -> throw Errors.REBALANCE_IN_PROGRESS.exception();
      case SYNCING -> syncing.computeIfAbsent(id, _ -> new CompletableFuture<>());
      case STABLE -> completedFuture(syncAnswer(id));
    };
  }

  void heartbeat(HeartbeatRequestData request) {
    hear(request.memberId(), request.groupInstanceId(), request.generationId());
    if (phase == Phase.JOINING) {
      throw Errors.REBALANCE_IN_PROGRESS.exception();
    }
  }

  /** Whether it is time to look the tables up again. If so, that time starts anew. */
  boolean beginsLookUp() {
    boolean due = clockMs.getAsLong() - lookedUpMs >= LOOK_UP_MS;
    lookedUpMs = due ? clockMs.getAsLong() : lookedUpMs;
    return due;
  }

  /**
   * Whether it has partitions that the leader seems not to know. An assignor may skip some, so this
   * holds once.
   */
  boolean hasMissed(Topic topic) {
    int assigned = assignedPartitions(topic.name());
    return phase == Phase.STABLE
        && assigned > 0
        && assigned < topic.partitions()
        && !topic.shape().equals(announced.get(topic.name()));
  }

  /**
   * Only a member that fetches from a table hears soon of its new partitions, so one is made
   * leader.
   */
  void assignIfMissed(Topic topic) {
    if (hasMissed(topic)) {
      announced.keySet().retainAll(tables());
      announced.put(topic.name(), topic.shape());
      leader = members.readerOf(topic.name()).id();
      rebalance();
    }
  }

  @Override
  public void remove(String memberId, @Nullable String instanceId) {
    if (offeredIds.remove(memberId) == null) {
      String id =
          memberId.isEmpty() && members.withInstanceId(instanceId) instanceof ClassicMember named
              ? named.id()
              : members.require(memberId, instanceId).id();
      removeAll(member -> member.id().equals(id));
    }
  }

  /** Whether a client has been given an ID, and is yet to join with it. */
  boolean awaitsMembers() {
    return !offeredIds.isEmpty();
  }

  void describe(DescribedGroup group) {
    boolean stable = state() == GroupState.STABLE;
    group.setProtocolType(protocolType).setProtocolData(stable ? protocol : "");
    for (ClassicMember member : members.all()) {
      group
          .members()
          .add(
              new DescribedGroupMember()
                  .setMemberId(member.id())
                  .setGroupInstanceId(member.joined().instanceId())
                  .setClientId(member.joined().clientId())
                  .setClientHost(member.joined().host())
                  .setMemberMetadata(stable ? metadata(member) : new byte[0])
                  .setMemberAssignment((stable ? member.assignment() : NOTHING).array()));
    }
  }

  @Override
  public boolean isEmpty() {
    return members.isEmpty();
  }

  @Override
  public GroupState state() {
    return switch (phase) {
      case JOINING -> GroupState.PREPARING_REBALANCE;
      case SYNCING -> GroupState.COMPLETING_REBALANCE;
      case STABLE -> isEmpty() ? GroupState.EMPTY : GroupState.STABLE;
    };
  }

  @Override
  public GroupType type() {
    return GroupType.CLASSIC;
  }

  @Override
  public String protocolType() {
    return protocolType;
  }

  @Override
  public Set<String> tables() {
    return members.tables();
  }

  @Override
  public Optional<List<String>> tablesOf(String memberId) {
    return members.tablesOf(memberId);
  }

  @Override
  public int assignedPartitions(String table) {
    return members.assignedPartitions(table);
  }

  @Override
  public Stream<Set<Integer>> partitionsOf(Positions.Reader reader) {
    return members.partitionsOf(reader);
  }

  /** While others join, members commit what they have read before they give their partitions up. */
  @Override
  public void requireMayCommit(String memberId, @Nullable String instanceId, int itsGeneration) {
    hear(memberId, instanceId, itsGeneration);
    if (phase == Phase.SYNCING) {
      throw Errors.REBALANCE_IN_PROGRESS.exception();
    }
  }

  @Override
  public boolean expire() {
    long nowMs = clockMs.getAsLong();
    offeredIds.values().removeIf(untilMs -> untilMs < nowMs);
    boolean overdue = phaseIsOverdue();
    int before = generation;
    boolean removed =
        removeAll(
            member -> {
              // A static member keeps its place through a rebalance, for as long as its session.
              boolean late =
                  overdue && (phase == Phase.SYNCING || member.joined().instanceId() == null);
              return !isWaiting(member.id()) && (members.isSilent(member) || late);
            });
    maybeEndJoining();
    return removed || generation != before;
  }

  /**
   * A static member has restarted. If it wants the same tables, it gets the same partitions. A
   * leader notices only the partitions that are added after its start, so one that has missed some
   * must assign anew.
   */
  private CompletableFuture<JoinGroupResponseData> replace(
      ClassicMember before, String id, Joined joined, short version, Collection<Topic> topics) {
    drop(before.id(), Errors.FENCED_INSTANCE_ID);
    boolean leads = leader.equals(before.id());
    leader = leads ? id : leader;
    if (phase != Phase.STABLE
        || !before.joined().tables().equals(joined.tables())
        || (leads
            && topics.stream()
                .anyMatch(topic -> assignedPartitions(topic.name()) != topic.partitions()))
        || !members.electProtocol().equals(protocol)) {
      return awaitRebalance(id);
    }
    JoinGroupResponseData answer = joinAnswer(id);
    if (leads && JoinGroupRequest.supportsSkippingAssignment(version)) {
      answer.setSkipAssignment(true);
    } else if (leads) {
      // An older client that knew that it leads would assign the partitions anew.
      answer.setLeader(before.id()).setMembers(List.of());
    }
    return completedFuture(answer);
  }

  private void requireFits(String type, Joined joined, @Nullable ClassicMember before) {
    joined.requireWithinLimits();
    boolean alone = members.stream().allMatch(member -> member.equals(before));
    if (type.isEmpty()
        || (!alone && !type.equals(protocolType))
        || !members.shareAProtocol(joined, before)) {
      throw Errors.INCONSISTENT_GROUP_PROTOCOL.exception();
    }
  }

  private String newId(Joined joined) {
    return "%.200s-%s"
        .formatted(requireNonNullElse(joined.instanceId(), joined.clientId()), nonces.get());
  }

  private CompletableFuture<JoinGroupResponseData> awaitRebalance(String id) {
    CompletableFuture<JoinGroupResponseData> answer =
        joining.computeIfAbsent(id, _ -> new CompletableFuture<>());
    rebalance();
    return answer;
  }

  private void rebalance() {
    if (phase != Phase.JOINING) {
      enter(Phase.JOINING);
      answerAll(
          syncing,
          _ -> new SyncGroupResponseData().setErrorCode(Errors.REBALANCE_IN_PROGRESS.code()));
    }
    maybeEndJoining();
  }

  private void maybeEndJoining() {
    if (phase != Phase.JOINING
        || (joining.size() < members.size()
            && (joining.isEmpty() || !onlyStaticMembersAreLate()))) {
      return;
    }
    generation++;
    if (members.isEmpty()) {
      protocol = "";
      leader = "";
      enter(Phase.STABLE);
      return;
    }
    protocol = members.electProtocol();
    leader = joining.containsKey(leader) ? leader : joining.keySet().iterator().next();
    enter(Phase.SYNCING);
    answerAll(joining, this::joinAnswer);
  }

  private boolean onlyStaticMembersAreLate() {
    return phaseIsOverdue()
        && members.stream()
            .allMatch(m -> joining.containsKey(m.id()) || m.joined().instanceId() != null);
  }

  private void assign(List<SyncGroupRequestAssignment> assignments) {
    members.assign(assignments, room);
    enter(Phase.STABLE);
    answerAll(syncing, this::syncAnswer);
  }

  private JoinGroupResponseData joinAnswer(String id) {
    JoinGroupResponseData answer =
        new JoinGroupResponseData()
            .setGenerationId(generation)
            .setProtocolType(protocolType)
            .setProtocolName(protocol)
            .setLeader(leader)
            .setMemberId(id);
    if (id.equals(leader)) {
      for (ClassicMember member : members.all()) {
        answer
            .members()
            .add(
                new JoinGroupResponseMember()
                    .setMemberId(member.id())
                    .setGroupInstanceId(member.joined().instanceId())
                    .setMetadata(metadata(member)));
      }
    }
    return answer;
  }

  private SyncGroupResponseData syncAnswer(String id) {
    return new SyncGroupResponseData()
        .setProtocolType(protocolType)
        .setProtocolName(protocol)
        .setAssignment(members.require(id, null).assignment().array());
  }

  private byte[] metadata(ClassicMember member) {
    return member.joined().metadata(protocol).orElseThrow().array();
  }

  /** A member cannot send heartbeats while it waits, so its session starts again now. */
  private <T> void answerAll(
      Map<String, CompletableFuture<T>> waiting, Function<String, T> answer) {
    waiting.forEach(
        (id, future) -> {
          members.hear(id);
          future.complete(answer.apply(id));
        });
    waiting.clear();
  }

  private void enter(Phase next) {
    phase = next;
    phaseBeganMs = clockMs.getAsLong();
  }

  private boolean phaseIsOverdue() {
    long tookMs = clockMs.getAsLong() - phaseBeganMs;
    return phase != Phase.STABLE
        && members.stream().allMatch(m -> tookMs > m.joined().rebalanceTimeoutMs());
  }

  private void hear(String id, @Nullable String instanceId, int itsGeneration) {
    ClassicMember member = members.require(id, instanceId);
    if (itsGeneration != generation) {
      throw Errors.ILLEGAL_GENERATION.exception();
    }
    members.hear(member.id());
  }

  private boolean removeAll(Predicate<ClassicMember> test) {
    List<ClassicMember> gone = members.stream().filter(test).toList();
    gone.forEach(member -> drop(member.id(), Errors.UNKNOWN_MEMBER_ID));
    if (!gone.isEmpty()) {
      rebalance();
    }
    return !gone.isEmpty();
  }

  private void drop(String id, Errors why) {
    members.remove(id);
    Stream.of(joining.remove(id), syncing.remove(id))
        .filter(Objects::nonNull)
        .forEach(waiting -> waiting.completeExceptionally(why.exception()));
  }
}
