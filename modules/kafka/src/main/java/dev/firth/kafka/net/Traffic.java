package dev.firth.kafka.net;

import dev.firth.server.status.Metrics;
import dev.firth.wire.ErrorCode;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.apache.kafka.common.protocol.ApiKeys;

/** What the port counts for the node's metrics. Any thread may call. */
final class Traffic {
  private final Map<String, LongAdder> requests = new ConcurrentHashMap<>();
  private final Map<String, LongAdder> answerBytes = new ConcurrentHashMap<>();
  private final Map<String, LongAdder> refusals = new ConcurrentHashMap<>();

  void showIn(Metrics metrics) {
    // A series must exist before its first event, or rate() misses that.
    add(requests, ApiKeys.FETCH.name, 0);
    add(answerBytes, ApiKeys.FETCH.name, 0);
    add(refusals, ErrorCode.UNAUTHENTICATED.text(), 0);
    metrics.addCounter("kafka_requests", "Kafka clients' requests.", "api", requests);
    metrics.addCounter(
        "kafka_answer_bytes", "The size of the answers to them.", "api", answerBytes);
    metrics.addCounter(
        "kafka_refusals",
        "Kafka logins that failed, and connections closed for a request.",
        "code",
        refusals);
  }

  void requested(ApiKeys api) {
    add(requests, api.name, 1);
  }

  void answered(ApiKeys api, int bytes) {
    add(answerBytes, api.name, bytes);
  }

  void refused(ErrorCode code) {
    add(refusals, code.text(), 1);
  }

  private static void add(Map<String, LongAdder> counts, String label, long amount) {
    counts.computeIfAbsent(label, _ -> new LongAdder()).add(amount);
  }
}
