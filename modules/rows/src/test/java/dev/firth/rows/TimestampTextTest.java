package dev.firth.rows;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.time.format.DateTimeFormatter.ISO_DATE_TIME;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.LongStream;
import org.apache.iceberg.util.DateTimeUtil;
import org.junit.jupiter.api.Test;

class TimestampTextTest {
  @Test
  void printsAsTheJdkDoes() {
    TimestampText text = new TimestampText();
    LongStream edges = LongStream.of(0, -1, 1, 100_000, 60_000_000, Long.MIN_VALUE, Long.MAX_VALUE);
    LongStream drawn = new Random(1).longs(10_000).map(n -> n >> (n & 63));
    for (long micros : LongStream.concat(edges, drawn).toArray()) {
      assertThat(new String(text.ascii, 0, text.print(micros, false), US_ASCII))
          .isEqualTo(ISO_DATE_TIME.format(DateTimeUtil.timestampFromMicros(micros)));
      assertThat(new String(text.ascii, 0, text.print(micros, true), US_ASCII))
          .isEqualTo(ISO_DATE_TIME.format(DateTimeUtil.timestamptzFromMicros(micros)));
    }
  }
}
