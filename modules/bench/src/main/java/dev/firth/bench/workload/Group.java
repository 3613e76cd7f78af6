package dev.firth.bench.workload;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.firth.wire.Limits;
import java.util.List;
import java.util.stream.Stream;

/**
 * A group of like tables, and the stream of writes into them.
 *
 * @param minOwners the fewest nodes that each table is to be spread over, or 0 to leave that to the
 *     cluster
 * @param flood whether the group is meant to exceed the cluster's capacity, so that its writes may
 *     be delayed, refused or never sent. Those that are acknowledged keep every promise.
 */
public record Group(
    String name,
    int tables,
    int buckets,
    int minOwners,
    double mbPerS,
    double tableSkew,
    double robotSkew,
    Double hotBucketFactor,
    Range rowsPerWrite,
    Range keysPerWrite,
    Gateways gateways,
    IdForm idForm,
    double resendFraction,
    Range resendAfterS,
    List<Column> columns,
    boolean flood) {

  public static final String KEY_COLUMN = "robot_id";
  public static final String TIME_COLUMN = "ts";

  /** What a write ID looks like. */
  public enum IdForm {
    @JsonProperty("sequence")
    SEQUENCE,
    @JsonProperty("uuid")
    UUID
  }

  public Group {
    Rules.require(
        Rules.given(name, "name").matches("[\\w-]+"),
        "a stream's name has only letters, digits, '_' and '-'");
    Rules.positive(tables, "tables");
    Rules.require(
        1 <= buckets && buckets <= Limits.BUCKETS, "buckets must be from 1 to " + Limits.BUCKETS);
    Rules.notNegative(minOwners, "min_owners");
    Rules.positive(mbPerS, "mb_per_s");
    Rules.notNegative(tableSkew, "table_skew");
    Rules.notNegative(robotSkew, "robot_skew");
    hotBucketFactor = requireNonNullElse(hotBucketFactor, 1.0);
    Rules.require(hotBucketFactor >= 1, "hot_bucket_factor must be at least 1");
    rowsPerWrite = requireNonNullElse(rowsPerWrite, new Range(1, 1));
    Rules.require(rowsPerWrite.min() >= 1, "rows_per_write must be at least 1");
    keysPerWrite = requireNonNullElse(keysPerWrite, new Range(1, 1));
    Rules.require(keysPerWrite.min() >= 1, "keys_per_write must be at least 1");
    gateways = requireNonNullElse(gateways, Gateways.NONE);
    idForm = requireNonNullElse(idForm, IdForm.SEQUENCE);
    Rules.fraction(resendFraction, "resend_fraction");
    resendAfterS = requireNonNullElse(resendAfterS, new Range(0, 0));
    columns = columns == null ? List.of() : columns.stream().flatMap(Column::each).toList();
    Stream<String> builtIn = Stream.of(KEY_COLUMN, TIME_COLUMN, "_bucket", "_offset");
    Rules.distinct(Stream.concat(builtIn, columns.stream().map(Column::name)).toList(), "columns");
  }

  /** The most rows that one write has. */
  public int mostRows() {
    return (int) Math.max(rowsPerWrite.max(), gateways.robotsPerWrite().max());
  }

  /** The mean number of rows in a write, the gateways' included. */
  public double meanRows() {
    double ofGateways = gatewayWrites();
    return (1 - ofGateways) * rowsPerWrite.at(0.5) + ofGateways * gateways.robotsPerWrite().at(0.5);
  }

  /** The part of the writes that the gateways send. */
  public double gatewayWrites() {
    double ofGateways = gateways.share() / gateways.robotsPerWrite().at(0.5);
    return ofGateways / (ofGateways + (1 - gateways.share()) / rowsPerWrite.at(0.5));
  }
}
