package dev.firth.client.net;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.WritableByteChannel;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;

/** The one codec that both the JDK and the nodes have. */
public final class Gzip {
  private Gzip() {}

  /** At the fastest level, since an I/O thread does it. The buffers' positions do not move. */
  public static byte[] compress(ByteBuffer... pieces) {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (WritableByteChannel out = Channels.newChannel(new Fastest(packed))) {
      for (ByteBuffer piece : pieces) {
        out.write(piece.duplicate());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return packed.toByteArray();
  }

  private static final class Fastest extends GZIPOutputStream {
    Fastest(ByteArrayOutputStream sink) throws IOException {
      super(sink, 8 << 10);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
