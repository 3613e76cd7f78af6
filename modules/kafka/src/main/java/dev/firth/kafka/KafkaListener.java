package dev.firth.kafka;

import dev.firth.kafka.metadata.Brokers;
import dev.firth.kafka.metadata.MetadataApi;
import dev.firth.kafka.net.Api;
import dev.firth.kafka.net.KafkaPort;
import dev.firth.runtime.Futures;
import dev.firth.server.Listener;
import dev.firth.server.NodeServices;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;

/** A node's port for Kafka clients, assembled from the handlers of each kind of request. */
public record KafkaListener(InetSocketAddress address) implements Listener {
  @Override
  public void listen(NodeServices services) throws IOException {
    List<Api<?>> apis = Futures.callOn(services.loop(), () -> apis(services)).join();
    new KafkaPort(services, apis).listen(address);
  }

  /** Runs on the loop. */
  private static List<Api<?>> apis(NodeServices services) {
    Brokers brokers = new Brokers(services);
    List<Api<?>> apis = new ArrayList<>();
    apis.addAll(new MetadataApi(services, brokers).apis());
    return apis;
  }
}
