package dev.firth.client.net;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** TLS over another pipe. */
final class TlsPipe implements Pipe {
  private final Pipe socket;
  private final SSLEngine engine;
  private final IoThread thread;
  private @Nullable ByteBuffer partialRecord;

  TlsPipe(Pipe socket, SSLEngine engine, IoThread thread) throws IOException {
    this.socket = socket;
    this.engine = engine;
    this.thread = thread;
    engine.beginHandshake();
    shakeHands();
  }

  @Override
  public boolean isReady() {
    return engine.getHandshakeStatus() == HandshakeStatus.NOT_HANDSHAKING;
  }

  @Override
  public void send(ByteBuffer bytes) throws IOException {
    ByteBuffer records = thread.cipherOut.clear();
    do {
      SSLEngineResult result = engine.wrap(bytes, records);
      if (result.getStatus() != SSLEngineResult.Status.OK || result.bytesProduced() == 0) {
        throw new SSLException("TLS could not send: " + result.getStatus());
      }
    } while (bytes.hasRemaining());
    socket.send(records.flip());
  }

  @Override
  public ByteBuffer receive() throws IOException {
    ByteBuffer records = Pipe.join(partialRecord, socket.receive());
    ByteBuffer plain = thread.plainIn.clear();
    while (records.hasRemaining()) {
      SSLEngineResult.Status status = engine.unwrap(records, plain).getStatus();
      if (status == SSLEngineResult.Status.BUFFER_UNDERFLOW) {
        break;
      } else if (status != SSLEngineResult.Status.OK) {
        // What came before the end, such as the reason for it, is delivered first.
        if (plain.position() > 0) {
          break;
        }
        throw new EOFException("it ended the TLS session");
      }
      shakeHands();
    }
    partialRecord = Pipe.keep(records);
    return plain.flip();
  }

  private void shakeHands() throws IOException {
    while (true) {
      switch (engine.getHandshakeStatus()) {
        case NEED_TASK -> engine.getDelegatedTask().run();
        case NEED_WRAP -> send(ByteBuffer.allocate(0));
        default -> {
          return;
        }
      }
    }
  }
}
