package dev.firth.client.net;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.firth.client.route.Node;
import dev.firth.wire.Frames;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The HTTP exchange that opens a stream. */
final class Upgrade {
  private static final Pattern STATUS = Pattern.compile("HTTP/1\\.[01] ([0-9]{3})");
  private static final Pattern LENGTH = Pattern.compile("(?im)^content-length: *([0-9]{1,9})");
  private static final Pattern TAG =
      Pattern.compile("(?im)^" + Frames.CLUSTER_HEADER + ": *(\\S+)");
  private static final Pattern RUN = Pattern.compile("(?im)^" + Frames.RUN_HEADER + ": *(\\S+)");
  private static final String END_OF_HEAD = "\r\n\r\n";
  private static final int LONGEST_BYTES = 64 << 10;

  private Upgrade() {}

  static ByteBuffer request(Node node, @Nullable String token, boolean optional) {
    String authorization = Http.authorization(token);
    String tag = node.clusterTag();
    return ISO_8859_1.encode(
        ("GET " + node.uri().getRawPath() + Frames.PATH + " HTTP/1.1\r\n")
            + ("Host: " + node.uri().getRawAuthority() + "\r\n")
            + (authorization == null ? "" : "Authorization: " + authorization + "\r\n")
            + (tag == null ? "" : Frames.CLUSTER_HEADER + ": " + tag + "\r\n")
            + (optional ? Frames.OPTIONAL_HEADER + ": 1\r\n" : "")
            + ("Connection: Upgrade\r\nUpgrade: " + Frames.PROTOCOL + END_OF_HEAD));
  }

  /** The {@link Frames#RUN_HEADER} of a response, which is not consumed. */
  static String runIn(ByteBuffer in) {
    Matcher run = RUN.matcher(ISO_8859_1.decode(in.duplicate()));
    return run.find() ? run.group(1) : "";
  }

  /**
   * Consumes the response if all of it is here, and tells whether it was.
   *
   * @throws dev.firth.wire.FirthException if the node refused
   */
  static boolean accepted(Node node, ByteBuffer in) throws IOException {
    String text = ISO_8859_1.decode(in.duplicate()).toString();
    int headBytes = text.indexOf(END_OF_HEAD) + END_OF_HEAD.length();
    if (text.length() > LONGEST_BYTES) {
      throw new IOException("its answer is too long");
    } else if (headBytes < END_OF_HEAD.length()) {
      return false;
    }
    Matcher status = STATUS.matcher(text);
    if (!status.lookingAt()) {
      throw new IOException("it does not speak HTTP");
    }
    if (status.group(1).equals("101")) {
      // A writer may make no other request, and its tag is void once every node has restarted.
      Matcher tag = TAG.matcher(text).region(0, headBytes);
      if (tag.find()) {
        node.tagged(tag.group(1));
      }
      in.position(in.position() + headBytes);
      return true;
    }
    Matcher length = LENGTH.matcher(text).region(0, headBytes);
    if (length.find() && text.length() < headBytes + Integer.parseInt(length.group(1))) {
      return false;
    }
    String body = UTF_8.decode(in.position(in.position() + headBytes)).toString();
    throw Http.failure(Integer.parseInt(status.group(1)), body);
  }
}
