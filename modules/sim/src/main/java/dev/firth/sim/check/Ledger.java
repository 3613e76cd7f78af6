package dev.firth.sim.check;

import dev.firth.sim.world.World;
import dev.firth.wire.Answer;
import dev.firth.wire.TableName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** What clients sent and were told, checked at once against what the store holds. */
public final class Ledger {
  private record Key(UUID table, int bucket) {}

  private final World world;
  private final Deadlines deadlines;
  private final Map<Key, History> histories = new HashMap<>();
  private final List<Bulk> bulks = new ArrayList<>();
  private final Map<TableName, UUID> tablesByName = new HashMap<>();
  private final Map<UUID, Long> versions = new HashMap<>();
  private final Set<UUID> dropped = new HashSet<>();
  private final Set<UUID> replaced = new HashSet<>();
  private final Set<String> metadataFiles = new HashSet<>();
  private long writes;

  Ledger(World world) {
    this.world = world;
    this.deadlines = new Deadlines(world, this);
  }

  public Deadlines deadlines() {
    return deadlines;
  }

  /** {@code previous} is the write before it on the same stream. */
  public Write newWrite(UUID table, int bucket, String id, int rows, @Nullable Write previous) {
    Write write = new Write(history(table, bucket), id, writes, rows, previous);
    writes += Math.ceilDiv(rows, Write.MAX_ROWS);
    write.history.sent.put(id, write);
    return write;
  }

  public void sending(Write write) {
    if (write.sentMs < 0) {
      write.sentMs = world.nowMs();
      write.sentWallMs = world.wallMs();
      write.sentAfterReplacement = replaced.contains(write.history.table);
      deadlines.sent(write);
    }
  }

  public void acknowledged(Write write, Answer.Ack ack) {
    world.digest(write.serial);
    if (write.sentAfterReplacement) {
      world.fail("P2 not lost", write + " was acknowledged after another table took the name");
    } else if (write.loggedAfterDrop) {
      world.mark("a write races its table's drop");
    } else if (!write.durable()) {
      world.fail("P1 durable", write + " was acknowledged, but is in no log's unbroken prefix");
    } else if (ack.rows() != write.rowCount
        || (ack.offset() != write.offset
            && !(ack.duplicate() && ack.offset() == Answer.Ack.NO_OFFSET))) {
      world.fail("P3 offset", write + " lies at " + write.offset + ", but got " + ack);
    } else if (!ack.duplicate() && ack.epoch() != write.epoch) {
      world.fail(
          "P6 one owner", write + " was logged in epoch " + write.epoch + ", but got " + ack);
    }
    if (ack.duplicate()) {
      world.mark(ack.epoch() > write.epoch ? "a successor knows an ID" : "an owner knows an ID");
    }
    if (!write.acknowledged()) {
      write.ackedMs = world.nowMs();
      write.ackedWallMs = world.wallMs();
      deadlines.acknowledged(write);
    }
  }

  /** Takes the answer to "has this been written?", given whether it had been when we asked. */
  public void toldWritten(Write write, boolean acknowledgedBefore, boolean answer) {
    if (!dropped(write.history.table) && (answer ? !write.durable() : acknowledgedBefore)) {
      world.fail("P2 written", "asked whether " + write + " is written, a node said " + answer);
    }
  }

  public Bulk newImport(int rows) {
    bulks.add(new Bulk(bulks.size(), rows));
    return bulks.getLast();
  }

  public void toldState(Bulk bulk, String state) {
    bulk.toldAborted |= state.equals("aborted");
    if (!state.equals("open") && bulk.visible() != state.equals("committed")) {
      world.fail("P4 outcome", bulk + " is called " + state);
    }
  }

  /** The table that readers should now find under a name. */
  public @Nullable UUID tableNamed(TableName name) {
    UUID table = tablesByName.get(name);
    return dropped.contains(table) ? null : table;
  }

  /** The highest version that the table's head has had. */
  public long version(UUID table) {
    return versions.getOrDefault(table, 0L);
  }

  /** Whether a head has ever shown the table to readers. */
  public boolean published(UUID table) {
    return versions.containsKey(table);
  }

  public boolean dropped(UUID table) {
    return dropped.contains(table);
  }

  public boolean metadataWasStored(String key) {
    return metadataFiles.contains(key);
  }

  void metadataStored(String key) {
    metadataFiles.add(key);
  }

  History history(UUID table, int bucket) {
    return histories.computeIfAbsent(new Key(table, bucket), _ -> new History(table, bucket));
  }

  Bulk bulk(int number) {
    return bulks.get(number);
  }

  void publish(TableName name, UUID table, long version) {
    UUID before = tablesByName.put(name, table);
    if (before != null && !before.equals(table)) {
      replaced.add(before);
      world.mark("a dropped table's name is used again");
    }
    if (version < version(table) || dropped.contains(table)) {
      world.fail("P5 forward", "the head of " + name + " went back to version " + version);
    }
    versions.put(table, version);
  }

  /** One swap may both commit an import and drop its table. */
  void drop(UUID table, List<String> committedImports) {
    bulks.stream()
        .filter(bulk -> !bulk.visible() && committedImports.contains(bulk.id()))
        .forEach(bulk -> bulk.table = table);
    dropped.add(table);
  }
}
