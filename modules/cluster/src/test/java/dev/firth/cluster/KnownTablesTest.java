package dev.firth.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.rows.StreamLayout;
import dev.firth.tables.StreamTable;
import dev.firth.tables.StreamTables;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class KnownTablesTest {
  @Test
  @ExpectedToFail(
      value = "A node keeps the schemas of every table that it has met, in no budget",
      withExceptions = AssertionError.class)
  void wideTablesThatWereOnlyLookedUpAreForgotten() {
    Schema schema =
        new Schema(
            IntStream.rangeClosed(1, 30_000)
                .mapToObj(id -> Types.NestedField.optional(id, "c" + id, Types.LongType.get()))
                .toList());
    StreamLayout layout =
        new StreamLayout(Map.of(0, schema), 0, PartitionSpec.unpartitioned(), 1, 1);
    StreamTables streams =
        (StreamTables)
            Proxy.newProxyInstance(
                StreamTables.class.getClassLoader(),
                new Class<?>[] {StreamTables.class},
                (_, _, arguments) ->
                    completedFuture(
                        new StreamTable(
                            new TableRef(
                                new UUID(0, arguments[0].hashCode()), (TableName) arguments[0]),
                            layout,
                            "",
                            List.of(0L))));
    AtomicLong nowMs = new AtomicLong();
    KnownTables known = new KnownTables(streams, nowMs::get, _ -> {});
    TableRef first = known.reload(new TableName("fleet", "first")).join().ref();

    for (int n = 0; n < 1_000; n++) {
      nowMs.addAndGet(60_000);
      known.reload(new TableName("fleet", "t" + n)).join();
    }

    assertThat(known.cached(first)).isNull();
  }
}
