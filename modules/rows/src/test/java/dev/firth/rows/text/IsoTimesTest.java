package dev.firth.rows.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.Random;
import java.util.stream.LongStream;
import org.apache.iceberg.util.DateTimeUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IsoTimesTest {
  @Test
  void readsEveryDateAndTimestampThatATableCanPrint() {
    LongStream edges = LongStream.of(0, -1, Long.MIN_VALUE, Long.MAX_VALUE);
    LongStream drawn = new Random(1).longs(10_000).map(n -> n >> (n & 15));
    for (long micros : LongStream.concat(edges, drawn).toArray()) {
      assertThat(micros(DateTimeUtil.timestampFromMicros(micros).toString())).isEqualTo(micros);
      assertThat(micros(DateTimeUtil.timestamptzFromMicros(micros).toString())).isEqualTo(micros);
      int day = (int) (micros >> Integer.SIZE);
      assertThat(day(LocalDate.ofEpochDay(day).toString())).isEqualTo(day);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "+",
        "-5",
        "--",
        "+2027-01-05",
        "10000-01-01",
        "+10000-02-30",
        "+10000-01",
        "+9999999-01-01",
        "+294247-01-10T04:00:54.775808Z",
        "+294247-01-10T04:00:00-01:00"
      })
  void refusesWhatIsMalformedOrOutOfRange(String text) {
    assertThatThrownBy(() -> micros(text)).isInstanceOf(DateTimeException.class);
    assertThatThrownBy(() -> day(text)).isInstanceOf(DateTimeException.class);
  }

  private static long micros(String text) {
    return IsoTimes.epochMicros(text.toCharArray(), 0, text.length());
  }

  private static int day(String text) {
    return IsoTimes.epochDay(text.toCharArray(), 0, text.length());
  }
}
