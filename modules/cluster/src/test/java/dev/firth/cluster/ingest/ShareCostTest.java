package dev.firth.cluster.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.cluster.Context;
import dev.firth.cluster.Fixtures;
import dev.firth.cluster.Fixtures.HoldingStore;
import dev.firth.cluster.FlowLimits;
import dev.firth.ids.Digest;
import dev.firth.ids.IdSnapshot;
import dev.firth.rows.BucketRows;
import dev.firth.rows.JsonRows;
import dev.firth.rows.PartitionLimits;
import dev.firth.rows.RowSchema;
import dev.firth.rows.StreamLayout;
import dev.firth.runtime.Futures;
import dev.firth.runtime.ManualLoop;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

class ShareCostTest {
  private static final int COLUMNS = 50;
  private static final int ITEMS = 100_000;
  private static final TableRef REF = new TableRef(new UUID(1, 1), new TableName("a", "t"));

  private final ManualLoop loop = new ManualLoop(1);
  private final Context context = Fixtures.context(loop, new HoldingStore(loop), "owner");
  private final Ingest ingest = Fixtures.ingest(context);

  @Test
  void nullItemsTakeRoomForEveryColumnUnderThem() {
    Types.StructType item =
        Types.StructType.of(
            IntStream.range(10, 10 + COLUMNS)
                .mapToObj(id -> optional(id, "f" + id, Types.FloatType.get()))
                .toList());
    Schema schema =
        new Schema(
            optional(1, "key", Types.StringType.get()),
            optional(2, "v", Types.ListType.ofOptional(3, item)));
    StreamLayout layout =
        new StreamLayout(Map.of(0, schema), 0, PartitionSpec.unpartitioned(), 1, 1);
    String json = "{\"key\": \"a\", \"v\": [null" + ",null".repeat(ITEMS - 1) + "]}";
    long before = ingest.backlog().room();

    OwnedTable table = own(layout);
    table.append(share(layout, json), 1, 0, Digest.NONE, FlowLimits.SHARE_COST);

    assertThat(before - ingest.backlog().room())
        .isGreaterThan((long) ITEMS * COLUMNS / FlowLimits.CELLS_PER_BYTE);
  }

  @Test
  void aShareThatWouldTakeLongToLookThroughIsChargedForTheMostFiles() {
    Schema schema =
        new Schema(
            optional(1, "key", Types.StringType.get()), optional(2, "v", Types.IntegerType.get()));
    PartitionSpec spec = PartitionSpec.builderFor(schema).identity("v").build();
    StreamLayout layout = new StreamLayout(Map.of(0, schema), 0, spec, 1, 1);
    String turn = "{\"key\": \"a\", \"v\": 1}\n{\"key\": \"a\", \"v\": 2}\n";
    OwnedTable table = own(layout);

    assertThat(table.chargeFiles(share(layout, turn.repeat(100_000)))).isZero();
    assertThat(table.chargeFiles(share(layout, turn.repeat(200_000))))
        .isGreaterThan((long) PartitionLimits.PARTITIONS * FlowLimits.FILE_COST);
  }

  private OwnedTable own(StreamLayout layout) {
    var _ = ingest.adopt(Fixtures.table(REF, layout), 0, 1, 0, IdSnapshot.EMPTY, "", Futures::done);
    loop.advance(10);
    return ingest.accepting(REF, 0).table();
  }

  private static Share share(StreamLayout layout, String json) {
    BucketRows rows =
        JsonRows.parse(RowSchema.of(layout, 0), json.getBytes(UTF_8), true).getFirst();
    return new Share(REF, 0, "w:1", Place.ALONE, 0, rows.rowCount(), rows.bytes());
  }
}
