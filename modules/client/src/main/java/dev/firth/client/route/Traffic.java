package dev.firth.client.route;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How much one client has lately written to each owner, and so which connections are worth having.
 * A robot's one connection follows most of its bytes. A busy client adds one for each owner that
 * gets enough, so a cluster's extra connections are bounded by its load and not by its clients.
 * When the node that forwards is short of room, any owner that is written to regularly gets one.
 */
public final class Traffic {
  private static final double MEMORY_S = 5;

  /** Forwarding a write costs the nodes about as much as forwarding this many more bytes. */
  private static final int BYTES_PER_WRITE = 32 << 10;

  private static final double OPEN_WEIGHT = 4 * BYTES_PER_WRITE * MEMORY_S;

  /** A connection costs more than forwarding a write or two, however full the node is. */
  private static final double REGULAR_WEIGHT = 1.5 * BYTES_PER_WRITE;

  private static final double KEEP_WEIGHT = OPEN_WEIGHT / 3;
  private static final double MOVE_MARGIN = 2 * BYTES_PER_WRITE;
  private static final double MOVE_FACTOR = 1.5;

  private static final class Flow {
    final Node owner;
    double weight;
    boolean direct;

    Flow(Node owner) {
      this.owner = owner;
    }
  }

  private final List<Flow> flows = new ArrayList<>(2);

  public void add(Node owner, long bytes) {
    Flow flow = flowTo(owner);
    if (flow == null) {
      flow = new Flow(owner);
      flows.add(flow);
    }
    flow.weight += BYTES_PER_WRITE + bytes;
  }

  /** Notes that a node has asked to be spared this owner's writes. That holds until they cease. */
  public void goDirect(Node owner) {
    Flow flow = flowTo(owner);
    if (flow != null && flow.weight >= REGULAR_WEIGHT) {
      flow.direct = true;
    }
  }

  /** Lets the past fade. */
  public void age(long elapsedMs) {
    double kept = Math.exp(-elapsedMs / (1000 * MEMORY_S));
    flows.forEach(flow -> flow.weight *= kept);
    flows.removeIf(flow -> flow.weight < BYTES_PER_WRITE / 8.0);
  }

  /** Where the client's first connection belongs. It stays unless another is clearly better. */
  public Node bestHome(Node current, long nowMs) {
    Node best = current;
    double toBeat = MOVE_FACTOR * weightOf(current) + MOVE_MARGIN;
    for (Flow flow : flows) {
      if (flow.weight > toBeat && !flow.owner.isShunned(nowMs)) {
        best = flow.owner;
        toBeat = flow.weight;
      }
    }
    return best;
  }

  /** The owners that get enough to deserve a connection of their own. */
  public List<Node> busyOwners(long nowMs) {
    List<Node> busy = new ArrayList<>(0);
    for (Flow flow : flows) {
      if ((flow.direct || flow.weight >= OPEN_WEIGHT) && !flow.owner.isShunned(nowMs)) {
        busy.add(flow.owner);
      }
    }
    return busy;
  }

  /** Whether an owner gets so much that it would deserve a connection in a calm cluster too. */
  public boolean isHeavy(Node owner) {
    return weightOf(owner) >= OPEN_WEIGHT;
  }

  public boolean worthKeeping(Node owner) {
    Flow flow = flowTo(owner);
    return flow != null && (flow.direct || flow.weight >= KEEP_WEIGHT);
  }

  private double weightOf(Node owner) {
    Flow flow = flowTo(owner);
    return flow == null ? 0 : flow.weight;
  }

  private @Nullable Flow flowTo(Node owner) {
    for (Flow flow : flows) {
      if (flow.owner == owner) {
        return flow;
      }
    }
    return null;
  }
}
