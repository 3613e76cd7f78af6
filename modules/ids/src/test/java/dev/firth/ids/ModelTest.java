package dev.firth.ids;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.Futures;
import dev.firth.runtime.ManualLoop;
import dev.firth.store.Storage;
import dev.firth.wire.FirthException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random histories, against a map of everything that was accepted. */
@Tag("slow")
class ModelTest {
  private static final class Model {
    final Map<String, Sighting.Recent> accepted = new HashMap<>();
    final List<WriteIds.Logged> log = new ArrayList<>();
    final List<IdSnapshot> snapshots = new ArrayList<>(List.of(IdSnapshot.EMPTY));
    BucketIds ids;
    long offset;
  }

  private final List<Model> models = new ArrayList<>();
  private ManualLoop loop;
  private RandomGenerator random;
  private SlowStore store;
  private StoredWriteIds node;
  private long counter;

  static LongStream seeds() {
    return LongStream.range(0, 50);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void answersAsASetWould(long seed) {
    loop = new ManualLoop(seed);
    random = loop.random();
    store = new SlowStore(loop);
    IntStream.rangeClosed(0, random.nextInt(3)).forEach(_ -> models.add(new Model()));
    takeOver();
    int writers = 1 << random.nextInt(10);
    int forms = random.nextInt(1, 128);
    for (int step = 0; step < 120; step++) {
      for (int i = random.nextInt(150); i > 0; i--) {
        write(pick(models), nextId(writers, forms));
      }
      checkpoint();
      loop.advance(random.nextInt(4) == 0 ? random.nextInt(20_000) : random.nextInt(100));
      if (random.nextInt(25) == 0) {
        takeOver();
      }
    }
    takeOver();
    for (Model model : models) {
      List.copyOf(model.log).forEach(logged -> write(model, logged.id()));
    }
  }

  private String nextId(int writers, int forms) {
    int form = random.nextInt(7);
    String writer = "röbot:" + random.nextInt(writers) + ":";
    return switch ((forms >> form & 1) == 0 ? 0 : form) {
      case 0 -> writer + counter++;
      case 1 -> writer + random.nextLong(counter + 50);
      case 2 -> writer + "0" + random.nextInt(20);
      case 3 -> "free-" + random.nextInt(5_000);
      case 4 -> "edge:" + Long.toUnsignedString(Long.MAX_VALUE + random.nextLong(-20, 20));
      case 5 -> "dense:" + random.nextInt(3_000);
      default -> "wide:" + (random.nextLong() >>> random.nextInt(1, 64));
    };
  }

  private void write(Model model, String id) {
    Sighting sighting;
    try {
      if (model.ids.find(id) instanceof Sighting.Pending pending) {
        loop.await(pending.ready());
        assertThat(model.ids.find(id)).isNotInstanceOf(Sighting.Pending.class);
      }
      // One wait for the digest, and one before it if the ID's block has just been evicted.
      for (int i = 0; i < 2 && model.ids.recall(id) instanceof Sighting.Pending pending; i++) {
        loop.await(pending.ready());
      }
      sighting = model.ids.recall(id);
    } catch (FirthException e) {
      assertThat(e).hasMessageContaining("refused");
      return;
    }
    Sighting.Recent known = model.accepted.get(id);
    if (known != null) {
      assertThat(sighting).as(id).isIn(known, new Sighting.Old(known.digests()));
      return;
    }
    assertThat(sighting).as(id).isEqualTo(Sighting.NEVER);
    long digest = random.nextBoolean() ? Digest.NONE : random.nextLong();
    var write = new Sighting.Recent(model.offset, random.nextInt(4), random.nextInt(3), digest);
    model.ids.add(id, write);
    model.accepted.put(id, write);
    model.log.add(new WriteIds.Logged(id, write));
    model.offset += write.rowCount();
  }

  private void checkpoint() {
    List<Model> some = models.stream().filter(_ -> random.nextInt(5) > 0).toList();
    Futures.on(
        node.checkpoint(some.stream().map(model -> model.ids).toList()),
        snapshots -> {
          for (int i = 0; i < some.size(); i++) {
            some.get(i).snapshots.add(snapshots.get(i));
          }
        },
        _ -> {});
  }

  /** Starts from any snapshot, and loses part of the log after it, as a crash would. */
  private void takeOver() {
    if (node != null) {
      node.close();
    }
    store.refusals = 0;
    loop.advance(1_000);
    node =
        new StoredWriteIds(
            loop, new Storage(loop, store), loop.nonce(), 1L << random.nextInt(11, 24));
    for (Model model : models) {
      IdSnapshot from = pick(model.snapshots.reversed().stream().limit(4).toList());
      long end = random.nextLong(from.through(), model.offset + 1);
      // Claims at the very end are kept, and replayed even if the snapshot has them.
      Predicate<Sighting.Recent> lost =
          write -> write.offset() > end || (write.offset() == end && write.rowCount() > 0);
      model.log.removeIf(logged -> lost.test(logged.write()));
      model.accepted.values().removeIf(lost);
      var tail = model.log.stream().filter(l -> l.write().offset() >= from.through()).toList();
      IdSnapshot extended =
          loop.await(node.extend(List.of(new WriteIds.Tail(Rig.TABLE, 0, from, tail)))).getFirst();
      model.offset = model.accepted.values().stream().mapToLong(Sighting.Recent::rowCount).sum();
      assertThat(extended.through()).isEqualTo(model.offset);
      model.snapshots.clear();
      model.snapshots.add(extended);
      model.ids = loop.await(node.open(Rig.TABLE, 0, extended));
    }
    store.refusals = random.nextInt(3) == 0 ? 0.05 : 0;
  }

  private <T> T pick(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
