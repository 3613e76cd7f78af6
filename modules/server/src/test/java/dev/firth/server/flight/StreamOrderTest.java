package dev.firth.server.flight;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.rows.RowSchema;
import dev.firth.rows.StreamLayout;
import dev.firth.server.ingest.Target;
import dev.firth.server.ingest.Write;
import dev.firth.tables.StreamTable;
import dev.firth.wire.Basis;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.junit.jupiter.api.Test;

class StreamOrderTest {
  private static final int SPREAD = Write.SPREAD;

  private final StreamOrder order = new StreamOrder();
  private final Map<String, StreamOrder.Entry> entries = new HashMap<>();
  private final Target target = target();

  @Test
  void aWriteFollowsItsBucketsLastUnsettledOne() {
    assertThat(after("a", 0)).isEqualTo("-");
    assertThat(after("b", 0)).isEqualTo("a");
    assertThat(after("elsewhere", 1)).isEqualTo("-");
    settle("b");
    assertThat(after("c", 0)).isEqualTo("a");
    List.of("a", "c", "elsewhere").forEach(this::settle);

    assertThat(order.size()).isZero();
    assertThat(after("d", 0)).isEqualTo("-");
  }

  @Test
  void aRefusalBlocksItsBucketUntilEveryRefusedWriteIsSentAgain() {
    send("a", 0);
    refuseForNow("a");

    assertThatThrownBy(() -> send("b", 0)).hasMessageContaining("'a'");
    assertThat(after("elsewhere", 1)).isEqualTo("-");
    assertThat(after("a", 0)).isEqualTo("-");
    assertThatThrownBy(() -> send("c", 0)).hasMessageContaining("'b'");
    assertThat(after("b", 0)).isEqualTo("a");
    assertThat(after("c", 0)).isEqualTo("b");
  }

  @Test
  void aWriteBehindARefusedOneKeepsItsPlaceIfItIsSentAgainBeforeItsOwnAnswer() {
    send("a", 0);
    Place first = send("b", 0).place();
    refuseForNow("a");
    send("a", 0);

    assertThat(send("b", 0).place()).isEqualTo(first);
  }

  @Test
  void aRepeatHasANewTicketAndGoesBehindItsFirstTry() {
    Place first = send("a", 0).place();
    Place repeat = send("a", 0).place();

    assertThat(repeat.ticket()).isNotIn(first.ticket(), Place.NO_TICKET);
    assertThat(repeat.afterTicket()).isEqualTo(first.ticket());
  }

  @Test
  void aSpreadWriteWaitsForEarlierOnesAndLaterOnesJoinIt() {
    send("a", 0);
    StreamOrder.Entry many = order.enter(write("many", SPREAD));
    assertThat(order.mustWait(many)).isTrue();
    settle("a");
    assertThat(order.mustWait(many)).isFalse();
    order.send(many);

    Share joined = send("b", 1);
    assertThat(joined.spread()).isTrue();
    assertThat(joined.place().after()).isEqualTo("many");
    assertThat(joined.bucket()).isEqualTo(write("many", SPREAD).home());

    order.answered(many, false);
    StreamOrder.Entry plain = order.enter(write("c", 1));
    assertThat(order.mustWait(plain)).isTrue();
    settle("b");
    assertThat(order.share(plain, write("c", 1)).spread()).isFalse();
  }

  @Test
  void aSpreadWriteDoesNotPassARefusedOneOfAnyBucket() {
    send("a", 1);
    refuseForNow("a");
    assertThatThrownBy(() -> send("many", SPREAD)).hasMessageContaining("'a'");

    assertThat(send("a", 1).spread()).isFalse();
    settle("a");
    assertThat(after("many", SPREAD)).isEqualTo("-");
  }

  private Write write(String id, int bucket) {
    return new Write(target, id, bucket, 1, ByteBuffer.allocate(0), Basis.Claim.NEW, List.of());
  }

  private Share send(String id, int bucket) {
    StreamOrder.Entry entry = order.enter(write(id, bucket));
    entries.put(id, entry);
    assertThat(order.mustWait(entry)).isFalse();
    order.send(entry);
    return order.share(entry, write(id, bucket));
  }

  /** Sends a write, and gives its {@code after} or a dash. */
  private String after(String id, int bucket) {
    return Objects.requireNonNullElse(send(id, bucket).place().after(), "-");
  }

  private void settle(String id) {
    order.answered(entries.get(id), false);
  }

  private void refuseForNow(String id) {
    order.answered(entries.get(id), true);
  }

  private static Target target() {
    Schema schema =
        new Schema(
            NestedField.required(1, "robot", Types.StringType.get()),
            NestedField.optional(2, StreamLayout.BUCKET_COLUMN, Types.IntegerType.get()),
            NestedField.optional(3, StreamLayout.OFFSET_COLUMN, Types.LongType.get()));
    StreamLayout layout =
        new StreamLayout(Map.of(0, schema), 0, PartitionSpec.unpartitioned(), 1, 2);
    TableRef ref = new TableRef(UUID.randomUUID(), TableName.parse("a.b"));
    return new Target(new StreamTable(ref, layout, "", List.of()), RowSchema.of(layout, 0));
  }
}
