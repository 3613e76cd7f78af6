package dev.firth.kafka.group;

import dev.firth.cluster.Member;
import dev.firth.cluster.follow.Restores;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What coordinators need to know of nodes and tables. Used on the loop. */
interface ClusterView {
  /** This node's current incarnation. */
  String self();

  /** The time of day that all nodes share. */
  long wallMs();

  /** For how long that time has gone without a correction. */
  long clockSteadyForMs();

  Restores restores();

  /** The nodes that seem well and have a Kafka port. */
  List<Member> candidates();

  /** Whether the store says that an incarnation has been replaced. */
  CompletableFuture<Boolean> frozen(String incarnation);

  /** The streaming table of this name, by a head that is read after the call. */
  CompletableFuture<Optional<Topic>> topic(String name);

  /** Every name that a table has or once had. */
  CompletableFuture<List<String>> topicNames();
}
