package dev.firth.cluster.flush;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.cluster.Context;
import dev.firth.cluster.Fixtures;
import dev.firth.cluster.Fixtures.HoldingStore;
import dev.firth.rowformat.LoggedRows;
import dev.firth.rows.BucketRows;
import dev.firth.rows.JsonRows;
import dev.firth.rows.RowSchema;
import dev.firth.rows.StreamLayout;
import dev.firth.runtime.Json;
import dev.firth.runtime.ManualLoop;
import dev.firth.tables.Flush;
import dev.firth.tables.StoredEntries;
import dev.firth.tables.StreamTable;
import dev.firth.tables.manifest.Entries;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

class UploadSlotsTest {
  private static final String STUCK = "tables/stuck/";

  private final ManualLoop loop = new ManualLoop(1);
  private final HoldingStore store = new HoldingStore(loop);
  private final Context context = Fixtures.context(loop, store, "owner");

  @Test
  void aTableThatIsFoundUnwritableGivesItsSlotsToOthers() {
    store.hold(STUCK);
    CompletableFuture<Flush> stuck = flush(STUCK, 1_000);
    loop.advance(100);
    CompletableFuture<Flush> other = flush("tables/other/", 100);
    loop.advance(2_000);
    assertThat(other).isNotDone();

    context.storage().stuckPuts().excuse(STUCK);
    loop.advance(2_000);
    assertThat(other).isCompleted();

    store.release();
    loop.advance(2_000);
    assertThat(stuck).as("a flush that lacks files").isCompletedExceptionally();
  }

  /** Each of these files has 3 MB of names for its one row. */
  @Test
  void filesThatAreFarLargerThanTheirRowsAreHeldAFewAtATime() {
    store.hold(STUCK);
    CompletableFuture<Flush> swollen = flush(STUCK, 40, 1_500_000);
    loop.advance(100);
    assertThat(store.requests()).isBetween(1L, 6L);

    CompletableFuture<Flush> other = flush("tables/other/", 100);
    loop.advance(100);
    assertThat(other).isCompleted();

    store.release();
    loop.advance(2_000);
    assertThat(swollen).isCompleted();
    assertThat(swollen.join().files().stream().mapToLong(Entries::rows).sum()).isEqualTo(40);
    assertThat(context.swollenBatches().used()).isZero();
  }

  /** The partition values of these files take 6 MB. */
  @Test
  void aFlushHoldsFewOfItsFilesEntries() {
    Random random = new Random(1);
    IntFunction<String> key = _ -> new BigInteger(5_000, random).toString(32);

    Flush flush = loop.await(flush("tables/other/", 6_000, 1, key));

    assertThat(Json.write(flush).length).isLessThan(2 * StoredEntries.HELD_BYTES);
    Stream<Entries> all =
        flush.files().stream()
            .flatMap(
                some ->
                    some.inStore()
                        ? loop.await(StoredEntries.read(loop, context.storage(), some)).stream()
                        : Stream.of(some));
    assertThat(all.mapToLong(Entries::rows).sum()).isEqualTo(6_000);
  }

  private CompletableFuture<Flush> flush(String prefix, int files) {
    return flush(prefix, files, 1);
  }

  private CompletableFuture<Flush> flush(String prefix, int files, int nameChars) {
    return flush(prefix, files, nameChars, "r%d"::formatted);
  }

  private CompletableFuture<Flush> flush(
      String prefix, int files, int nameChars, IntFunction<String> key) {
    Schema schema =
        new Schema(
            optional(1, "key", Types.StringType.get()),
            optional(4, "n".repeat(nameChars), Types.IntegerType.get()),
            optional(2, StreamLayout.BUCKET_COLUMN, Types.IntegerType.get()),
            optional(3, StreamLayout.OFFSET_COLUMN, Types.LongType.get()));
    PartitionSpec spec = PartitionSpec.builderFor(schema).identity("key").build();
    StreamLayout layout = new StreamLayout(Map.of(0, schema), 0, spec, 1, 1);
    String json =
        IntStream.range(0, files)
            .mapToObj(key)
            .map("{\"key\": \"%s\"}"::formatted)
            .collect(Collectors.joining("\n"));
    BucketRows rows =
        JsonRows.parse(RowSchema.of(layout, 0), json.getBytes(UTF_8), true).getFirst();
    TableRef ref = new TableRef(new UUID(1, files), new TableName("a", "t"));
    StreamTable table = new StreamTable(ref, layout, prefix + "rows/", List.of(0L));
    FlushWriter writer = new FlushWriter(context);
    return writer
        .encode(layout, () -> List.of(new LoggedRows(0, 0, files, 0, rows.bytes())))
        .thenCompose(encoded -> writer.upload(table, "owner", encoded, 0, 0));
  }
}
