package dev.firth.sim.load;

import dev.firth.rows.StreamLayout;
import dev.firth.sim.check.Write;
import dev.firth.tables.StreamTable;
import dev.firth.wire.Basis;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.iceberg.Schema;

/**
 * All the rows under one write ID.
 *
 * @param shares one for each of the streams, as it split them
 * @param firstSchema that of the first try
 */
record Message(List<Stream> streams, List<Write> shares, Schema firstSchema) {
  String id() {
    return shares.getFirst().id();
  }

  /** The buckets that have its rows among so many. */
  List<Integer> bucketsUnder(int buckets) {
    return shares.stream()
        .flatMapToInt(
            share -> IntStream.range(0, share.rowCount()).map(r -> share.bucketOf(r, buckets)))
        .distinct()
        .boxed()
        .toList();
  }

  Share asOneShare(int bucket, boolean spread, Place place) {
    StreamTable table = streams.getFirst().table;
    StreamLayout layout = table.layout();
    List<ByteBuffer> parts = shares.stream().map(s -> Rows.encode(layout, firstSchema, s)).toList();
    ByteBuffer rows = ByteBuffer.allocate(parts.stream().mapToInt(ByteBuffer::remaining).sum());
    parts.forEach(rows::put);
    return new Share(
        table.ref(),
        bucket,
        id(),
        place,
        layout.schemaId(),
        shares.stream().mapToInt(Write::rowCount).sum(),
        rows.flip(),
        false,
        basis(),
        spread);
  }

  /** Its columns keep their meaning through every change, so its rows fit any later revision. */
  Basis basis() {
    return basisFor(streams.getFirst().table.layout());
  }

  static Basis basisFor(StreamLayout layout) {
    return new Basis(layout.revision(), layout.spec().specId(), Basis.Claim.NEW);
  }
}
