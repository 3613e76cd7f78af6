package dev.firth.sim.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;

/**
 * Reads manifests and manifest lists. Avro's own file reader parses the schema of every file, which
 * would be most of a run's cost, so this walks the container and leaves the records to Avro.
 */
final class AvroView {
  private static final int SYNC_BYTES = 16;
  private static final Map<String, GenericDatumReader<GenericRecord>> READERS =
      new ConcurrentHashMap<>();

  private AvroView() {}

  static List<GenericRecord> records(byte[] file) throws IOException {
    BinaryDecoder in = DecoderFactory.get().binaryDecoder(file, 4, file.length - 4, null);
    Map<String, String> header = new HashMap<>();
    for (long count = in.readMapStart(); count > 0; count = in.mapNext()) {
      for (long i = 0; i < count; i++) {
        header.put(in.readString(), new String(bytes(in), UTF_8));
      }
    }
    GenericDatumReader<GenericRecord> reader =
        READERS.computeIfAbsent(
            header.get("avro.schema"),
            schema -> new GenericDatumReader<>(new Schema.Parser().parse(schema)));
    List<GenericRecord> records = new ArrayList<>();
    for (in.skipFixed(SYNC_BYTES); !in.isEnd(); in.skipFixed(SYNC_BYTES)) {
      long count = in.readLong();
      byte[] block = inflate(header.getOrDefault("avro.codec", "null"), bytes(in));
      BinaryDecoder rows = DecoderFactory.get().binaryDecoder(block, null);
      for (long i = 0; i < count; i++) {
        records.add(reader.read(null, rows));
      }
    }
    return records;
  }

  private static byte[] bytes(BinaryDecoder in) throws IOException {
    ByteBuffer read = in.readBytes(null);
    byte[] bytes = new byte[read.remaining()];
    read.get(bytes);
    return bytes;
  }

  private static byte[] inflate(String codec, byte[] block) throws IOException {
    if (codec.equals("null")) {
      return block;
    }
    try (Inflater inflater = new Inflater(true)) {
      return new InflaterInputStream(new ByteArrayInputStream(block), inflater).readAllBytes();
    }
  }
}
