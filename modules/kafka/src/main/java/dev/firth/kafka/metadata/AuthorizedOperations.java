package dev.firth.kafka.metadata;

import dev.firth.runtime.api.Access;
import dev.firth.runtime.api.Access.Scope;
import dev.firth.wire.TableName;
import org.apache.kafka.common.acl.AclOperation;

/** What a caller may do, as Kafka's bit sets. kafka-python fails if it asks and gets none. */
public final class AuthorizedOperations {
  private AuthorizedOperations() {}

  /** Whoever may describe a group may do all of it. */
  public static int onGroup() {
    return bit(AclOperation.READ) | bit(AclOperation.DESCRIBE) | bit(AclOperation.DELETE);
  }

  static int onCluster(Access caller) {
    return describing() | (caller.allowsAnywhere(Scope.ADMIN) ? bit(AclOperation.CREATE) : 0);
  }

  static int onTopic(Access caller, TableName table) {
    return describing()
        | (caller.allows(Scope.READ, table) ? bit(AclOperation.READ) : 0)
        | (caller.allows(Scope.WRITE, table) ? bit(AclOperation.WRITE) : 0);
  }

  private static int describing() {
    return bit(AclOperation.DESCRIBE) | bit(AclOperation.DESCRIBE_CONFIGS);
  }

  private static int bit(AclOperation operation) {
    return 1 << operation.code();
  }
}
