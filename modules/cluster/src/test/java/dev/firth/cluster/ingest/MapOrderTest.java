package dev.firth.cluster.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.apache.iceberg.types.Types.NestedField.required;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.cluster.log.Entry;
import dev.firth.ids.Sighting;
import dev.firth.rows.JsonRows;
import dev.firth.rows.RowSchema;
import dev.firth.rows.Spellings;
import dev.firth.rows.StreamLayout;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

class MapOrderTest {
  private static final Types.MapType INNER =
      Types.MapType.ofRequired(5, 6, Types.IntegerType.get(), Types.StringType.get());
  private static final Schema SCHEMA =
      new Schema(
          0,
          required(1, "key", Types.IntegerType.get()),
          optional(2, "m", Types.MapType.ofOptional(3, 4, Types.StringType.get(), INNER)),
          optional(7, "after", Types.LongType.get()));
  private static final StreamLayout LAYOUT =
      new StreamLayout(Map.of(0, SCHEMA), 0, PartitionSpec.unpartitioned(), 1, 1);
  private static final RowSchema ROWS = RowSchema.of(LAYOUT, 0);

  private final Share unsorted = share("{'b': {'7': 'x', '-1': 'yy'}, 'c': {}, 'ab': null}");
  private final Share sorted = unsorted.with(new Spellings(ROWS).withSortedMaps(unsorted.rows()));

  @Test
  void sortingKeepsEachKeysValue() {
    assertThat(sorted).isEqualTo(share("{'ab': null, 'b': {'-1': 'yy', '7': 'x'}, 'c': {}}"));
  }

  @Test
  void theChecksumOfRowsThatWereLoggedUnsortedStillMatches() {
    Sighting first = new Sighting.Recent(0, 2, 0, Entry.digestOf(unsorted.rows()));

    assertThat(new Repeats().compare(LAYOUT, unsorted, sorted, first))
        .isEqualTo(Repeats.Verdict.RETRY);
  }

  private static Share share(String map) {
    String rows = ("{'key': 1, 'm': " + map + ", 'after': 9}\n").repeat(2).replace('\'', '"');
    return new Share(
        new TableRef(new UUID(1, 2), new TableName("a", "b")),
        0,
        "w:1",
        Place.ALONE,
        0,
        2,
        JsonRows.parse(ROWS, rows.getBytes(UTF_8), true).getFirst().bytes());
  }
}
