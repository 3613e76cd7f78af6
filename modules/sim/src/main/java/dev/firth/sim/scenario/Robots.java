package dev.firth.sim.scenario;

import static java.util.Objects.requireNonNull;

import dev.firth.client.route.Nodes;
import dev.firth.client.route.Route;
import dev.firth.client.route.RoutedBytes;
import dev.firth.client.stream.Payload;
import dev.firth.client.stream.Session;
import dev.firth.client.stream.Write;
import dev.firth.cluster.BucketMap;
import dev.firth.sim.cost.Datacenter;
import dev.firth.sim.world.World;
import dev.firth.wire.Answer;
import dev.firth.wire.Home;
import dev.firth.wire.RowWriter;
import dev.firth.wire.TableRef;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A workload's writers, each a session of the real Java client. They keep to their schedule
 * whatever the cluster does. A robot has one key, and so the same bucket in every table of one
 * size.
 */
final class Robots {
  static final String SCHEMA =
      """
      {"type": "struct", "fields": [
        {"id": 1, "name": "key", "type": "long", "required": true},
        {"id": 2, "name": "payload", "type": "binary", "required": true}]}""";

  static final long GIVE_UP_MS = 90_000;

  private record Group(SimTransport transport, Nodes nodes, Map<Bucket, Route> routes) {}

  private record Robot(int key, Group process, Session session, Map<String, Long> numbers) {}

  private final World world;
  private final int scale;
  private final double leastWritesPerS;
  private final List<Group> processes = new ArrayList<>();
  private final List<Robot> robots = new ArrayList<>();
  private final byte[] noise = new byte[1 << 18];
  private double level;
  private boolean stopped;
  private long acknowledgedBytes;

  Robots(World world, Datacenter datacenter, Workload workload, List<String> urls) {
    this.world = world;
    this.scale = datacenter.scale();
    this.leastWritesPerS = workload.leastWritesPerS();
    world.random().nextBytes(noise);
    for (int i = 0; i < workload.processes(); i++) {
      processes.add(
          new Group(new SimTransport(world, datacenter), new Nodes(urls), new HashMap<>()));
    }
    int mostBuckets = workload.tables().stream().mapToInt(Workload.Table::buckets).max().orElse(1);
    for (int key = 0; key < Math.max(mostBuckets, workload.clients() / scale); key++) {
      Group process = world.pick(processes);
      Session session = new Session(process.transport(), process.nodes(), GIVE_UP_MS);
      robots.add(new Robot(key, process, session, new HashMap<>()));
    }
  }

  /** Starts a bucket's writes, given what the clients' lookup of its table found. */
  void start(Bucket bucket, TableRef table, BucketMap.Entry found) {
    for (Group process : processes) {
      Route route = new Route(table, bucket.number);
      route.learn(process.nodes().named(found.url()));
      process.routes().put(bucket, route);
    }
    double tableBytesPerS = bucket.table.mbPerS() * 1e6 / scale;
    int bytes = (int) Math.min(bucket.table.writeBytes(), tableBytesPerS / leastWritesPerS);
    schedule(bucket, Math.max(bytes, 16), world.random().nextDouble());
  }

  /** Sets the part of the workload's rate that is sent. */
  void setLevel(double level) {
    this.level = level;
  }

  void stop() {
    stopped = true;
  }

  /** The real bytes that the acknowledged writes stand for. */
  long acknowledgedBytes() {
    return acknowledgedBytes;
  }

  RoutedBytes routedBytes() {
    return processes.stream()
        .map(process -> process.nodes().routedBytes())
        .reduce(RoutedBytes.NONE, RoutedBytes::plus);
  }

  int mostConnections() {
    return processes.stream().mapToInt(process -> process.transport().files.most()).max().orElse(0);
  }

  /** A write stands for many whose times average out, so the gaps vary less than a robot's do. */
  private void schedule(Bucket bucket, int bytes, double gaps) {
    double gapMs = (double) bytes * scale / (bucket.mbPerS * bucket.surge * 1e3);
    world.after(
        (long) (gaps * gapMs + world.random().nextDouble()),
        () -> {
          if (!stopped) {
            if (world.chance(level)) {
              write(bucket, bytes);
            }
            schedule(bucket, bytes, world.random().nextDouble(0.5, 1.5));
          }
        });
  }

  private void write(Bucket bucket, int bytes) {
    int buckets = bucket.table.buckets();
    int rounds = Math.ceilDiv(robots.size() - bucket.number, buckets);
    Robot robot = robots.get(bucket.number + buckets * world.random().nextInt(rounds));
    long number = robot.numbers().merge(bucket.table.name(), 1L, Long::sum);
    String id = "r" + robot.key() + Home.suffix(bucket.number) + ":" + number;
    Route route = requireNonNull(robot.process().routes().get(bucket));
    Payload payload = new Payload(route, buckets, 1, row(robot.key(), bytes));
    Write write = new Write(id, payload, new Ending(bucket, bytes));
    world.trace(() -> "client makes " + id + " " + bucket);
    bucket.sent(id, world.nowMs());
    robot.session().submit(write);
  }

  private ByteBuffer row(long key, int bytes) {
    RowWriter out = new RowWriter(bytes + 16);
    int bitmap = out.putBitmap(2);
    out.setPresent(bitmap, 0);
    out.putLong(key);
    out.setPresent(bitmap, 1);
    out.putBinary(noise, world.random().nextInt(noise.length - bytes), bytes - out.size() - 2);
    return out.bytes();
  }

  private final class Ending implements Write.Listener {
    private final Bucket bucket;
    private final int bytes;

    Ending(Bucket bucket, int bytes) {
      this.bucket = bucket;
      this.bytes = bytes;
    }

    @Override
    public void acknowledged(Write write, List<Answer.Ack> acks) {
      acknowledgedBytes += (long) bytes * scale;
      bucket.acknowledged(write.id(), acks.getFirst(), world.nowMs());
    }

    @Override
    public void refused(Write write, Answer.Refusal refusal) {
      world.trace(() -> bucket + " " + write.id() + " is given up: " + refusal);
      bucket.gaveUp(write.id(), world.nowMs());
    }
  }
}
