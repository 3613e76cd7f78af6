package dev.firth.kafka;

import dev.firth.kafka.fetch.FetchApi;
import dev.firth.kafka.fetch.ListOffsetsApi;
import dev.firth.kafka.group.GroupApis;
import dev.firth.kafka.metadata.Brokers;
import dev.firth.kafka.metadata.ConfigsApi;
import dev.firth.kafka.metadata.MetadataApi;
import dev.firth.kafka.metadata.Redirects;
import dev.firth.kafka.net.Api;
import dev.firth.kafka.net.KafkaPort;
import dev.firth.kafka.produce.CreateTopicsApi;
import dev.firth.kafka.produce.ProduceApi;
import dev.firth.runtime.Futures;
import dev.firth.runtime.MemoryUse;
import dev.firth.server.Listener;
import dev.firth.server.NodeServices;
import dev.firth.server.net.BodyBudget;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;

/** A node's port for Kafka clients, assembled from the handlers of each kind of request. */
public record KafkaListener(InetSocketAddress address) implements Listener {
  @Override
  public void listen(NodeServices services) throws IOException {
    BodyBudget answers =
        new BodyBudget(
            MemoryUse.KAFKA_ANSWERS.of(services.bodies().limit()),
            services.loop()::nowMs,
            services.loop().heap(),
            MemoryUse.KAFKA_ANSWERS);
    List<Api<?>> apis = Futures.callOn(services.loop(), () -> apis(services, answers)).join();
    new KafkaPort(services, apis, answers).listen(address);
  }

  /** Runs on the loop. */
  private static List<Api<?>> apis(NodeServices services, BodyBudget answers) {
    Brokers brokers = new Brokers(services);
    List<Api<?>> apis = new ArrayList<>();
    apis.add(new FetchApi(services, new Redirects(services, brokers), answers).api());
    apis.add(new ListOffsetsApi(services).api());
    apis.add(new ConfigsApi(services).api());
    apis.addAll(new MetadataApi(services, brokers).apis());
    apis.addAll(new GroupApis(services, brokers).apis());
    apis.addAll(new ProduceApi(services, brokers).apis());
    apis.addAll(new CreateTopicsApi(services).apis());
    return apis;
  }
}
