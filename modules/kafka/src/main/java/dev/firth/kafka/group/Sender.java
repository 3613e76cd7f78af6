package dev.firth.kafka.group;

import dev.firth.runtime.api.Access;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import java.util.Collection;
import org.apache.kafka.common.protocol.Errors;

/** Who sent a request, in which version, and over which connection. */
record Sender(short version, String clientId, String host, Access access, Link link) {
  /**
   * A connection to a process, whose later connections have higher numbers. Those to different
   * processes are ordered by the cluster's time of day.
   */
  record Link(String process, long number, long openedMs) {
    boolean isOlderThan(Link other, long wallMs) {
      // A time that is still to come is from before the clock was set back.
      return process.equals(other.process)
          ? number < other.number
          : openedMs < other.openedMs && other.openedMs <= wallMs;
    }
  }

  boolean mayRead(String topic) {
    try {
      return access.allows(Access.Scope.READ, TableName.parse(topic));
    } catch (FirthException notATableName) {
      return access.allows(Access.Scope.READ, null);
    }
  }

  /** Whether it may use a group, if that has only these tables. */
  boolean mayUse(String group, Collection<String> tables) {
    return access.allowsGroup(group) && tables.stream().allMatch(this::mayRead);
  }

  void requireMayUse(String group, Collection<String> tables) {
    if (!mayUse(group, tables)) {
      throw Errors.GROUP_AUTHORIZATION_FAILED.exception(
          "The token must allow the group, and have the scope 'read' on all the group's tables");
    }
  }
}
