package dev.firth.standin.s3;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.timeout.IdleStateEvent;
import org.junit.jupiter.api.Test;

class ConnectionLimitTest {
  private final ConnectionLimit limit = new ConnectionLimit(60);
  private final EmbeddedChannel port = new EmbeddedChannel(limit);

  @Test
  void aCrowdIsNotKeptAliveAndThenWaits() {
    accept(30);
    assertThat(limit.mayKeepAlive()).isTrue();
    accept(9);
    assertThat(limit.mayKeepAlive()).isFalse();
    assertThat(port.config().isAutoRead()).isTrue();
    accept(1);
    assertThat(port.config().isAutoRead()).isFalse();

    for (int i = 0; i < 10; i++) {
      port.<EmbeddedChannel>readInbound().finish();
      assertThat(port.config().isAutoRead()).isTrue();
    }
    assertThat(limit.mayKeepAlive()).isTrue();
  }

  @Test
  void aSilentConnectionIsClosedSoonOnlyInACrowd() {
    EmbeddedChannel silent = new EmbeddedChannel(new Session(null, limit));
    silent.pipeline().fireUserEventTriggered(IdleStateEvent.FIRST_ALL_IDLE_STATE_EVENT);
    assertThat(silent.isOpen()).isTrue();

    accept(31);
    silent.pipeline().fireUserEventTriggered(IdleStateEvent.ALL_IDLE_STATE_EVENT);
    assertThat(silent.isOpen()).isFalse();
  }

  private void accept(int connections) {
    for (int i = 0; i < connections; i++) {
      port.writeInbound(new EmbeddedChannel());
    }
  }
}
