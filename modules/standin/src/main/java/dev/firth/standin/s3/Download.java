package dev.firth.standin.s3;

import dev.firth.standin.bucket.S3Error;
import dev.firth.standin.disk.BodyFile;
import dev.firth.standin.disk.Entry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.DefaultFileRegion;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.stream.ChunkedNioFile;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A range of an open object. */
record Download(Entry entry, long offset, long length) {
  /** Below this, a copy costs less than sendfile, and leaves the file free to be reused. */
  private static final int MAX_COPY_BYTES = 128 << 10;

  private static final ByteBuf ZEROS =
      Unpooled.unreleasableBuffer(Unpooled.wrappedBuffer(ByteBuffer.allocateDirect(1 << 20)));

  private static final Pattern RANGE = Pattern.compile("bytes=(\\d{1,18})?-(\\d{1,19})?");

  record Range(long first, long length) {}

  private record Span(BodyFile file, long from, long count) {}

  /**
   * The range that a header asks for. As on S3, a header that is not one valid range is ignored.
   */
  static Optional<Download> ofRange(Entry entry, @Nullable String header) {
    return range(entry.size(), header).map(r -> new Download(entry, r.first(), r.length()));
  }

  static Optional<Range> range(long size, @Nullable String header) {
    Matcher range = RANGE.matcher(header == null ? "" : header);
    if (!range.matches() || (range.group(1) == null && range.group(2) == null)) {
      return Optional.empty();
    }
    long second =
        range.group(2) == null
            ? Long.MAX_VALUE
            : new BigInteger(range.group(2)).min(BigInteger.valueOf(Long.MAX_VALUE)).longValue();
    boolean suffix = range.group(1) == null;
    long first = suffix ? Math.max(0, size - second) : Long.parseLong(range.group(1));
    if (!suffix && second < first) {
      return Optional.empty();
    }
    if (first >= size) {
      throw new S3Error(416, "InvalidRange", "The range is beyond the object's end.");
    }
    long last = suffix ? size - 1 : Math.min(second, size - 1);
    return Optional.of(new Range(first, last - first + 1));
  }

  String contentRange() {
    return "bytes " + offset + "-" + (offset + length - 1) + "/" + entry.size();
  }

  ChannelFuture write(Channel channel) throws IOException {
    ChannelFuture last = channel.newSucceededFuture();
    for (long left = zeros(); left > 0; left -= ZEROS.capacity()) {
      last = channel.write(ZEROS.slice(0, (int) Math.min(left, ZEROS.capacity())));
    }
    ByteBuf inline = inline();
    if (inline.isReadable()) {
      last = channel.write(inline);
    }
    for (Span span : spans()) {
      last = channel.write(piece(channel, span.file(), span.from(), span.count()));
    }
    return last;
  }

  byte[] bytes() throws IOException {
    ByteBuf all =
        Unpooled.wrappedBuffer(new byte[Math.toIntExact(length)]).writerIndex((int) zeros());
    all.writeBytes(inline());
    for (Span span : spans()) {
      read(span, all);
    }
    return all.array();
  }

  /** How many of the bytes lie in the object's hollow start. */
  private long zeros() {
    return Math.clamp(entry.hollowBytes() - offset, 0, length);
  }

  private ByteBuf inline() {
    byte[] all = entry.inline();
    int from = Math.clamp(offset - entry.hollowBytes(), 0, all.length);
    int to = Math.clamp(offset + length - entry.hollowBytes(), from, all.length);
    return Unpooled.wrappedBuffer(all, from, to - from);
  }

  private List<Span> spans() {
    List<Span> spans = new ArrayList<>();
    long start = entry.hollowBytes() + entry.inline().length;
    for (BodyFile file : entry.files()) {
      long from = Math.max(offset - start, 0);
      long count = Math.min(offset + length - start, file.size()) - from;
      if (count > 0) {
        spans.add(new Span(file, from, count));
      }
      start += file.size();
    }
    return spans;
  }

  private static Object piece(Channel channel, BodyFile file, long from, long count)
      throws IOException {
    if (count <= MAX_COPY_BYTES) {
      return copy(channel.alloc(), file, from, (int) count);
    }
    if (channel.pipeline().get(SslHandler.class) != null) {
      return new ChunkedNioFile(FileChannel.open(file.path()), from, count, MAX_COPY_BYTES);
    }
    return new DefaultFileRegion(file.lend().toFile(), from, count);
  }

  private static ByteBuf copy(ByteBufAllocator allocator, BodyFile file, long from, int count)
      throws IOException {
    ByteBuf bytes = allocator.directBuffer(count);
    try {
      read(new Span(file, from, count), bytes);
      return bytes.retain();
    } finally {
      bytes.release();
    }
  }

  private static void read(Span span, ByteBuf into) throws IOException {
    try (FileChannel channel = FileChannel.open(span.file().path())) {
      for (int done = 0; done < span.count(); ) {
        int more = into.writeBytes(channel, span.from() + done, (int) span.count() - done);
        if (more < 0) {
          throw new IOException(span.file().path() + " is shorter than its object");
        }
        done += more;
      }
    }
  }
}
