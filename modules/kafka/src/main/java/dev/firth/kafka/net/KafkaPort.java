package dev.firth.kafka.net;

import dev.firth.server.NodeServices;
import dev.firth.server.net.BodyBudget;
import dev.firth.server.net.ListeningSocket;
import dev.firth.server.net.Tls;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.timeout.IdleStateHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;

/** Accepts Kafka clients' connections, under the same TLS and limits as a node's other ports. */
public final class KafkaPort extends ChannelInitializer<SocketChannel> {
  /** Kafka's own default. Its Java clients close theirs a minute sooner. */
  private static final int IDLE_S = 600;

  private static final int CONNECTION_BYTES = 3_000;

  private final NodeServices services;
  private final Apis apis;
  private final BodyBudget answers;
  private final Traffic traffic = new Traffic();

  public KafkaPort(NodeServices services, List<Api<?>> apis, BodyBudget answers) {
    this.services = services;
    this.apis = new Apis(apis, new Sasl(services.gate(), traffic));
    this.answers = answers;
    traffic.showIn(services.metrics());
  }

  public void listen(InetSocketAddress address) throws IOException {
    int bytesEach =
        CONNECTION_BYTES + (services.settings().tls() == null ? 0 : Tls.CONNECTION_BYTES);
    ListeningSocket.bind(
        address, services.threads().io(), services.connections().acceptor(bytesEach, false), this);
  }

  @Override
  protected void initChannel(SocketChannel channel) {
    if (services.settings().tls() instanceof Tls tls) {
      channel.pipeline().addLast(tls.http().newHandler(channel.alloc()));
    }
    channel
        .pipeline()
        .addLast(
            new IdleStateHandler(0, 0, IDLE_S),
            new Connection(
                channel, apis, services.bodies(), answers, traffic, services.node()::wallMs));
  }
}
