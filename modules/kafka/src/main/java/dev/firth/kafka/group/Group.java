package dev.firth.kafka.group;

import static java.util.Objects.requireNonNullElse;

import dev.firth.kafka.fetch.Positions;
import dev.firth.runtime.api.Access;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** A group's members and offsets, in memory. It does no I/O and sets no timer. */
final class Group {
  private final String id;
  private final ClassicMembership classic;
  private final ConsumerMembership consumer;
  private final Offsets offsets;
  private final CommitOrder commits;
  private @Nullable String owner;

  Group(
      String id,
      GroupRecord.State saved,
      LongSupplier clockMs,
      Supplier<String> nonces,
      Room room,
      CommitOrder commits,
      BooleanSupplier mayBeLost) {
    this.commits = commits;
    this.id = id;
    owner = saved.owner();
    classic =
        new ClassicMembership(
            requireNonNullElse(saved.classic(), ClassicMembership.Saved.NEW),
            clockMs,
            nonces,
            room);
    consumer =
        new ConsumerMembership(
            requireNonNullElse(saved.consumer(), ConsumerMembership.Saved.NEW),
            clockMs,
            nonces,
            room);
    offsets = new Offsets(saved.tables(), room, mayBeLost);
  }

  /** A group that is only looked at. */
  static Group viewOf(String id, GroupRecord.State saved) {
    return new Group(
        id,
        saved,
        () -> 0,
        () -> "",
        (_, _) -> {},
        new CommitOrder(GroupRecord.ABSENT, 0, () -> 0, Long.MAX_VALUE),
        () -> false);
  }

  String id() {
    return id;
  }

  GroupRecord.State save() {
    return new GroupRecord.State(
        classic.save(), consumer.save(), offsets.save(), commits.save(), owner);
  }

  Offsets offsets() {
    return offsets;
  }

  CommitOrder commits() {
    return commits;
  }

  /** A group exists while it has members or offsets. Its record stays for good. */
  boolean exists() {
    return !members().isEmpty() || !offsets.tables().isEmpty();
  }

  /** Whether nothing would be lost if it were loaded again. */
  boolean isIdle() {
    return members().isEmpty() && !classic.awaitsMembers();
  }

  Membership members() {
    boolean onlyNewer = classic.protocolType().isEmpty() && consumer.wasUsed();
    return !consumer.isEmpty() || onlyNewer ? consumer : classic;
  }

  /** Those that have the reader's host and client ID. */
  Stream<Positions.InGroup> members(Positions.Reader reader) {
    return members()
        .partitionsOf(reader)
        .filter(assigned -> !assigned.isEmpty())
        .map(assigned -> new Positions.InGroup(assigned, offsets.committed(reader.table())));
  }

  /** Throws the refusal while the group has members under the other protocol. */
  ClassicMembership classic(Errors refusal) {
    if (!consumer.isEmpty()) {
      throw refusal.exception();
    }
    return classic;
  }

  ConsumerMembership consumer() {
    return consumer;
  }

  void requireNoClassicMembers() {
    if (!classic.isEmpty()) {
      // This error ends a consumer of any client, and Java's shows its message.
      throw Errors.INVALID_REQUEST.exception(
          "The group has members with group.protocol=classic. Stop them all before changing the protocol.");
    }
  }

  /** The tables that it has offsets in or subscribes to. */
  Set<String> tables() {
    Set<String> tables = new HashSet<>(offsets.tables());
    tables.addAll(members().tables());
    return tables;
  }

  /** A member needs only its own tables, so a newcomer with more of them does not lock it out. */
  void requireAccess(Sender sender, String memberId) {
    List<String> own = members().tablesOf(memberId).orElse(List.of());
    sender.requireMayUse(id, own.isEmpty() ? tables() : own);
    requireOwnedBy(sender);
  }

  /** For requests that change the group. */
  void requireOwnedBy(Sender sender) {
    if (sender.user().ownGroupsOnly()
        && owner != null
        && !Access.owns(sender.user().subject(), owner)) {
      throw Errors.GROUP_AUTHORIZATION_FAILED.exception(
          "The group belongs to another subject. To share it, name it in the token's --groups");
    }
  }

  /** The first to join a group or commit in it owns it, for as long as it exists. */
  void noteUsedBy(Sender sender) {
    owner = owner == null ? sender.user().subject() : owner;
  }

  /** For requests of administrators. */
  void requireExists(Sender sender) {
    sender.requireMayUse(id, tables());
    if (!exists()) {
      throw Errors.GROUP_ID_NOT_FOUND.exception(
          "The group " + id + " has no members and no offsets");
    }
  }

  /**
   * Notes that members are about to read a table. It goes by the partitions that they have been
   * assigned, since their leader may not have heard of a doubling yet.
   */
  void beginIfAssigned(Topic topic) {
    int partitions =
        offsets.tables().contains(topic.name()) ? 0 : members().assignedPartitions(topic.name());
    if (partitions > 0) {
      offsets.begin(topic, Math.min(partitions, topic.partitions()));
    }
  }

  /** Throws unless offsets may be committed so. A client that is no member gives generation -1. */
  void requireMayCommit(Sender sender, OffsetCommitRequestData request) {
    requireAccess(sender, request.memberId());
    if (request.generationIdOrMemberEpoch() < 0 && members().isEmpty()) {
      return;
    }
    members()
        .requireMayCommit(
            request.memberId(), request.groupInstanceId(), request.generationIdOrMemberEpoch());
  }

  /** Takes in what a lookup has found. */
  void observe(Collection<Topic> topics) {
    topics.forEach(offsets::forgetPredecessor);
  }

  /** Forgets what was kept for members that have gone. */
  void tidy() {
    // Until they are reconciled, members may hold partitions of a table that has been dropped.
    if (members().state() != GroupState.RECONCILING) {
      offsets.forgetUnread(members()::tables);
    }
    if (!exists()) {
      owner = null;
    }
    commits.forget(
        client ->
            client.memberId().isEmpty()
                ? !offsets.tables().contains(client.table())
                : members().tablesOf(client.memberId()).isEmpty());
  }
}
