package dev.firth.tables.manifest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.apache.avro.file.DataFileConstants.SYNC_SIZE;

import dev.firth.runtime.Json;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.UUID;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.SchemaParser;

/**
 * The schema and the partition spec under which a manifest was written, as its header has them. It
 * can be sent as JSON.
 */
public record ManifestLayout(String schema, int specId, String specFields) {
  /** Which layout a manifest has, and how many of its first bytes tell it. */
  public record Ref(String digest, int headerBytes) {
    public static Ref of(byte[] manifest) {
      // The header ends with the same marker as the file does.
      String bytes = new String(manifest, ISO_8859_1);
      String marker = bytes.substring(bytes.length() - SYNC_SIZE);
      return new Ref(ManifestLayout.of(manifest).digest(), bytes.indexOf(marker) + SYNC_SIZE);
    }
  }

  /** The manifest may be cut off after its header. */
  public static ManifestLayout of(byte[] manifest) {
    try (var file =
        new DataFileStream<>(new ByteArrayInputStream(manifest), new GenericDatumReader<>())) {
      return new ManifestLayout(
          file.getMetaString("schema"),
          Integer.parseInt(file.getMetaString("partition-spec-id")),
          file.getMetaString("partition-spec"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public String digest() {
    return UUID.nameUUIDFromBytes(Json.write(this)).toString();
  }

  /** The spec, bound to the schema. */
  public PartitionSpec spec() {
    String json = "{\"spec-id\": %d, \"fields\": %s}".formatted(specId, specFields);
    return PartitionSpecParser.fromJson(SchemaParser.fromJson(schema), json);
  }
}
