package dev.firth.client;

import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * How to reach a cluster, and how patient to be with it.
 *
 * @param urls any of its nodes; the others are discovered. An {@code https} URL means TLS.
 * @param token gives the bearer token, or null, for each new connection and request
 * @param tls whom to trust, or null for the JDK's default
 * @param writer what generated write IDs start with. A token that is bound to a key needs that key.
 * @param maxInFlightBytes how much one client may have unacknowledged before a write blocks
 * @param giveUpAfter how long a write or a request is retried
 * @param maxConnections above this many in a group, no client adds a connection to its first
 * @param compression whether writes are sent gzipped, as a spool's always are. It is off because it
 *     costs CPU at both ends. Turn it on for a slow or metered link: see
 *     journal/decisions/spool.md.
 */
public record ClientSettings(
    List<String> urls,
    Supplier<@Nullable String> token,
    @Nullable SSLContext tls,
    String writer,
    long maxInFlightBytes,
    Duration giveUpAfter,
    int ioThreads,
    int maxConnections,
    boolean compression) {

  public ClientSettings {
    urls = List.copyOf(urls);
    if (urls.isEmpty() || ioThreads < 1 || maxInFlightBytes < 1) {
      throw new IllegalArgumentException("A client needs a URL, a thread and room for a write");
    }
  }

  public static ClientSettings of(String... urls) {
    return of(List.of(urls));
  }

  public static ClientSettings of(List<String> urls) {
    return new ClientSettings(
        urls,
        () -> null,
        null,
        WriteIds.DEFAULT_NAME,
        64 << 20,
        Duration.ofMinutes(2),
        1,
        15_000,
        false);
  }

  public ClientSettings withToken(@Nullable String token) {
    return withTokens(() -> token);
  }

  /** For tokens that expire. The supplier runs on an I/O thread, and must not block. */
  public ClientSettings withTokens(Supplier<@Nullable String> token) {
    return new ClientSettings(
        urls,
        token,
        tls,
        writer,
        maxInFlightBytes,
        giveUpAfter,
        ioThreads,
        maxConnections,
        compression);
  }

  public ClientSettings withTls(@Nullable SSLContext tls) {
    return new ClientSettings(
        urls,
        token,
        tls,
        writer,
        maxInFlightBytes,
        giveUpAfter,
        ioThreads,
        maxConnections,
        compression);
  }

  public ClientSettings withWriter(String writer) {
    return new ClientSettings(
        urls,
        token,
        tls,
        writer,
        maxInFlightBytes,
        giveUpAfter,
        ioThreads,
        maxConnections,
        compression);
  }

  public ClientSettings withMaxInFlightBytes(long maxInFlightBytes) {
    return new ClientSettings(
        urls,
        token,
        tls,
        writer,
        maxInFlightBytes,
        giveUpAfter,
        ioThreads,
        maxConnections,
        compression);
  }

  public ClientSettings withGiveUpAfter(Duration giveUpAfter) {
    return new ClientSettings(
        urls,
        token,
        tls,
        writer,
        maxInFlightBytes,
        giveUpAfter,
        ioThreads,
        maxConnections,
        compression);
  }

  public ClientSettings withIoThreads(int ioThreads) {
    return new ClientSettings(
        urls,
        token,
        tls,
        writer,
        maxInFlightBytes,
        giveUpAfter,
        ioThreads,
        maxConnections,
        compression);
  }

  public ClientSettings withCompression(boolean compression) {
    return new ClientSettings(
        urls,
        token,
        tls,
        writer,
        maxInFlightBytes,
        giveUpAfter,
        ioThreads,
        maxConnections,
        compression);
  }

  public ClientSettings withMaxConnections(int maxConnections) {
    return new ClientSettings(
        urls,
        token,
        tls,
        writer,
        maxInFlightBytes,
        giveUpAfter,
        ioThreads,
        maxConnections,
        compression);
  }
}
