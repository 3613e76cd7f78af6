package dev.firth.parquet;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import dev.firth.rowformat.Bytes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.LinkedBlockingDeque;

/** The compressor and the buffers that one thread uses while it writes a file. */
public final class Workspace implements AutoCloseable {
  private static final BlockingDeque<Workspace> IDLE =
      new LinkedBlockingDeque<>(Runtime.getRuntime().availableProcessors());
  private static final int KEPT_BYTES = 4 << 20;

  /** Compression is worth its CPU when it leaves less than this share of the bytes. */
  static final double WORTHWHILE = 0.92;

  private static final int SMALLEST_WORTHWHILE = 96;
  private static final int SAMPLE_BYTES = 32 << 10;
  private static final int ENTROPY_SAMPLE = 1024;
  private static final int ENTROPY_SLICES = 8;
  private static final float[] N_LOG_N = new float[ENTROPY_SAMPLE + 1];

  static {
    for (int n = 1; n < N_LOG_N.length; n++) {
      N_LOG_N[n] = (float) (n * Math.log(n));
    }
  }

  private final ZstdCompressCtx zstd = new ZstdCompressCtx().setLevel(1);
  private final ZstdCompressCtx nearby =
      new ZstdCompressCtx().setLevel(1).setHashLog(8).setMinMatch(5);
  private final ZstdDecompressCtx unzstd = new ZstdDecompressCtx();
  private final Bytes page = new Bytes(1 << 16);
  private final Bytes rows = new Bytes(1 << 16);
  private final Bytes flat = new Bytes(SAMPLE_BYTES);
  private final Bytes packed = new Bytes(1 << 16);
  private final int[] histogram = new int[256];
  private int[] ints = new int[1024];

  private Workspace() {}

  public static Workspace borrow() {
    Workspace idle = IDLE.pollFirst();
    return idle == null ? new Workspace() : idle;
  }

  /** An empty buffer to assemble a page in. */
  Bytes page() {
    page.truncate(0);
    return page;
  }

  /** Where rows are copied while they are dealt out. */
  Bytes rows() {
    return rows;
  }

  int[] ints(int count) {
    if (ints.length < count) {
      ints = new int[Math.max(count, 2 * ints.length)];
    }
    return ints;
  }

  /** The bytes compressed, or as they are if that gains too little. */
  Parts compress(Bytes raw) {
    return compress(raw, zstd);
  }

  /**
   * Faster, as it finds only repeats that are close together. Codes and numbers have few others.
   */
  Parts compressNearby(Bytes raw) {
    return compress(raw, nearby);
  }

  private Parts compress(Bytes raw, ZstdCompressCtx compressor) {
    if (raw.size() >= SMALLEST_WORTHWHILE) {
      int length = zstd(raw, compressor);
      if (length < WORTHWHILE * raw.size()) {
        return Parts.of(Arrays.copyOf(packed.array(), length));
      }
    }
    return Parts.of(raw.toArray());
  }

  Parts compress(Parts raw) {
    return compress(flatten(raw, raw.size()));
  }

  /** The result is good until the next call on this workspace. */
  ByteBuffer decompress(byte[] stored, int from, int length, int rawBytes) {
    flat.truncate(0);
    flat.extend(rawBytes);
    if (unzstd.decompressByteArray(flat.array(), 0, rawBytes, stored, from, length) != rawBytes) {
      throw new IllegalArgumentException("A page is shorter than its header says");
    }
    return flat.view();
  }

  /** Whether the first bytes compress well. */
  boolean sampleShrinks(Parts raw) {
    Bytes sample = flatten(raw, SAMPLE_BYTES);
    return zstd(sample, zstd) < WORTHWHILE * sample.size();
  }

  /**
   * Whether some bytes are so evenly spread that compressing them is futile. It costs a fraction of
   * a trial, but is blind to long repeats, so it is only for numbers.
   */
  boolean looksRandom(Bytes raw) {
    int slice = Math.min(raw.size(), ENTROPY_SAMPLE) / ENTROPY_SLICES;
    int sampled = slice * ENTROPY_SLICES;
    if (sampled < SMALLEST_WORTHWHILE) {
      return true;
    }
    Arrays.fill(histogram, 0);
    byte[] bytes = raw.array();
    for (int i = 0; i < ENTROPY_SLICES; i++) {
      int from = raw.size() / ENTROPY_SLICES * i;
      for (int at = from; at < from + slice; at++) {
        histogram[bytes[at] & 0xFF]++;
      }
    }
    float nats = N_LOG_N[sampled];
    for (int seen : histogram) {
      // The half for each symbol seen makes up for how much a small sample underestimates.
      nats += 0.5f * Math.min(seen, 1) - N_LOG_N[seen];
    }
    return nats > WORTHWHILE * sampled * Math.log(256);
  }

  @Override
  public void close() {
    long held =
        (long) page.array().length + flat.array().length + packed.array().length + 4L * ints.length;
    if (held > KEPT_BYTES || !IDLE.offerFirst(this)) {
      zstd.close();
      nearby.close();
      unzstd.close();
    }
  }

  private Bytes flatten(Parts raw, int most) {
    flat.truncate(0);
    raw.copyTo(flat, most);
    return flat;
  }

  private int zstd(Bytes raw, ZstdCompressCtx compressor) {
    packed.truncate(0);
    packed.extend(Math.toIntExact(Zstd.compressBound(raw.size())));
    return compressor.compressByteArray(
        packed.array(), 0, packed.size(), raw.array(), 0, raw.size());
  }
}
