package dev.firth.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.rows.StreamLayout;
import dev.firth.tables.StreamTable;
import dev.firth.tables.StreamTables;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

class KnownTablesTest {
  private static final Schema WIDE = schema(30_000);
  private static final Schema NARROW = schema(10);

  /** So many wide tables fit in the room. */
  private static final int FITTING = 4;

  private long nowMs;
  private int revision = 1;
  private int reads;
  private final KnownTables known = new KnownTables(streams(), () -> nowMs, 64 << 20, _ -> {});

  @Test
  void wideTablesThatWereOnlyLookedUpGiveUpTheirSchemas() {
    List<TableRef> forgotten = new ArrayList<>();
    known.onSchemasGivenUp(forgotten::add);

    IntStream.range(0, 50).forEach(n -> known.reload(wide(n)).join());

    assertThat(IntStream.range(0, 50).filter(n -> !table(n).outline().layout().schemas().isEmpty()))
        .hasSize(FITTING);
    assertThat(forgotten).hasSize(50 - FITTING);
  }

  @Test
  void pastTheRoomAWideTableIsRefusedAtOnceUntilAnotherIsIdle() {
    fill();
    assertRefused(FITTING);
    int readsBefore = reads;

    assertRefused(FITTING);
    assertThat(reads).isEqualTo(readsBefore);
    assertThat(known.reload(wide(FITTING)).join().layout().schema()).isSameAs(WIDE);
    assertThat(known.named(new TableName("fleet", "narrow"))).isCompleted();

    nowMs += 10_000;
    assertThat(known.named(wide(FITTING)).join().layout().schema()).isSameAs(WIDE);
  }

  @Test
  void schemasStayForAStreamAndForRowsThatAreNotCommitted() {
    fill();
    Runnable endStream = table(0).keep();
    IntStream.range(1, FITTING).forEach(n -> table(n).ownedBy(new BusyOwner()));
    nowMs += 3_600_000;
    assertRefused(FITTING);

    endStream.run();

    assertThat(known.named(wide(FITTING))).isCompleted();
    assertThat(IntStream.range(0, FITTING).filter(n -> !table(n).hasSchemas())).containsExactly(0);
  }

  @Test
  void aTableWithoutItsSchemasStillHearsOfRevisions() {
    fill();
    assertRefused(FITTING);
    KnownTable held = table(FITTING);

    revision = 2;
    known.refresh(held.ref()).join();

    assertThat(held.hasSchemas()).isFalse();
    assertThat(held.revision()).isEqualTo(2);
  }

  private static final class BusyOwner implements KnownTable.Owner {
    @Override
    public boolean needsSchemas() {
      return true;
    }

    @Override
    public void forgetSchemas() {
      throw new AssertionError("It needs them");
    }
  }

  private void fill() {
    IntStream.range(0, FITTING).forEach(n -> known.named(wide(n)).join());
  }

  private void assertRefused(int n) {
    assertThat(known.named(wide(n)).exceptionNow()).hasMessageContaining(KnownTable.NO_ROOM);
  }

  private KnownTable table(int n) {
    return known.cached(ref(wide(n)));
  }

  private static TableName wide(int n) {
    return new TableName("fleet", "wide" + n);
  }

  private static TableRef ref(TableName name) {
    return new TableRef(new UUID(0, name.hashCode()), name);
  }

  private static Schema schema(int columns) {
    return new Schema(
        IntStream.rangeClosed(1, columns)
            .mapToObj(id -> Types.NestedField.optional(id, "c" + id, Types.LongType.get()))
            .toList());
  }

  private StreamTable head(TableName name) {
    reads++;
    Schema schema = name.name().startsWith("wide") ? WIDE : NARROW;
    PartitionSpec spec = PartitionSpec.unpartitioned();
    StreamLayout layout =
        new StreamLayout(Map.of(0, schema), 0, spec, 1, 1, Map.of(0, spec), revision);
    return new StreamTable(ref(name), layout, "", List.of(0L));
  }

  private StreamTables streams() {
    return (StreamTables)
        Proxy.newProxyInstance(
            StreamTables.class.getClassLoader(),
            new Class<?>[] {StreamTables.class},
            (_, _, arguments) ->
                completedFuture(
                    arguments[0] instanceof TableRef table
                        ? Optional.of(head(table.name()))
                        : head((TableName) arguments[0])));
  }
}
