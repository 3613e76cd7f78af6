package dev.firth.client;

import static java.util.stream.Collectors.joining;

import dev.firth.client.schema.SchemaText;
import dev.firth.wire.Answer;
import dev.firth.wire.Ask;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Function;
import java.util.stream.IntStream;

/** One table on a few fake nodes, whose owners keep the rule of {@link Share#place} and no more. */
final class FakeCluster implements AutoCloseable {
  static final String TABLE = "fleet.events";
  static final int BUCKETS = 4;

  final List<FakeNode> nodes = new ArrayList<>();
  final AtomicIntegerArray owners = new AtomicIntegerArray(BUCKETS);
  volatile UUID uuid = UUID.randomUUID();
  volatile String columns = "robot string not null, n long, payload binary";
  volatile String partitionFields = "";
  private final List<String> definitions = new ArrayList<>();

  /** Gives the code with which to refuse a share before its owner sees it, or null. */
  volatile Function<Share, ErrorCode> refusals = share -> null;

  private final Set<Long> taken = new HashSet<>();
  private final List<List<String>> logs = new ArrayList<>();

  /** Where each write of a bucket begins, and then where the last ends. */
  private final List<List<Integer>> offsets = new ArrayList<>();

  FakeCluster(int nodeCount) throws IOException {
    for (int i = 0; i < nodeCount; i++) {
      nodes.add(new FakeNode(this));
    }
    for (int bucket = 0; bucket < BUCKETS; bucket++) {
      owners.set(bucket, bucket % nodeCount);
      logs.add(new ArrayList<>());
      offsets.add(new ArrayList<>(List.of(0)));
    }
  }

  ClientSettings settings() {
    return ClientSettings.of(nodes.get(0).url);
  }

  FakeNode owner(int bucket) {
    return nodes.get(owners.get(bucket));
  }

  /** The IDs that a bucket has accepted, in order. */
  synchronized List<String> log(int bucket) {
    return List.copyOf(logs.get(bucket));
  }

  /** Forgets every write, as a restore would. */
  synchronized void goBack() {
    logs.forEach(List::clear);
    offsets.forEach(starts -> starts.subList(1, starts.size()).clear());
  }

  synchronized Answer accept(Share share) {
    List<String> log = logs.get(share.bucket());
    ErrorCode refusal =
        share.table().uuid().equals(uuid) ? refusals.apply(share) : ErrorCode.STALE_TABLE;
    boolean duplicate = log.contains(share.id());
    if (refusal != null) {
      return new Answer.Refusal(refusal, "as the test asked");
    } else if (!inOrder(share.place(), log)) {
      return new Answer.Refusal(ErrorCode.OUT_OF_ORDER, "too early");
    } else if (!duplicate) {
      log.add(share.id());
      List<Integer> starts = offsets.get(share.bucket());
      starts.add(starts.get(starts.size() - 1) + share.rowCount());
    }
    taken.add(share.place().ticket());
    int bucket = share.bucket();
    return new Answer.Ack(
        bucket,
        1,
        offsets.get(bucket).get(log.indexOf(share.id())),
        share.rowCount(),
        duplicate,
        owner(bucket).url);
  }

  Answer ask(Ask ask) {
    return new Answer.Grant(ask.bytes(), owner(ask.bucket()).url);
  }

  private boolean inOrder(Place place, List<String> log) {
    return place.afterTicket() != Place.NO_TICKET
        ? taken.contains(place.afterTicket())
        : place.after() == null || log.contains(place.after());
  }

  String answer(String path) {
    if (path.endsWith("/buckets")) {
      return IntStream.range(0, BUCKETS)
          .mapToObj(n -> "{\"bucket\": %d, \"url\": \"%s\"}".formatted(n, owner(n).url))
          .collect(joining(",", "{\"uuid\": \"" + uuid + "\", \"buckets\": [", "]}"));
    }
    String members = nodes.stream().map(n -> "{\"url\": \"" + n.url + "\"}").collect(joining(","));
    return """
        {"uuid": "%s", "revision": %d, "buckets": %d, "key_field_id": 1, "schema": %s, "nodes": [%s],
         "partition_spec": {"fields": [%s]}}"""
        .formatted(uuid, revision(), BUCKETS, SchemaText.parse(columns), members, partitionFields);
  }

  private synchronized int revision() {
    String now = columns + partitionFields;
    if (definitions.isEmpty() || !definitions.get(definitions.size() - 1).equals(now)) {
      definitions.add(now);
    }
    return definitions.size();
  }

  @Override
  public void close() throws IOException {
    for (FakeNode node : nodes) {
      node.close();
    }
  }
}
