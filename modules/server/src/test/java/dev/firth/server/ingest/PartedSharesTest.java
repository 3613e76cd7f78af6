package dev.firth.server.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.apache.iceberg.types.Types.NestedField.required;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.cluster.Writes;
import dev.firth.rows.BucketRows;
import dev.firth.rows.JsonRows;
import dev.firth.rows.RowSchema;
import dev.firth.rows.StreamLayout;
import dev.firth.runtime.ManualLoop;
import dev.firth.server.net.BodyBudget;
import dev.firth.tables.StreamTable;
import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * How often a node asks the owners about a repeat from before doublings. In a cut each trip goes by
 * letter, and a stock writer that turns to another node starts again from the first.
 */
final class PartedSharesTest {
  private static final long TRIP_MS = 1_000;
  private static final Schema SCHEMA =
      new Schema(
          0,
          required(1, "key", Types.StringType.get()),
          optional(2, "_bucket", Types.IntegerType.get()),
          optional(3, "_offset", Types.LongType.get()));

  private final ManualLoop loop = new ManualLoop(1);

  @Test
  void aRepeatOfManyKeysFromBeforeOneDoublingTakesTwoTrips() {
    assertThat(trips(keys(0, 200), 32, 64)).isEqualTo(2);
  }

  @Test
  @ExpectedToFail(
      value = "An owner does not say how many buckets the first try had, so each count is tried",
      withExceptions = AssertionError.class)
  void aRepeatOfManyKeysFromBeforeSixDoublingsTakesTwoTrips() {
    assertThat(trips(keys(0, 200), 1, 64)).isEqualTo(2);
  }

  @Test
  void everyTripAfterTheFirstJoinsSomeRows() {
    for (int odd : List.of(1, 3)) {
      for (int first = odd; first <= 32 * odd; first *= 2) {
        for (int count : List.of(2, 3, 4, 5, 200)) {
          for (int from = 0; from < 3; from++) {
            String body = keys(from * count, count);
            long splits =
                IntStream.iterate(first, n -> n <= 64 * odd, n -> 2 * n)
                    .map(n -> write(body, n, n).parts().size())
                    .distinct()
                    .count();

            assertThat(trips(body, first, 64 * odd))
                .as("%d keys, first under %d buckets", count, first)
                .isEqualTo(splits);
          }
        }
      }
    }
  }

  /** Repeats a write that was made when the table had fewer buckets. */
  private long trips(String body, int first, int buckets) {
    List<BucketRows> firstTry = write(body, first, first).parts();
    Intake intake =
        new Intake(
            loop,
            owners(share -> judge(share, firstTry, first)),
            Runnable::run,
            new BodyBudget(64 << 20, loop::nowMs));
    Write repeat = write(body, first, buckets);
    List<Share> shares = repeat.parts().stream().map(p -> repeat.share(p, Place.ALONE)).toList();
    long startMs = loop.nowMs();

    List<Answer> answers = loop.await(PartedShares.submit(intake, repeat, shares, loop));

    // Not an assertion, which would pass for the expected failure.
    if (!answers.stream().allMatch(Answer.Ack.class::isInstance)) {
      throw new IllegalStateException("A true repeat was answered with " + answers);
    }
    return (loop.nowMs() - startMs) / TRIP_MS;
  }

  private static Answer judge(Share share, List<BucketRows> firstTry, int first) {
    if (share.wholeFrom() > first) {
      return new Answer.Refusal(ErrorCode.SHARE_PARTED, "parted");
    }
    return firstTry.stream()
            .anyMatch(p -> p.bucket() == share.bucket() % first && p.bytes().equals(share.rows()))
        ? new Answer.Ack(share.bucket(), 1, -1, share.rowCount(), true, "http://owner:1")
        : new Answer.Refusal(ErrorCode.ID_REUSED, "other rows");
  }

  @SuppressWarnings("unchecked") // The second argument of submit.
  private Writes owners(Function<Share, Answer> judge) {
    InvocationHandler calls =
        (_, method, arguments) -> {
          if (method.getName().equals("submit")) {
            Answer answer = judge.apply((Share) arguments[0]);
            var _ = loop.schedule(TRIP_MS, () -> ((Consumer<Answer>) arguments[1]).accept(answer));
          }
          return null;
        };
    return (Writes)
        Proxy.newProxyInstance(Writes.class.getClassLoader(), new Class<?>[] {Writes.class}, calls);
  }

  private static Write write(String body, int first, int buckets) {
    StreamLayout layout =
        new StreamLayout(Map.of(0, SCHEMA), 0, PartitionSpec.unpartitioned(), 1, 1)
            .withBuckets(buckets);
    TableRef ref = new TableRef(new UUID(1, 1), new TableName("a", "t"));
    StreamTable table = new StreamTable(ref, layout, "data/", List.of(), first, false, false, 1);
    RowSchema schema = RowSchema.of(layout, 0);
    List<BucketRows> parts = JsonRows.parse(schema, body.getBytes(UTF_8), true);
    return new Write(new Target(table, schema), "w:1", parts, body.length());
  }

  private static String keys(int from, int count) {
    return IntStream.range(from, from + count)
        .mapToObj(n -> "{\"key\": \"k%d\"}\n".formatted(n))
        .collect(joining());
  }
}
