package dev.firth.server.flight;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.firth.rows.BucketRows;
import dev.firth.rows.RowSchema;
import dev.firth.rows.StreamLayout;
import dev.firth.server.ingest.Receipt;
import dev.firth.server.ingest.Target;
import dev.firth.server.ingest.Write;
import dev.firth.tables.StreamTable;
import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.junit.jupiter.api.Test;

class StreamOrderTest {
  private static final Answer ACK = new Answer.Ack(0, 1, 0, 1, false, "");
  private static final Answer RETRY = new Answer.Refusal(ErrorCode.OVERLOADED, "");
  private static final Answer FINAL = new Answer.Refusal(ErrorCode.ID_REUSED, "");

  private final StreamOrder order = new StreamOrder();
  private final Map<String, StreamOrder.Entry> entries = new HashMap<>();
  private final Target target = target();

  @Test
  void aShareFollowsItsBucketsLastUnacknowledgedWrite() {
    assertThat(send("a", 0)).containsExactly("-");
    assertThat(send("b", 0, 1)).containsExactly("a", "-");
    answer("b", List.of(0, 1), ACK, ACK);
    assertThat(send("c", 0, 1)).containsExactly("a", "-");
    answer("a", List.of(0), ACK);
    answer("c", List.of(0, 1), ACK, ACK);

    assertThat(order.size()).isZero();
    assertThat(send("d", 0)).containsExactly("-");
  }

  @Test
  void aRefusalBlocksItsBucketUntilEveryRefusedWriteIsSentAgain() {
    send("a", 0);
    answer("a", List.of(0), RETRY);

    assertThatThrownBy(() -> send("b", 0)).hasMessageContaining("'a'");
    assertThat(send("elsewhere", 1)).containsExactly("-");
    assertThat(send("a", 0)).containsExactly("-");
    assertThatThrownBy(() -> send("c", 0)).hasMessageContaining("'b'");
    assertThat(send("b", 0)).containsExactly("a");
    assertThat(send("c", 0)).containsExactly("b");
  }

  @Test
  void aFinalRefusalBlocksNothing() {
    send("a", 0, 1);
    answer("a", List.of(0, 1), RETRY, FINAL);

    assertThat(send("b", 0, 1)).containsExactly("-", "-");
  }

  @Test
  void aHalfAcknowledgedWriteDoesNotWaitForThoseThatWaitForIt() {
    send("a", 0, 1);
    answer("a", List.of(0, 1), RETRY, ACK);
    assertThatThrownBy(() -> send("b", 0, 1)).hasMessageContaining("'a'");

    assertThat(send("a", 0, 1)).containsExactly("-", "-");
    assertThat(send("b", 0, 1)).containsExactly("a", "-");
  }

  @Test
  void anIdThatIsSentAgainAfterItsAnswerHasANewTicket() {
    Place first = shares("a", 0).getFirst().place();
    answer("a", List.of(0), ACK);
    Place repeat = shares("a", 0).getFirst().place();

    assertThat(repeat.ticket()).isNotIn(first.ticket(), Place.NO_TICKET);
    assertThat(shares("b", 0).getFirst().place().afterTicket()).isEqualTo(repeat.ticket());
  }

  @Test
  void aRepeatOfAWriteInFlightGoesBehindIt() {
    Place first = shares("a", 0).getFirst().place();
    Place repeat = shares("a", 0).getFirst().place();

    assertThat(repeat.ticket()).isNotEqualTo(first.ticket());
    assertThat(repeat.afterTicket()).isEqualTo(first.ticket());
  }

  private List<Share> shares(String id, Integer... buckets) {
    List<BucketRows> parts =
        Arrays.stream(buckets).map(b -> new BucketRows(b, 1, ByteBuffer.allocate(0))).toList();
    StreamOrder.Sent sent = order.send(new Write(target, id, parts, 0));
    entries.put(id, sent.entry());
    return sent.shares();
  }

  /** Gives each share's {@code after}, or a dash. */
  private List<String> send(String id, Integer... buckets) {
    return shares(id, buckets).stream()
        .map(share -> share.place().after())
        .map(after -> after == null ? "-" : after)
        .toList();
  }

  private void answer(String id, List<Integer> buckets, Answer... answers) {
    order.answered(
        entries.get(id),
        buckets,
        List.of(answers),
        Receipt.of(id, List.of(answers)).asksForRetry());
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
