package dev.firth.sim.load;

import dev.firth.cluster.follow.BucketReader;
import dev.firth.runtime.Futures;
import dev.firth.sim.check.FollowChecker;
import dev.firth.sim.world.Network;
import dev.firth.sim.world.World;
import dev.firth.tables.BucketPage;
import dev.firth.tables.StreamTable;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Follows all buckets of a table from their starts, through any node, and then those of the next
 * table with its name. Now and then it falls behind, goes back, or asks where a bucket ends.
 */
public final class Follower {
  private static final long TIMEOUT_MS = 8_000;

  private final Clients clients;
  private final World world;
  private final FollowChecker checker;
  private final TableName name;
  private final BooleanSupplier mayExpire;
  private final List<Cursor> cursors = new ArrayList<>();
  private boolean hurrying;

  /** {@code mayExpire} tells whether the table lets its versions go within a run. */
  public Follower(Clients clients, TableName name, BooleanSupplier mayExpire) {
    this.clients = clients;
    this.world = clients.world();
    this.checker = new FollowChecker(world, clients.ledger());
    this.name = name;
    this.mayExpire = mayExpire;
    open();
  }

  /** From now on it only reads on. */
  public void hurry() {
    hurrying = true;
  }

  /** Whether it has read all that the table has by now. */
  public boolean caughtUp() {
    return !cursors.isEmpty()
        && cursors.getFirst().table.uuid().equals(clients.ledger().tableNamed(name))
        && cursors.size() == checker.buckets(cursors.getFirst().table.uuid())
        && cursors.stream().allMatch(c -> c.offset == checker.end(c.table.uuid(), c.bucket));
  }

  private void open() {
    cursors.clear();

    Futures.on(
        clients.api().once(node -> node.reader().table(name)),
        this::followAll,
        _ -> world.after(500, this::open));
  }

  private void followAll(StreamTable table) {
    for (int bucket = cursors.size(); bucket < table.layout().buckets(); bucket++) {
      checker.toldStart(table.ref().uuid(), bucket, table.start(bucket), table.parent(bucket));
      if (table.start(bucket) > table.origin()) {
        world.mark("a follower goes on in a new bucket");
      }
      cursors.add(new Cursor(table.ref(), bucket, table.start(bucket)));
      cursors.getLast().step();
    }
  }

  /** Faults damage the store for a while, and files without a grace period go as they are read. */
  private static boolean isDamage(Throwable error) {
    return error instanceof FirthException e
        && e.getMessage().matches("The store is damaged.*|.* is missing from the store");
  }

  private final class Cursor {
    final TableRef table;
    final int bucket;
    final long start;
    long offset;
    String node = clients.api().anyNode();

    Cursor(TableRef table, int bucket, long start) {
      this.table = table;
      this.bucket = bucket;
      this.start = start;
      this.offset = start;
    }

    void step() {
      if (!cursors.contains(this)) {
        return;
      }
      if (!hurrying && world.chance(0.1)) {
        askForTheEnd();
        return;
      }
      if (!hurrying && world.chance(0.03)) {
        offset = Math.max(start, offset - world.between(1, world.oneOf(5, 500)));
      }
      long from = offset;
      int maxBytes = hurrying ? 1 << 20 : world.oneOf(1, 100, 1 << 20, 1 << 20);
      long waitMs = world.oneOf(0, 500, 3_000, 3_000);
      call(reader -> reader.read(table, bucket, from, maxBytes, waitMs), this::take);
    }

    private void take(BucketPage page) {
      checker.gotPage(table.uuid(), bucket, offset, page);
      offset = page.next();
      followAll(page.table());
    }

    /** A read at an acknowledged offset may not be called beyond the end. */
    private void askForTheEnd() {
      long least = checker.acknowledgedEnd(table.uuid(), bucket);
      node = clients.api().anyNode();
      if (world.chance(0.5)) {
        call(
            reader -> reader.latest(table, bucket),
            latest -> checker.toldLatest(table.uuid(), bucket, least, latest));
      } else {
        call(
            reader -> reader.read(table, bucket, Math.max(least, offset), 1, 0),
            page -> checker.gotPage(table.uuid(), bucket, Math.max(least, offset), page));
      }
    }

    private <T> void call(Function<BucketReader, CompletableFuture<T>> ask, Consumer<T> take) {
      Futures.on(
          clients
              .network()
              .call(Network.CLIENTS, node, TIMEOUT_MS, host -> ask.apply(host.node().reader())),
          answer -> {
            if (cursors.contains(this)) {
              take.accept(answer);
              boolean dawdles = !hurrying && world.chance(0.03);
              world.after(world.between(0, dawdles ? 12_000 : 100), this::step);
            }
          },
          this::failed);
    }

    private void failed(Throwable error) {
      world.trace(() -> "follower of " + table + "/" + bucket + " at " + offset + " -> " + error);
      if (!cursors.contains(this)) {
        return;
      }
      ErrorCode code = error instanceof FirthException e ? e.code() : ErrorCode.INTERNAL;
      if (code == ErrorCode.UNAVAILABLE || code == ErrorCode.OVERLOADED || isDamage(error)) {
        node = clients.api().anyNode();
        world.after(world.between(50, 500), this::step);
      } else if (code == ErrorCode.STALE_TABLE && checker.isDropped(table)) {
        world.mark("a follower hears of a drop");
        open();
      } else if (code == ErrorCode.OFFSET_NOT_KEPT && mayExpire.getAsBoolean()) {
        world.mark("a follower's offset expires");
        call(reader -> reader.earliest(table, bucket), this::skipTo);
      } else {
        world.fail("no wrong refusal", "a follower of bucket " + bucket + " got " + error);
      }
    }

    private void skipTo(long earliest) {
      checker.toldNotKept(table.uuid(), bucket, offset, earliest);
      offset = earliest;
    }
  }
}
