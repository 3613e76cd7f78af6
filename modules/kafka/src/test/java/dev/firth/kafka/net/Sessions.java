package dev.firth.kafka.net;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.function.LongSupplier;

/** Sessions for the tests of other packages. */
public final class Sessions {
  private Sessions() {}

  public static Session open(LongSupplier wallMs) {
    return new Session(new EmbeddedChannel(), () -> {}, wallMs);
  }
}
