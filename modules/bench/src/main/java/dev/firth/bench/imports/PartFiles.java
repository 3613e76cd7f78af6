package dev.firth.bench.imports;

import dev.firth.bench.load.WriteEncoder;
import dev.firth.bench.model.ColumnModel;
import dev.firth.bench.model.ImportModel;
import dev.firth.rows.RowSchema;
import dev.firth.rows.TextRows;
import dev.firth.store.s3.S3Settings;
import dev.firth.store.s3.S3Store;
import dev.firth.wire.RowWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;

/**
 * Writes an import's files as Firth's own workers do. Iceberg's writer and S3 client would take
 * several cores from a machine that also runs the cluster.
 */
public final class PartFiles implements AutoCloseable {
  private static final int UPLOAD_TRIES = 60;

  /** A shard's heap has its pages already. Direct buffers of this size would get fresh ones. */
  private static final ByteBufAllocator ON_HEAP = new UnpooledByteBufAllocator(false);

  private final Function<URI, S3Settings> settings;
  private final Map<String, S3Store> buckets = new ConcurrentHashMap<>();

  public PartFiles(Function<URI, S3Settings> settings) {
    this.settings = settings;
  }

  /** The import's rows from {@code first} up to {@code end}, of which there must be some. */
  static ByteBuf encode(ImportModel load, Schema schema, long first, long end) {
    WriteEncoder encoder =
        new WriteEncoder(
            load.table(),
            new RowWriter(1 << 16),
            ColumnModel.scratch(load.table().shape().columns()));
    TextRows rows = new TextRows(RowSchema.unkeyed(schema, PartitionSpec.unpartitioned()));
    rows.reserve(
        Math.toIntExact((long) ((end - first) * load.table().shape().meanRowBytes() * 1.1)));
    for (long row = first; row < end; row++) {
      ByteBuffer bytes = encoder.encodeRow(load.robot(row), load.ts(row));
      rows.add((_, out) -> out.put(bytes, 0, bytes.limit()));
    }
    return rows.encode(ON_HEAP).getFirst().bytes();
  }

  /** Outlasts a restart of the store, and releases the file. */
  void upload(String uri, ByteBuf file) throws IOException, InterruptedException {
    int keyAt = uri.indexOf('/', "s3://".length()) + 1;
    S3Store store =
        buckets.computeIfAbsent(
            uri.substring(0, keyAt), bucket -> new S3Store(settings.apply(URI.create(bucket))));
    try {
      for (int tries = 1; ; tries++) {
        try {
          store.put(uri.substring(keyAt), file).get();
          return;
        } catch (ExecutionException e) {
          if (tries == UPLOAD_TRIES) {
            throw new IOException("Could not upload " + uri + ": " + e.getCause(), e);
          }
          Thread.sleep(1000);
        }
      }
    } finally {
      file.release();
    }
  }

  @Override
  public void close() {
    buckets.values().forEach(S3Store::close);
  }
}
