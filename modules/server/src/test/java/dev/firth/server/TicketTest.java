package dev.firth.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.client.FirthClient;
import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.Frames;
import dev.firth.wire.Place;
import dev.firth.wire.Share;
import dev.firth.wire.TableRef;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class TicketTest {
  /** One of the two nodes has to forward, and must pass the tickets on. */
  @Test
  void aKnownIdLetsNothingInWithoutItsTicket() throws Exception {
    try (TestCluster cluster = new TestCluster(2, null);
        FirthClient client = cluster.client(0, null)) {
      cluster.createTable("fleet.t", 1);
      cluster.write(0, "fleet.t", "old", TestCluster.row("r", 1));
      TableRef table = client.table("fleet.t").layout().table();
      ByteBuffer row = ByteBuffer.wrap(new byte[] {1, 1, 'r'});
      Share share = new Share(table, 0, "new", new Place(3, "old", 2), 0, 1, row);

      for (int node = 0; node < 2; node++) {
        assertThat(send(cluster.port(node), share, true))
            .isInstanceOfSatisfying(
                Answer.Refusal.class,
                refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.OUT_OF_ORDER));
      }
      for (int node = 0; node < 2; node++) {
        assertThat(send(cluster.port(node), share, false).toString()).contains("INVALID", "ticket");
        assertThat(send(cluster.port(node), share.at(Place.first(3)), true))
            .isInstanceOf(Answer.Ack.class);
      }
    }
  }

  private static Answer send(int port, Share share, boolean tickets) throws IOException {
    try (Socket socket = new Socket(InetAddress.ofLiteral("127.0.0.1"), port)) {
      String request =
          "GET %s HTTP/1.1\r\nHost: localhost\r\nUpgrade: %s\r\n\r\n"
              .formatted(Frames.PATH, Frames.PROTOCOL);
      socket.getOutputStream().write(request.getBytes(UTF_8));
      DataInputStream in = new DataInputStream(socket.getInputStream());
      StringBuilder head = new StringBuilder();
      while (head.indexOf("\r\n\r\n") < 0) {
        head.append((char) in.readUnsignedByte());
      }
      assertThat(head).startsWith("HTTP/1.1 101");

      ByteBuffer frame = ByteBuffer.allocate(Frames.HEAD_BYTES);
      Place byId = new Place(Place.NO_TICKET, share.place().after(), Place.NO_TICKET);
      Frames.putHead(frame, 1, tickets ? share : share.at(byId));
      frame.put(share.rows().duplicate());
      socket.getOutputStream().write(frame.array(), 0, frame.position());
      return Frames.getAnswer(ByteBuffer.wrap(in.readNBytes(in.readInt())), "");
    }
  }
}
