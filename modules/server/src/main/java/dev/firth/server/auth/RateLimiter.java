package dev.firth.server.auth;

import dev.firth.server.auth.AccessRules.Kind;
import dev.firth.server.auth.AccessRules.Rate;
import dev.firth.server.auth.AccessRules.Selector;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Token buckets for tokens' keys and subjects, and for namespaces. Each holds one second of its
 * rate. A write passes while none of its buckets is in debt, so one of any size can pass, and later
 * ones wait for it. Safe for any thread.
 */
public final class RateLimiter {
  private static final double SECOND_NS = 1e9;
  private static final long SWEEP_NS = TimeUnit.MINUTES.toNanos(1);

  /** A rate that has been exceeded, and how long it takes until it allows another write. */
  public record Excess(Rate rate, long waitMs) {
    public FirthException refusal() {
      return new FirthException(
          ErrorCode.OVERLOADED, "%s. Send this again in %d ms".formatted(reason(), waitMs));
    }

    public String reason() {
      return "The %s '%s' is limited to %d bytes a second"
          .formatted(rate.kind().text(), rate.name(), rate.bytesPerSecond());
    }
  }

  /** What a token says of its holder. */
  record Sender(@Nullable String key, String subject) {}

  private static final class Bucket {
    final Rate rate;
    private double bytes;
    private long atNs;

    Bucket(Rate rate, long nowNs) {
      this.rate = rate;
      bytes = (double) rate.bytesPerSecond();
      atNs = nowNs;
    }

    /** Takes some bytes out, and returns how many are left. */
    synchronized double take(long taken, long nowNs) {
      double perSecond = (double) rate.bytesPerSecond();
      if (nowNs > atNs) {
        bytes = Math.min(perSecond, bytes + perSecond * (double) (nowNs - atNs) / SECOND_NS);
        atNs = nowNs;
      }
      bytes -= (double) taken;
      return bytes;
    }
  }

  private final LongSupplier clockNs;
  private final Map<Selector, Bucket> buckets = new ConcurrentHashMap<>();
  private volatile Map<Selector, Long> rates = Map.of();
  private volatile long sweptNs;

  RateLimiter(LongSupplier clockNs) {
    this.clockNs = clockNs;
    sweptNs = clockNs.getAsLong();
  }

  void enforce(List<Rate> rules) {
    Map<Selector, Long> indexed = new HashMap<>();
    rules.forEach(rule -> indexed.put(rule.selector(), rule.bytesPerSecond()));
    rates = indexed;
  }

  /** Counts a write against its rates and returns null, unless one of them is exceeded. */
  @Nullable Excess spend(Sender sender, @Nullable TableName table, long bytes) {
    if (rates.isEmpty()) {
      return null;
    }
    long nowNs = clockNs.getAsLong();
    List<Bucket> applying = bucketsOf(sender, table, nowNs);
    for (Bucket bucket : applying) {
      double left = bucket.take(0, nowNs);
      if (left < 0) {
        return new Excess(
            bucket.rate, (long) Math.ceil(-1000 * left / (double) bucket.rate.bytesPerSecond()));
      }
    }
    applying.forEach(bucket -> bucket.take(bytes, nowNs));
    return null;
  }

  /** Counts more bytes of a write that has passed. */
  void add(Sender sender, TableName table, long bytes) {
    long nowNs = clockNs.getAsLong();
    bucketsOf(sender, table, nowNs).forEach(bucket -> bucket.take(bytes, nowNs));
  }

  /** How many bytes would pass now. */
  long available(Sender sender, TableName table) {
    long nowNs = clockNs.getAsLong();
    return bucketsOf(sender, table, nowNs).stream()
        .mapToLong(bucket -> (long) bucket.take(0, nowNs))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** A namespace's rate covers those nested in it. */
  private List<Bucket> bucketsOf(Sender sender, @Nullable TableName table, long nowNs) {
    if (nowNs - sweptNs > SWEEP_NS) {
      sweptNs = nowNs;
      buckets
          .values()
          .removeIf(bucket -> bucket.take(0, nowNs) >= (double) bucket.rate.bytesPerSecond());
    }
    List<Bucket> found = new ArrayList<>(2);
    if (sender.key() != null) {
      addBucket(new Selector(Kind.KEY, sender.key()), nowNs, found);
    }
    addBucket(new Selector(Kind.SUBJECT, sender.subject()), nowNs, found);
    String namespace = table == null ? "" : table.namespace();
    for (int end = namespace.length(); end > 0; end = namespace.lastIndexOf('.', end - 1)) {
      addBucket(new Selector(Kind.NAMESPACE, namespace.substring(0, end)), nowNs, found);
    }
    return found;
  }

  private void addBucket(Selector selector, long nowNs, List<Bucket> found) {
    Long limit =
        rates.getOrDefault(selector, rates.get(new Selector(selector.kind(), AccessRules.EACH)));
    if (limit == null) {
      return;
    }
    found.add(
        buckets.compute(
            selector,
            (_, known) ->
                known != null && known.rate.bytesPerSecond() == limit
                    ? known
                    : new Bucket(new Rate(selector.kind(), selector.name(), limit), nowNs)));
  }
}
