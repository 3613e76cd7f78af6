package dev.firth.bench.model;

import dev.firth.bench.workload.Group;
import dev.firth.bench.workload.Range;
import dev.firth.wire.TableName;
import java.util.UUID;
import java.util.stream.LongStream;

/**
 * Everything that a run streams into one table, as pure functions of a write's number. A row's
 * {@code ts} names its write and its place in it, and its other values follow from that.
 */
public final class TableModel {
  /** The {@code ts} of the first streamed row: 2027-01-01. Imported history lies before it. */
  static final long EPOCH_MICROS = 1_798_761_600_000_000L;

  // The independent draws made for each write.
  private static final int ROWS = 0;
  private static final int KEYS = 1;
  private static final int ROBOT = 2;
  private static final int RESEND = 3;
  private static final int RESEND_DELAY = 4;
  private static final int ID = 5;
  private static final int FROM_GATEWAY = 6;
  private static final int GATEWAY = 7;

  private static final int SHARE_SAMPLES = 32;

  private final int index;
  private final TableName name;
  private final Shape shape;
  private final long seed;
  private final RateCurve curve;
  private final double writesPerS;
  private final double phase;
  private final long microsPerWrite;
  private final int hotBucket;
  private final double hotShare;
  private final double gatewayWrites;

  TableModel(int index, TableName name, Shape shape, long seed, RateCurve curve, double mbPerS) {
    this.index = index;
    this.name = name;
    this.shape = shape;
    this.seed = seed;
    this.curve = curve;
    writesPerS = mbPerS * 1e6 / shape.meanWriteBytes();
    phase = Hashes.fraction(seed);
    microsPerWrite = (long) Math.max(group().mostRows(), Math.min(1e9, 1e6 / writesPerS));
    hotBucket = shape.fleet().bucket(Hashes.below(Hashes.mix(seed), shape.fleet().size()));
    hotShare = shape.fleet().extraShare(hotBucket, group().hotBucketFactor());
    gatewayWrites = group().gatewayWrites();
  }

  /** This table's place in {@link Scenario#tables}. */
  public int index() {
    return index;
  }

  public TableName name() {
    return name;
  }

  public Shape shape() {
    return shape;
  }

  public Group group() {
    return shape.group();
  }

  /** Whether it takes streams. One that does not is created by an import. */
  public boolean streams() {
    return writesPerS > 0;
  }

  public double writesPerS() {
    return writesPerS;
  }

  public double bytesPerS() {
    return writesPerS * shape.meanWriteBytes();
  }

  /** A write has a share for each bucket that it has rows in. This is an estimate. */
  public double sharesPerS() {
    return sharesPerS(gatewayWrites, true) + sharesPerS(1 - gatewayWrites, false);
  }

  private double sharesPerS(double partOfWrites, boolean fromGateway) {
    WriteLayout layout = new WriteLayout(this);
    long shares =
        LongStream.range(0, partOfWrites > 0 ? Integer.MAX_VALUE : 0)
            .filter(write -> isFromGateway(write) == fromGateway)
            .limit(SHARE_SAMPLES)
            .map(write -> layout.of(write).shares())
            .sum();
    return writesPerS * partOfWrites * shares / SHARE_SAMPLES;
  }

  /** Nulls count too. */
  public double cellsPerS() {
    return writesPerS * group().meanRows() * (Shape.FIRST_COLUMN + shape.columns().size());
  }

  public int hotBucket() {
    return hotBucket;
  }

  /** The number of writes in the whole run. */
  public long writes() {
    return (long) Math.ceil(curve.totalWork() * writesPerS - phase);
  }

  /** When a write is due, in microseconds from the end of the warm-up. */
  public long dueMicros(long write) {
    return (long) (1e6 * curve.timeOf((write + phase) / writesPerS));
  }

  public int rows(long write) {
    Range rows =
        isFromGateway(write) ? group().gateways().robotsPerWrite() : group().rowsPerWrite();
    return rows.pick(draw(write, ROWS));
  }

  /** How many robots take turns in a write's rows. */
  public int keys(long write) {
    return isFromGateway(write) ? rows(write) : group().keysPerWrite().pick(draw(write, KEYS));
  }

  /** Whether one of the stream's {@code gateways} sends a write. */
  public boolean isFromGateway(long write) {
    return gatewayWrites > 0 && Hashes.fraction(draw(write, FROM_GATEWAY)) < gatewayWrites;
  }

  /** Who sends a write: the robot of its first key, or a gateway. Those are numbered after them. */
  public int writer(long write) {
    return isFromGateway(write)
        ? shape.fleet().size() + Hashes.below(draw(write, GATEWAY), group().gateways().count())
        : robot(write, 0);
  }

  /** What a writer's IDs start with. */
  public String writerName(int writer) {
    int gateway = writer - shape.fleet().size();
    return gateway < 0 ? shape.fleet().name(writer) : "gateway-" + gateway;
  }

  /** The robot of one of a write's keys. */
  public int robot(long write, int key) {
    long hash = Hashes.of(draw(write, ROBOT), key);
    return Hashes.fraction(Hashes.mix(hash)) < hotShare
        ? shape.fleet().pickIn(hotBucket, hash)
        : shape.fleet().pick(hash);
  }

  /** How long after it was due a write is sent again, or -1 if it is not. */
  public long resendAfterMicros(long write) {
    if (Hashes.fraction(draw(write, RESEND)) >= group().resendFraction()) {
      return -1;
    }
    return (long) (1e6 * group().resendAfterS().at(Hashes.fraction(draw(write, RESEND_DELAY))));
  }

  /** A write's ID in a group whose IDs are UUIDs. */
  public UUID uuid(long write) {
    long high = draw(write, ID);
    return new UUID(high, Hashes.mix(high));
  }

  public long ts(long write, int row) {
    return EPOCH_MICROS + write * microsPerWrite + row;
  }

  /** The write that a {@code ts} belongs to; negative for imported rows. */
  public long writeOf(long ts) {
    return Math.floorDiv(ts - EPOCH_MICROS, microsPerWrite);
  }

  /** What the values of the row with this {@code ts} are made from. */
  public long rowHash(long ts) {
    return Hashes.of(~seed, ts);
  }

  private long draw(long write, int draw) {
    return Hashes.of(Hashes.of(seed, write), draw);
  }
}
