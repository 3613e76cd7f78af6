package dev.firth.importworker;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.client.Api;
import dev.firth.client.TableLayout;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Which of a run's write IDs a table already has, and where. */
final class EarlierRun {
  private static final int IDS_PER_REQUEST = 1000;
  private static final int REQUESTS_AT_ONCE = 16;

  private final List<String> ids;
  private final Map<Integer, Set<Integer>> bucketsByWrite = new ConcurrentHashMap<>();

  /** Asks every bucket. */
  EarlierRun(Api api, TableLayout layout, List<String> ids) throws IOException {
    this.ids = ids;
    List<Integer> buckets = IntStream.range(0, layout.buckets()).boxed().toList();
    Parallel.each(buckets, REQUESTS_AT_ONCE, bucket -> ask(api, layout, bucket));
  }

  String id(int write) {
    return ids.get(write);
  }

  Set<String> usedIds() {
    return bucketsByWrite.keySet().stream().map(ids::get).collect(Collectors.toSet());
  }

  /** The buckets that have this write's ID. */
  Set<Integer> bucketsOf(int write) {
    return bucketsByWrite.getOrDefault(write, Set.of());
  }

  private void ask(Api api, TableLayout layout, int bucket) {
    String path = "/api/tables/" + Api.segment(layout.table().name().toString()) + "/written";
    for (int from = 0; from < ids.size(); from += IDS_PER_REQUEST) {
      int to = Math.min(ids.size(), from + IDS_PER_REQUEST);
      List<String> some = ids.subList(from, to);
      JsonNode written =
          api.call("POST", path, Map.of("bucket", bucket, "buckets", layout.buckets(), "ids", some))
              .path("written");
      for (int write = from; write < to; write++) {
        if (written.path(write - from).asBoolean()) {
          bucketsByWrite.computeIfAbsent(write, _ -> ConcurrentHashMap.newKeySet()).add(bucket);
        }
      }
    }
  }
}
