package dev.firth.bench.check;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.HdrHistogram.Histogram;

/** A distribution of waits, to three digits. Percentiles and the maximum err upward. */
public final class Waits {
  private static final int MICROS_PER_UNIT = 100;

  private final Histogram histogram;

  public Waits() {
    this(new Histogram(3));
  }

  private Waits(Histogram histogram) {
    this.histogram = histogram;
    histogram.setAutoResize(true);
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static Waits decode(byte[] bytes) {
    return new Waits(Histogram.decodeFromByteBuffer(ByteBuffer.wrap(bytes), 0));
  }

  @JsonValue
  byte[] encode() {
    ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    return Arrays.copyOf(buffer.array(), histogram.encodeIntoByteBuffer(buffer));
  }

  public void add(long micros) {
    histogram.recordValue(Math.ceilDiv(Math.max(0, micros), MICROS_PER_UNIT));
  }

  public void add(Waits other) {
    histogram.add(other.histogram);
  }

  public long count() {
    return histogram.getTotalCount();
  }

  public boolean isEmpty() {
    return histogram.getTotalCount() == 0;
  }

  /** The wait at a percentile; 100 gives the longest. */
  public double seconds(double percentile) {
    return histogram.getValueAtPercentile(percentile) * MICROS_PER_UNIT / 1e6;
  }
}
