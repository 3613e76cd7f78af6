package dev.firth.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.runtime.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.apache.arrow.flight.FlightCallHeaders;
import org.apache.arrow.flight.FlightClient;
import org.apache.arrow.flight.FlightDescriptor;
import org.apache.arrow.flight.HeaderCallOption;
import org.apache.arrow.flight.Location;
import org.apache.arrow.flight.PutResult;
import org.apache.arrow.flight.SyncPutListener;
import org.apache.arrow.memory.ArrowBuf;
import org.apache.arrow.memory.BufferAllocator;
import org.apache.arrow.memory.RootAllocator;
import org.apache.arrow.vector.FieldVector;
import org.apache.arrow.vector.VarCharVector;
import org.apache.arrow.vector.VectorSchemaRoot;
import org.apache.arrow.vector.ipc.ArrowStreamWriter;
import org.jspecify.annotations.Nullable;

/** One DoPut stream from Arrow's own Java client. Its batches have only text columns. */
final class FlightWriter implements AutoCloseable {
  private static final BufferAllocator ALLOCATOR = new RootAllocator();

  private final FlightClient client;
  private final VectorSchemaRoot batch;
  private final SyncPutListener results = new SyncPutListener();
  private final FlightClient.ClientStreamListener stream;

  FlightWriter(
      TestCluster cluster, int node, @Nullable String token, String table, String... columns)
      throws IOException {
    this(cluster.port(node) + 1, cluster.authority, token, table, columns);
  }

  FlightWriter(
      int port, @Nullable Path authority, @Nullable String token, String table, String... columns)
      throws IOException {
    client =
        authority == null
            ? FlightClient.builder(ALLOCATOR, Location.forGrpcInsecure("127.0.0.1", port)).build()
            : FlightClient.builder(ALLOCATOR, Location.forGrpcTls("127.0.0.1", port))
                .trustedCertificates(Files.newInputStream(authority))
                .build();
    FlightCallHeaders headers = new FlightCallHeaders();
    if (token != null) {
      headers.insert("authorization", "Bearer " + token);
    }
    batch = batchOf(columns);
    stream =
        client.startPut(
            FlightDescriptor.path(table.split("\\.")),
            batch,
            results,
            new HeaderCallOption(headers));
  }

  /** An Arrow IPC stream with a row for each robot. */
  static byte[] ipcStream(String... robots) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (VectorSchemaRoot batch = batchOf("robot");
        ArrowStreamWriter writer = new ArrowStreamWriter(batch, null, bytes)) {
      fill(batch, robots);
      writer.writeBatch();
    }
    return bytes.toByteArray();
  }

  /** Sends a row for each text, which all its columns hold. */
  void send(String id, String... texts) {
    fill(batch, texts);
    byte[] bytes = id.getBytes(UTF_8);
    ArrowBuf metadata = ALLOCATOR.buffer(bytes.length);
    metadata.writeBytes(bytes);
    stream.putNext(metadata);
  }

  void sendSchemaAgain() {
    stream.start(batch);
  }

  /** The next result, or null if the stream ended well. Throws if it ended badly. */
  @Nullable JsonNode read() throws Exception {
    try (PutResult result = results.read()) {
      if (result == null) {
        return null;
      }
      byte[] bytes = new byte[(int) result.getApplicationMetadata().readableBytes()];
      result.getApplicationMetadata().readBytes(bytes);
      return Json.read(bytes, JsonNode.class);
    }
  }

  void finish() {
    stream.completed();
  }

  @Override
  public void close() {
    stream.error(new CancellationException());
    results.close();
    batch.close();
    Thread.startVirtualThread(this::closeClient);
  }

  /** Arrow waits five seconds for a stream that is still open. */
  private void closeClient() {
    try {
      client.close();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private static VectorSchemaRoot batchOf(String... columns) {
    List<FieldVector> vectors = new ArrayList<>();
    for (String column : columns) {
      vectors.add(new VarCharVector(column, ALLOCATOR));
    }
    return new VectorSchemaRoot(vectors);
  }

  private static void fill(VectorSchemaRoot batch, String... texts) {
    batch.allocateNew();
    for (FieldVector vector : batch.getFieldVectors()) {
      for (int i = 0; i < texts.length; i++) {
        if (texts[i] != null) {
          ((VarCharVector) vector).setSafe(i, texts[i].getBytes(UTF_8));
        }
      }
    }
    batch.setRowCount(texts.length);
  }
}
