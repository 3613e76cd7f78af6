package dev.firth.tables.manifest;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.firth.store.Checksums;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandles;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import org.apache.avro.file.DataFileConstants;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.io.Encoder;
import org.apache.avro.io.EncoderFactory;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.avro.Avro;
import org.apache.iceberg.avro.InternalReader;
import org.jspecify.annotations.Nullable;

/**
 * Avro container files around records that are already encoded. Avro's own writer prints the schema
 * for every file and draws its sync marker from the system's randomness.
 */
final class AvroFile {
  static {
    // Loading this class is what teaches Avro's schema parser Iceberg's maps.
    try {
      MethodHandles.lookup().ensureInitialized(Avro.class);
    } catch (IllegalAccessException e) {
      throw new LinkageError("Iceberg's Avro class is not public", e);
    }
  }

  private AvroFile() {}

  /** Writes values to an encoder. */
  interface Content {
    void writeTo(Encoder out) throws IOException;
  }

  static byte[] encode(Content content) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream(1024);
    try {
      Encoder out = EncoderFactory.get().directBinaryEncoder(bytes, null);
      content.writeTo(out);
      out.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  /** The sync marker is a hash of its name. */
  static byte[] write(String uri, String schema, Map<String, String> properties, Blocks records) {
    SequencedMap<String, String> header = new LinkedHashMap<>(new TreeMap<>(properties));
    header.putFirst(Checksums.AVRO_PROPERTY, Checksums.BLANK);
    header.put(DataFileConstants.SCHEMA, schema);
    header.put(
        DataFileConstants.CODEC,
        records.compressed() ? DataFileConstants.DEFLATE_CODEC : DataFileConstants.NULL_CODEC);
    UUID hash = UUID.nameUUIDFromBytes(uri.getBytes(UTF_8));
    byte[] sync =
        ByteBuffer.allocate(DataFileConstants.SYNC_SIZE)
            .putLong(hash.getMostSignificantBits())
            .putLong(hash.getLeastSignificantBits())
            .array();
    byte[] file =
        encode(
            out -> {
              out.writeFixed(DataFileConstants.MAGIC);
              out.writeMapStart();
              out.setItemCount(header.size());
              for (Map.Entry<String, String> property : header.entrySet()) {
                out.startItem();
                out.writeString(property.getKey());
                out.writeString(property.getValue());
              }
              out.writeMapEnd();
              out.writeFixed(sync);
              records.writeTo(out, sync);
            });
    return Checksums.fill(file);
  }

  /** Reads the fields of a projection, matched by their Iceberg IDs. */
  static void read(byte[] file, Schema projection, Consumer<StructLike> action) {
    try (DataFileStream<StructLike> records =
        new DataFileStream<>(new ByteArrayInputStream(file), InternalReader.create(projection))) {
      records.forEach(action);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static StructLike struct(@Nullable Object... values) {
    return new Values(values);
  }

  private record Values(@Nullable Object[] values) implements StructLike {
    @Override
    public int size() {
      return values.length;
    }

    @Override
    public <T> @Nullable T get(int position, Class<T> type) {
      return type.cast(values[position]);
    }

    @Override
    public <T> void set(int position, T value) {
      values[position] = value;
    }
  }
}
