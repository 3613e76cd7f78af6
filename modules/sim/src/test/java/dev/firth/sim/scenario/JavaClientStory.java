package dev.firth.sim.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.client.route.Route;
import dev.firth.client.stream.Payload;
import dev.firth.client.stream.Write;
import dev.firth.cluster.BucketMap;
import dev.firth.sim.Rig;
import dev.firth.sim.cost.Datacenter;
import dev.firth.sim.cost.Hardware;
import dev.firth.sim.cost.StoreServers;
import dev.firth.sim.load.Admin;
import dev.firth.sim.load.Api;
import dev.firth.sim.world.Host;
import dev.firth.sim.world.World;
import dev.firth.wire.Answer;
import dev.firth.wire.BucketHash;
import dev.firth.wire.RowWriter;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Nodes with costs, a table, and writes of rows of 500 bytes for a Java client's session. */
abstract class JavaClientStory {
  static final String URL = "http://n0";
  private static final TableName TABLE = Admin.name("t");
  static final int ROWS = 40;
  static final byte[] PAYLOAD = new byte[500];

  final World world = new World(0, null);
  final Datacenter datacenter =
      new Datacenter(world, 1, StoreServers.Size.spread(12), () -> Hardware.small(1));
  final Rig rig =
      new Rig(world, new Rig.Budgets(400 << 20, 64 << 20, 600_000), 256 << 20, datacenter);
  final List<String> refusals = new ArrayList<>();
  int acknowledged;
  long longestWaitMs;

  TableRef createTable(int buckets) {
    Host host = rig.start(URL);
    until(host::started);
    Api api = rig.clients().api();
    String body =
        """
        {"name": "%s", "schema": %s, "properties": {"firth.bucket-key": "key",
         "firth.buckets": "%d"}}"""
            .formatted(TABLE.name(), Robots.SCHEMA, buckets);
    CompletableFuture<Object> created = new CompletableFuture<>();
    api.catalog(
        "POST",
        "namespaces",
        "{\"namespace\": [\"" + TABLE.namespace() + "\"]}",
        _ ->
            api.catalog(
                "POST", "namespaces/" + TABLE.namespace() + "/tables", body, created::complete));
    until(created::isDone);
    CompletableFuture<BucketMap> map = api.once(node -> node.buckets(TABLE));
    until(map::isDone);
    return new TableRef(map.join().uuid(), TABLE);
  }

  Write write(int number, int rowCount, int keys, List<Route> routes) {
    long madeAtMs = world.nowMs();
    List<Integer> all =
        IntStream.range(0, rowCount).mapToObj(row -> (number + row % keys) % ROWS).toList();
    int first = BucketHash.bucket(BucketHash.ofLong(all.getFirst()), routes.size());
    Payload payload =
        new Payload(
            routes.get(first), keys == 1 ? routes.size() : Payload.SPREAD, rowCount, rows(all));
    return new Write(
        "w:" + number,
        payload,
        new Write.Listener() {
          @Override
          public void acknowledged(Write done, List<Answer.Ack> acks) {
            acknowledged++;
            longestWaitMs = Math.max(longestWaitMs, world.nowMs() - madeAtMs);
          }

          @Override
          public void refused(Write done, Answer.Refusal refusal) {
            refusals.add(refusal.message());
          }
        });
  }

  static ByteBuffer rows(List<Integer> keys) {
    RowWriter out = new RowWriter(2 * PAYLOAD.length * keys.size());
    for (int key : keys) {
      int bitmap = out.putBitmap(2);
      out.setPresent(bitmap, 0);
      out.putLong(key);
      out.setPresent(bitmap, 1);
      out.putBinary(PAYLOAD, 0, PAYLOAD.length);
    }
    return out.bytes();
  }

  void until(BooleanSupplier condition) {
    assertThat(world.runUntil(condition, 150_000)).as("it happens in time").isTrue();
  }
}
