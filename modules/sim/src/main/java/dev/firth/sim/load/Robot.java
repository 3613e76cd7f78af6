package dev.firth.sim.load;

import static java.util.Objects.requireNonNull;

import dev.firth.runtime.Futures;
import dev.firth.sim.world.World;
import dev.firth.tables.StreamTable;
import dev.firth.wire.TableName;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes to one table name in bursts, repeats old writes, and follows the table as it changes. */
public final class Robot {
  private enum IdForm {
    COUNTED,
    SPARSE,
    DESCENDING,
    FREE
  }

  private final Clients clients;
  private final World world;
  private final String name;
  private final TableName table;
  private final long meanGapMs;
  private final IdForm form;
  private final boolean manyKeys;
  private final boolean claims;
  private final List<Stream> streams = new ArrayList<>();
  private long[] counters = {};
  private @Nullable StreamTable known;
  private @Nullable StreamTable began;
  private long wholeWrites;
  private boolean stopped;

  public Robot(Clients clients, String name, TableName table, long meanGapMs) {
    this(clients, name, table, meanGapMs, false);
  }

  /** With {@code manyKeys}, half of its writes have shares in several buckets. */
  public Robot(Clients clients, String name, TableName table, long meanGapMs, boolean manyKeys) {
    this.manyKeys = manyKeys;
    this.claims = clients.world().chance(0.3);
    this.clients = clients;
    this.world = clients.world();
    this.name = name;
    this.table = table;
    this.meanGapMs = meanGapMs;
    this.form = world.oneOf(IdForm.values());
    follow();
    world.after(0, this::act);
  }

  /** Starts no more writes, and repeats a few old ones. */
  public void stop() {
    stopped = true;
    streams.forEach(Stream::repeatAny);
  }

  private void follow() {
    if (!stopped) {
      Futures.on(clients.api().once(node -> node.writes().reload(table)), this::learn, _ -> {});
      world.after(known == null ? 500 : world.between(1_000, 8_000), this::follow);
    }
  }

  private void learn(StreamTable found) {
    if (known == null || !known.ref().equals(found.ref())) {
      if (clients.ledger().dropped(found.ref().uuid())) {
        return;
      }
      streams.clear();
      began = found;
      counters = new long[found.layout().buckets()];
      for (int bucket = 0; bucket < counters.length; bucket++) {
        Stream stream = new Stream(clients, found, bucket, world.chance(0.5));
        if (manyKeys) {
          stream.tells(this::learn);
          (streams.isEmpty() ? stream : streams.getFirst()).sender.adopt(stream);
        }
        streams.add(world.chance(0.2) && (manyKeys || claims) ? stream.awayFromHome() : stream);
      }
    }
    known = found;
    streams.forEach(stream -> stream.describe(found));
  }

  private void act() {
    if (stopped) {
      return;
    }
    world.after((long) (meanGapMs * world.random().nextExponential()), this::act);
    if (streams.isEmpty()) {
      return;
    }
    int bucket = world.random().nextInt(streams.size());
    clients.api().locateOnJoiningNodes(requireNonNull(known).ref(), bucket);
    Stream stream = streams.get(bucket);
    if (world.chance(0.15)) {
      stream.repeatAny();
    }
    if (manyKeys && world.chance(0.5)) {
      writeWhole(stream);
    }
    if (manyKeys && world.chance(0.1)) {
      stream.reuseAnId();
    }
    if (manyKeys && streams.size() > 1 && world.chance(0.05)) {
      race();
    }
    for (long burst = world.oneOf(1, 1, 2, 4); burst > 0 && !stream.full(); burst--) {
      stream.write(id(counters[bucket]++));
      if (world.chance(0.2)) {
        stream.repeatInLine();
      }
    }
  }

  private void writeWhole(Stream first) {
    double share = world.oneOf(0.15, 0.15, 1.0);
    List<Stream> some = streams.stream().filter(s -> s == first || world.chance(share)).toList();
    if (some.stream().noneMatch(Stream::full)) {
      WholeWrite.send(some, "whole-" + id(wholeWrites++));
    }
  }

  /** Two senders that follow no stream use one ID for rows in different buckets. */
  private void race() {
    int split = 1 + world.random().nextInt(streams.size() - 1);
    StreamTable first = requireNonNull(began);
    WholeWrite.race(
        strangers(first, 0, split),
        strangers(first, split, streams.size()),
        "race-" + id(wholeWrites++));
  }

  private List<Stream> strangers(StreamTable table, int from, int to) {
    return world
        .random()
        .ints(2, from, to)
        .distinct()
        .mapToObj(bucket -> new Stream(clients, table, bucket, false).overHttp())
        .toList();
  }

  private String id(long count) {
    return switch (form) {
      case COUNTED -> name + ":" + count;
      case SPARSE -> name + ":" + count * 1_000_003;
      case DESCENDING -> name + ":" + (1_000_000 - count);
      case FREE -> count + "-" + name;
    };
  }
}
