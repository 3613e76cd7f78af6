package dev.firth.bench.workload;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Locale;

/**
 * Something that goes wrong during a run.
 *
 * @param count how many nodes, for {@link Target#RANDOM}, or how many faults make a chain
 * @param fraction the share of store requests that fail, for {@link Kind#STORE_ERRORS}
 * @param mbPerS what the link to the store carries, for {@link Kind#SLOW_STORE}
 * @param everyS if above 0, the fault comes again at this period until the load ends
 * @param jitterS the most by which each occurrence is delayed, so that it hits a random phase
 */
public record Fault(
    double atS,
    double forS,
    @JsonProperty("do") Kind kind,
    Target target,
    Integer count,
    double fraction,
    double mbPerS,
    double everyS,
    double jitterS) {

  /** What happens. */
  public enum Kind {
    @JsonProperty("pause")
    PAUSE,
    @JsonProperty("kill")
    KILL,
    @JsonProperty("cut-store")
    CUT_STORE,
    @JsonProperty("slow-store")
    SLOW_STORE,
    @JsonProperty("reconnect")
    RECONNECT,
    @JsonProperty("store-errors")
    STORE_ERRORS,
    @JsonProperty("cut-peers")
    CUT_PEERS,
    @JsonProperty("cut-clients")
    CUT_CLIENTS,
    @JsonProperty("kill-store")
    KILL_STORE,
    @JsonProperty("restart")
    RESTART,
    /** Kills, pauses and cuts of owners, heirs and committers, drawn 1 to 5 s apart. */
    @JsonProperty("chain")
    CHAIN;

    /** Whether the fault's target says which nodes it hits. */
    public boolean hitsNodes() {
      return this != RECONNECT && this != KILL_STORE;
    }

    /** The name that a workload file uses. */
    public String text() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  /** Which nodes it happens to. */
  public enum Target {
    @JsonProperty("hot-owner")
    HOT_OWNER,
    @JsonProperty("committer")
    COMMITTER,
    /** The first heir of the node that the last fault hit. */
    @JsonProperty("heir")
    HEIR,
    @JsonProperty("random")
    RANDOM,
    @JsonProperty("third")
    THIRD,
    @JsonProperty("all")
    ALL
  }

  public Fault {
    Rules.notNegative(atS, "at_s");
    Rules.notNegative(forS, "for_s");
    Rules.given(kind, "do");
    boolean oneNode = kind.hitsNodes() && kind != Kind.STORE_ERRORS;
    target = requireNonNullElse(target, oneNode ? Target.RANDOM : Target.ALL);
    count = requireNonNullElse(count, 1);
    Rules.positive(count, "count");
    Rules.require(count == 1 || target == Target.RANDOM, "count goes with the target random");
    Rules.fraction(fraction, "fraction");
    Rules.require(kind != Kind.STORE_ERRORS || fraction > 0, "store-errors needs a fraction");
    Rules.require(kind != Kind.SLOW_STORE || mbPerS > 0, "slow-store needs mb_per_s");
    Rules.notNegative(everyS, "every_s");
    Rules.notNegative(jitterS, "jitter_s");
  }
}
