package dev.firth.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.wire.Answer;
import dev.firth.wire.Frames;
import dev.firth.wire.Share;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** Sends a share to the first node just as it is given, with no client to add to it or retry. */
final class BareShares {
  private BareShares() {}

  static Answer send(TestCluster cluster, Share share) throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), cluster.port(0))) {
      DataInputStream in = new DataInputStream(socket.getInputStream());
      socket
          .getOutputStream()
          .write(
              "GET %s HTTP/1.1\r\nHost: localhost\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n"
                  .formatted(Frames.PATH, Frames.PROTOCOL)
                  .getBytes(StandardCharsets.UTF_8));
      StringBuilder head = new StringBuilder();
      while (head.indexOf("\r\n\r\n") < 0) {
        head.append((char) in.readUnsignedByte());
      }
      assertThat(head).startsWith("HTTP/1.1 101");
      ByteBuffer frame = ByteBuffer.allocate(Frames.HEAD_BYTES);
      Frames.putHead(frame, 1, share);
      socket
          .getOutputStream()
          .write(frame.put(share.rows().duplicate()).array(), 0, frame.position());
      Answer answer = Answer.PONG;
      while (answer instanceof Answer.Pong) {
        answer = Frames.getAnswer(ByteBuffer.wrap(in.readNBytes(in.readInt())), "");
      }
      return answer;
    }
  }
}
