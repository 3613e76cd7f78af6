package dev.firth.tables.manifest;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;
import org.apache.avro.io.Encoder;

/**
 * The records of an Avro file. They are compressed as they come, so neither a writer nor a reader
 * holds more than one block of them uncompressed.
 */
final class Blocks {
  /** Below this size a file costs its request, not its bytes. */
  private static final int COMPRESS_FROM_BYTES = 32 << 10;

  private static final int BLOCK_BYTES = 256 << 10;

  private record Block(int count, byte[] deflated) {}

  private final List<Block> full = new ArrayList<>();
  private final ByteArrayOutputStream open = new ByteArrayOutputStream(1024);
  private int openCount;

  /** Adds so many encoded records. */
  Blocks add(int count, byte[] records) {
    open.writeBytes(records);
    openCount += count;
    if (open.size() >= BLOCK_BYTES) {
      full.add(new Block(openCount, deflate(open.toByteArray())));
      open.reset();
      openCount = 0;
    }
    return this;
  }

  boolean compressed() {
    return !full.isEmpty() || open.size() >= COMPRESS_FROM_BYTES;
  }

  void writeTo(Encoder out, byte[] sync) throws IOException {
    for (Block block : full) {
      write(out, block.count, block.deflated, sync);
    }
    if (openCount > 0) {
      write(out, openCount, compressed() ? deflate(open.toByteArray()) : open.toByteArray(), sync);
    }
  }

  static byte[] deflate(byte[] records) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream(records.length / 4);
    try (Deflater deflater = new Deflater(Deflater.BEST_SPEED, true);
        OutputStream out = new DeflaterOutputStream(bytes, deflater, 4 << 10)) {
      out.write(records);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  static byte[] inflate(byte[] deflated) {
    try (Inflater inflater = new Inflater(true)) {
      return new InflaterInputStream(new ByteArrayInputStream(deflated), inflater).readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void write(Encoder out, int count, byte[] bytes, byte[] sync) throws IOException {
    out.writeLong(count);
    out.writeBytes(bytes);
    out.writeFixed(sync);
  }
}
