package dev.firth.kafka.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.UUID;

/** An address at which Kafka clients reach a node, or several nodes behind a load balancer. */
public record Broker(int id, String host, int port) {
  /** Java's client names its link to a coordinator by the largest int less the broker's ID. */
  private static final int ID_MASK = (1 << 30) - 1;

  /** The broker at {@code host:port}. Its ID is a hash of that, so it outlives restarts. */
  public static Broker at(String address) {
    int colon = address.lastIndexOf(':');
    return new Broker(
        UUID.nameUUIDFromBytes(address.getBytes(UTF_8)).hashCode() & ID_MASK,
        address.substring(0, colon).replace("[", "").replace("]", ""),
        Integer.parseInt(address.substring(colon + 1)));
  }
}
