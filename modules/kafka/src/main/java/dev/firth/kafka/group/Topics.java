package dev.firth.kafka.group;

import dev.firth.kafka.metadata.TableLookups;
import dev.firth.runtime.Futures;
import dev.firth.runtime.SharedReads;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;

/** Looks tables up for all of a node's groups. A later lookup never sees an older head. */
final class Topics {
  private final TableLookups lookups;
  private final SharedReads<String, List<String>> lists;
  private final SharedReads<String, Optional<Topic>> reads;

  Topics(TableLookups lookups, ClusterView cluster) {
    this.lookups = lookups;
    this.lists = new SharedReads<>(_ -> cluster.topicNames());
    this.reads = new SharedReads<>(cluster::topic);
  }

  /** Those of these tables that exist, and that the sender may read, by name. */
  CompletableFuture<Map<String, Topic>> lookUp(Sender sender, Stream<String> names) {
    List<String> readable = names.distinct().filter(sender::mayRead).toList();
    if (readable.size() > GroupLimits.TABLES) {
      throw Errors.INVALID_REQUEST.exception(
          "A consumer can read " + GroupLimits.TABLES + " tables");
    }
    return Futures.map(
            readable,
            name ->
                lookups.run(
                    sender.link().connection(), name, TableLookups.WAIT_MS, () -> reads.read(name)))
        .thenApply(
            found ->
                found.stream()
                    .flatMap(Optional::stream)
                    .collect(Collectors.toMap(Topic::name, topic -> topic)));
  }

  CompletableFuture<Map<String, Topic>> lookUp(Sender sender, Subscription subscription) {
    return subscription.pattern().isEmpty()
        ? lookUp(sender, subscription.names().stream())
        : lists.read("").thenCompose(all -> lookUp(sender, subscription.among(all).stream()));
  }
}
