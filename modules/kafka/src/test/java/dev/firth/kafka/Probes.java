package dev.firth.kafka;

import java.io.DataInputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;

/** Looks at a node in ways that no stock client does. */
public final class Probes {
  /** The answers to a Produce after which a client sends the same batch again. */
  public static final List<Errors> RETRIED =
      List.of(Errors.REQUEST_TIMED_OUT, Errors.NOT_LEADER_OR_FOLLOWER);

  private Probes() {}

  /** Sends one request, and returns its header. */
  public static RequestHeader send(Socket socket, AbstractRequest request) throws IOException {
    RequestHeader header = new RequestHeader(request.apiKey(), request.version(), "test", 1);
    ByteBuffer bytes = request.serializeWithHeader(header);
    int length = bytes.remaining();
    socket
        .getOutputStream()
        .write(ByteBuffer.allocate(Integer.BYTES + length).putInt(length).put(bytes).array());
    return header;
  }

  /** Sends one request, and waits for its answer. */
  public static ApiMessage ask(Socket socket, AbstractRequest request) throws IOException {
    RequestHeader header = send(socket, request);
    DataInputStream in = new DataInputStream(socket.getInputStream());
    ByteBuffer reply = ByteBuffer.wrap(in.readNBytes(in.readInt()));
    return AbstractResponse.parseResponse(reply, header).data();
  }

  /** What is reachable in this process. */
  public static long liveHeapBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
