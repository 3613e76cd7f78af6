package dev.firth.standin.s3;

import dev.firth.standin.bucket.S3Error;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Decodes an aws-chunked body: {@code SIZE[;chunk-signature=HEX] CRLF DATA CRLF} repeated, a chunk
 * of size zero, then trailing headers.
 */
final class AwsChunks {
  private static final Pattern CHUNK_HEAD =
      Pattern.compile("([0-9a-fA-F]{1,15})(?:;chunk-signature=(\\w{64}))?");
  private static final int MAX_LINE = 512;
  private static final int MAX_TRAILERS = 8;

  private final @Nullable Signature signature;
  private final MessageDigest sha256 = Hashes.digest("SHA-256");
  private final StringBuilder line = new StringBuilder();
  private final Map<String, String> trailers = new HashMap<>();
  private String claimed = "";
  private long dataLeft;
  private boolean dataEnded;

  /** With a signature, every chunk must continue its chain. */
  AwsChunks(@Nullable Signature signature) {
    this.signature = signature;
  }

  void decode(ByteBuffer input, Consumer<ByteBuffer> output) {
    while (input.hasRemaining()) {
      if (dataLeft > 0) {
        ByteBuffer data =
            input.slice(input.position(), (int) Math.min(dataLeft, input.remaining()));
        input.position(input.position() + data.remaining());
        dataLeft -= data.remaining();
        if (signature != null) {
          sha256.update(data.duplicate());
        }
        output.accept(data);
        maybeEndChunk();
      } else {
        readLine((char) input.get());
      }
    }
  }

  /** The trailing headers, once the whole body has come. */
  Map<String, String> finish() {
    readLine('\n');
    if (!dataEnded) {
      throw malformed();
    }
    return trailers;
  }

  private void readLine(char c) {
    if (c != '\n') {
      if (line.append(c).length() > MAX_LINE) {
        throw malformed();
      }
      return;
    }
    String text = line.toString().strip();
    line.setLength(0);
    if (text.isEmpty()) {
      return;
    }
    if (dataEnded) {
      addTrailer(text);
    } else {
      beginChunk(text);
    }
  }

  private void beginChunk(String text) {
    Matcher head = CHUNK_HEAD.matcher(text);
    if (!head.matches()) {
      throw malformed();
    }
    dataLeft = Long.parseLong(head.group(1), 16);
    dataEnded = dataLeft == 0;
    claimed = Objects.toString(head.group(2), "");
    maybeEndChunk();
  }

  private void maybeEndChunk() {
    if (dataLeft == 0 && signature != null) {
      signature.checkChunk(sha256.digest(), claimed);
    }
  }

  private void addTrailer(String text) {
    int colon = text.indexOf(':');
    if (colon < 0 || trailers.size() == MAX_TRAILERS) {
      throw malformed();
    }
    trailers.put(
        text.substring(0, colon).toLowerCase(Locale.ROOT), text.substring(colon + 1).strip());
  }

  private static S3Error malformed() {
    return new S3Error(400, "IncompleteBody", "The aws-chunked body is malformed or cut short.");
  }
}
