package dev.firth.server.flight;

import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.server.auth.Caller;
import dev.firth.server.ingest.WriteStats;
import dev.firth.server.net.BodyBudget;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class InboxTest {
  private final BodyBudget budget = new BodyBudget(1 << 20, () -> 0);
  private final Inbox inbox = new Inbox(budget, Runnable::run);

  @Test
  void aMessageThatWaitsForItsTurnCountsOnce() {
    open(inbox);
    inbox.arrived(message(1000));
    inbox.begun();
    inbox.hold(1200);
    assertThat(budget.used()).isEqualTo(1200);
    inbox.finished(1000);
    assertThat(budget.used()).isEqualTo(1200);

    inbox.arrived(message(500));
    inbox.begun();
    inbox.hold(600);
    assertThat(budget.used()).isEqualTo(1800);
    inbox.hold(-1200);
    assertThat(budget.used()).isEqualTo(600);
    inbox.hold(-600);
    assertThat(budget.used()).isEqualTo(Inbox.PREFIX_BYTES + 500);
    inbox.finished(500);
    assertThat(budget.used()).isZero();
  }

  @Test
  void aMessageIsAdmittedByItsLengthOnlyWhenItsTurnComes() {
    SilentCall call = open(inbox);
    inbox.arrived(message(10));
    inbox.begun();
    inbox.arrived(message(600_000).writerIndex(100));
    BodyBudget.Claim other = budget.open();
    other.expect(600_000);
    other.release();

    inbox.finished(10);

    Inbox later = new Inbox(budget, Runnable::run);
    SilentCall laterCall = open(later);
    later.arrived(message(600_000).writerIndex(100));
    assertThat(laterCall.closedWith).containsExactly(Status.Code.UNAVAILABLE);
    inbox.arrived(Unpooled.wrappedBuffer(new byte[600_000 - 95]));
    assertThat(call.closedWith).isEmpty();
  }

  private SilentCall open(Inbox of) {
    SilentCall call = new SilentCall();
    of.open(
        new Results(call, Caller.UNRESTRICTED, budget, new WriteStats(() -> 0), Runnable::run),
        null);
    return call;
  }

  private static ByteBuf message(int bytes) {
    return Unpooled.buffer().writeByte(0).writeInt(bytes).writeZero(bytes);
  }

  private static final class SilentCall extends ServerCall<byte[], byte[]> {
    final List<Status.Code> closedWith = new ArrayList<>();

    @Override
    public void request(int messages) {}

    @Override
    public void sendHeaders(Metadata headers) {}

    @Override
    public void sendMessage(byte[] message) {}

    @Override
    public void close(Status status, Metadata trailers) {
      closedWith.add(status.getCode());
    }

    @Override
    public boolean isCancelled() {
      return false;
    }

    @Override
    public MethodDescriptor<byte[], byte[]> getMethodDescriptor() {
      throw new UnsupportedOperationException();
    }
  }
}
