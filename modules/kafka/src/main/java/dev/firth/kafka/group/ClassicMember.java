package dev.firth.kafka.group;

import static java.util.Objects.requireNonNullElse;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.types.SchemaException;
import org.jspecify.annotations.Nullable;

/**
 * One member of a {@link ClassicMembership}, as it is stored. Each buffer wraps a whole array,
 * which answers share.
 *
 * @param assignment as the leader sent it
 */
record ClassicMember(String id, Joined joined, ByteBuffer assignment) {
  static final ByteBuffer NOTHING = ByteBuffer.allocate(0);

  /** An assignor that a member offers, with its subscription. The buffer is never moved. */
  record Protocol(String name, ByteBuffer metadata) {}

  /** What a member said when it last joined. A static member has an instance ID. */
  record Joined(
      @Nullable String instanceId,
      String clientId,
      String host,
      int sessionTimeoutMs,
      int rebalanceTimeoutMs,
      List<Protocol> protocols,
      List<String> tables) {
    static Joined from(Sender sender, JoinGroupRequestData request) {
      List<Protocol> protocols =
          request.protocols().stream()
              .map(offer -> new Protocol(offer.name(), ByteBuffer.wrap(offer.metadata())))
              .toList();
      boolean consumer = request.protocolType().equals(ConsumerProtocol.PROTOCOL_TYPE);
      return new Joined(
          request.groupInstanceId(),
          sender.clientId(),
          sender.host(),
          request.sessionTimeoutMs(),
          request.rebalanceTimeoutMs() < 0
              ? request.sessionTimeoutMs()
              : request.rebalanceTimeoutMs(),
          protocols,
          consumer
              ? protocols.stream()
                  .flatMap(Joined::topics)
                  .distinct()
                  .filter(sender::mayRead)
                  .sorted()
                  .toList()
              : List.of());
    }

    private static Stream<String> topics(Protocol protocol) {
      try {
        // Every version of a subscription begins as the first does.
        ByteBuffer bytes = protocol.metadata().duplicate();
        ConsumerProtocol.deserializeVersion(bytes);
        return ConsumerProtocol.deserializeSubscription(bytes, (short) 0).topics().stream();
      } catch (SchemaException e) {
        throw Errors.INCONSISTENT_GROUP_PROTOCOL.exception();
      }
    }

    void requireWithinLimits() {
      if (sessionTimeoutMs < GroupLimits.MIN_SESSION_MS
          || sessionTimeoutMs > GroupLimits.MAX_SESSION_MS) {
        throw Errors.INVALID_SESSION_TIMEOUT.exception();
      }
      if (tables.size() > GroupLimits.TABLES || protocols.size() > GroupLimits.ASSIGNORS) {
        throw Errors.GROUP_MAX_SIZE_REACHED.exception();
      }
    }

    Optional<ByteBuffer> metadata(String protocol) {
      return protocols.stream()
          .filter(p -> p.name().equals(protocol))
          .map(Protocol::metadata)
          .findFirst();
    }

    /** About its size in the record, which has the metadata in base64 and its tables as text. */
    long bytes() {
      return Membership.MEMBER_BYTES
          + 2L * (clientId.length() + requireNonNullElse(instanceId, "").length())
          + protocols.stream()
              .mapToLong(p -> 32 + p.name().length() + 3L * p.metadata().remaining())
              .sum();
    }
  }

  /** Those that it has been assigned, if it is a consumer. */
  Stream<TopicPartition> partitions() {
    try {
      return ConsumerProtocol.deserializeAssignment(assignment.duplicate()).partitions().stream();
    } catch (SchemaException noneOrOfAnotherProtocol) {
      return Stream.empty();
    }
  }
}
