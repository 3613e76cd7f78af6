package dev.firth.bench.workload;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A workload file. workloads/README.md describes each field. */
public record Workload(
    String name,
    String description,
    long seed,
    double seconds,
    int robots,
    int connections,
    Integer nodes,
    @Nullable String nodeMemory,
    @Nullable Double nodeCores,
    Range storeLatencyMs,
    Boolean readersNeedMetadataFile,
    List<Group> streams,
    List<Burst> bursts,
    List<Import> imports,
    List<Fault> faults) {

  private static final int MAX_ROBOTS = 10_000_000;

  public Workload {
    name = requireNonNullElse(name, "workload");
    description = requireNonNullElse(description, "");
    Rules.positive(seconds, "seconds");
    Rules.require(1 <= robots && robots <= MAX_ROBOTS, "robots must be from 1 to " + MAX_ROBOTS);
    Rules.require(
        1 <= connections && connections <= robots, "connections must be from 1 to robots");
    nodes = requireNonNullElse(nodes, 3);
    Rules.positive(nodes, "nodes");
    Rules.require(
        nodeMemory == null || nodeMemory.matches("\\d+[mg]"),
        "node_memory is a size such as 512m or 2g");
    Rules.require(nodeCores == null || nodeCores > 0, "node_cores must be above 0");
    storeLatencyMs = requireNonNullElse(storeLatencyMs, new Range(50, 200));
    readersNeedMetadataFile = requireNonNullElse(readersNeedMetadataFile, true);
    streams = List.copyOf(Rules.given(streams, "streams"));
    bursts = List.copyOf(requireNonNullElse(bursts, List.of()));
    imports = List.copyOf(requireNonNullElse(imports, List.of()));
    faults = List.copyOf(requireNonNullElse(faults, List.of()));

    List<String> groups = streams.stream().map(Group::name).toList();
    Rules.require(!groups.isEmpty(), "streams is empty");
    Rules.distinct(groups, "streams");
    for (Import load : imports) {
      Rules.require(
          groups.contains(load.like()),
          "an import is like " + load.like() + ", which is no stream");
      Rules.require(load.atS() <= seconds, "an import starts after the load has ended");
    }
    for (Fault fault : faults) {
      Rules.require(fault.atS() <= seconds, "a fault starts after the load has ended");
      Rules.require(
          fault.count() <= nodes || fault.kind() == Fault.Kind.CHAIN,
          "a fault's count is above the number of nodes");
    }
  }

  /** The same workload with other rows, victims and phases. */
  public Workload withSeed(long other) {
    return with(other, nodeCores);
  }

  /** The same workload on nodes that each have this fixed share of CPU. */
  public Workload withNodeCores(double cores) {
    return with(seed, cores);
  }

  private Workload with(long otherSeed, @Nullable Double otherCores) {
    return new Workload(
        name,
        description,
        otherSeed,
        seconds,
        robots,
        connections,
        nodes,
        nodeMemory,
        otherCores,
        storeLatencyMs,
        readersNeedMetadataFile,
        streams,
        bursts,
        imports,
        faults);
  }
}
