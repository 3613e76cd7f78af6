package dev.firth.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.rows.BucketRows;
import dev.firth.rows.JsonRows;
import dev.firth.rows.RowSchema;
import dev.firth.runtime.ManualLoop;
import dev.firth.runtime.Peers;
import dev.firth.runtime.api.Access;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.store.MemoryStore;
import dev.firth.tables.StreamTable;
import dev.firth.wire.Answer;
import dev.firth.wire.Basis;
import dev.firth.wire.Place;
import dev.firth.wire.Request;
import dev.firth.wire.Share;
import dev.firth.wire.Siblings;
import dev.firth.wire.TableName;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/**
 * Wrote {@code stores/0.3.0-rounds.jsonl}, and compiles only against release 0.3.0. It was run as a
 * test of that release's module {@code node}, with a copy of {@code SpreadWrites} beside it. Three
 * nodes share a loop and a store, and the dump is what they would leave if all died at once.
 */
final class RoundsSample {
  private final ManualLoop loop = new ManualLoop(1, 1_700_000_000_000L);
  private final MemoryStore store = new MemoryStore(loop::wallMs);
  private final Map<String, Node> nodes = new TreeMap<>();
  private final Map<String, Function<byte[], CompletableFuture<byte[]>>> handlers = new HashMap<>();
  private final Map<Integer, String> owners = new TreeMap<>();
  private boolean losesVotes;
  private int lostVotes;

  @Test
  void write() throws Exception {
    List.of("a", "b", "c").forEach(this::start);
    loop.advance(10_000);
    post("namespaces", "{'namespace': ['fleet']}");
    post(
        "namespaces/fleet/tables",
        """
        {'name': 'events', 'schema': {'type': 'struct', 'fields': [
           {'id': 1, 'name': 'robot', 'type': 'string', 'required': true},
           {'id': 2, 'name': 'note', 'type': 'string', 'required': true}]},
         'properties': {'firth.bucket-key': 'robot', 'firth.buckets': '16'}}""");
    acknowledged(send(SpreadWrites.FLUSHED, SpreadWrites.KEYS));
    acknowledged(send(SpreadWrites.USED_TWICE, SpreadWrites.KEYS));
    acknowledged(send(SpreadWrites.USED_TWICE, SpreadWrites.OTHER_KEYS));
    loop.advance(30_000);

    // The last writes must lie between two flushes.
    loop.advance(1_000 - loop.wallMs() % 1_000 + 50);
    List<String> files = files();
    owners.clear();
    acknowledged(send(SpreadWrites.LOGGED, SpreadWrites.KEYS));
    assertThat(owners.values()).contains("a", "b", "c");
    assertThat(SpreadWrites.OPEN_KEYS.stream().map(key -> owners.get(key % 16)).distinct())
        .hasSize(2);

    // Both owners log their parts, but the sequencer never hears that.
    losesVotes = true;
    var open = send(List.of(SpreadWrites.OPEN), SpreadWrites.OPEN_KEYS);
    loop.advance(200);
    assertThat(lostVotes).isPositive();
    assertThat(open).noneMatch(CompletableFuture::isDone);
    assertThat(files()).isEqualTo(files);
    StoreDump.of(store).write(Path.of("target/0.3.0-rounds.jsonl"));
  }

  private List<String> files() {
    return StoreDump.of(store).objects().stream()
        .map(StoreDump.Line::key)
        .filter(key -> key.endsWith(".parquet"))
        .toList();
  }

  private void start(String name) {
    Node node =
        new Node(
            new Environment(
                loop, store, loop, store, new Link(name), new UnpooledByteBufAllocator(false)),
            new NodeSettings(name, name, name, 64 << 20, 1 << 20, 16 << 20, Map.of(), 60_000));
    nodes.put(name, node);
    loop.await(node.start());
  }

  private void post(String path, String body) {
    List<String> segments = List.of(("v1/" + path).split("/"));
    var request = new ApiRequest("POST", segments, Map.of(), Map.of(), json(body), Access.OPEN);
    assertThat(loop.await(nodes.get("a").catalog().handle(request)).status()).isEqualTo(200);
  }

  /** Splits each write, and ties its shares together, as that release's HTTP server does. */
  private List<CompletableFuture<Answer>> send(List<String> ids, List<Integer> keys) {
    var writes = nodes.get("a").writes();
    StreamTable table = loop.await(writes.reload(new TableName("fleet", "events")));
    RowSchema schema = RowSchema.of(table.layout(), table.layout().schemaId());
    List<CompletableFuture<Answer>> answers = new ArrayList<>();
    for (String id : ids) {
      List<BucketRows> parts = JsonRows.parse(schema, json(SpreadWrites.rows(keys, id)), false);
      Siblings siblings = new Siblings(loop.random().nextLong(), parts.size());
      for (BucketRows part : parts) {
        CompletableFuture<Answer> answer = new CompletableFuture<>();
        answers.add(answer);
        writes.submit(
            new Share(
                table.ref(),
                part.bucket(),
                id,
                Place.ALONE,
                schema.schemaId(),
                part.rowCount(),
                part.bytes(),
                false,
                Share.wholeFrom(part.bucket(), 16, parts, BucketRows::bucket),
                Basis.NONE,
                siblings),
            answer::complete);
      }
    }
    return answers;
  }

  private void acknowledged(List<CompletableFuture<Answer>> answers) {
    for (var answer : answers) {
      Answer.Ack ack = (Answer.Ack) loop.await(answer);
      assertThat(ack.duplicate()).isFalse();
      owners.put(ack.bucket(), ack.owner());
    }
  }

  private static byte[] json(String text) {
    return text.replace('\'', '"').getBytes(UTF_8);
  }

  private final class Link implements Peers {
    private final String name;

    Link(String name) {
      this.name = name;
    }

    @Override
    public CompletableFuture<byte[]> call(String url, String operation, byte[] body, long limitMs) {
      var reply =
          CompletableFuture.supplyAsync(() -> handlers.get(url + " " + operation), loop)
              .thenCompose(handler -> handler.apply(body));
      if (losesVotes && new String(body, UTF_8).contains("\"prepare\":{")) {
        reply.thenRun(() -> lostVotes++);
        return new CompletableFuture<>();
      }
      return reply;
    }

    @Override
    public void serve(String operation, Function<byte[], CompletableFuture<byte[]>> handler) {
      handlers.put(name + " " + operation, handler);
    }

    @Override
    public void forward(String url, Request request, Consumer<Answer> callback) {
      loop.execute(() -> nodes.get(url).writes().submitForwarded(request, callback));
    }
  }
}
