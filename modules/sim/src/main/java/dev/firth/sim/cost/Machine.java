package dev.firth.sim.cost;

import dev.firth.node.Environment;
import dev.firth.sim.world.Host;
import dev.firth.sim.world.World;
import java.util.Map;

/** One node's process on its machine, with the threads that the real server gives it. */
public final class Machine {
  /** The scheduler's weight for a thread of normal priority. */
  static final double NORMAL = 1;

  /**
   * The same for the threads that write Parquet. The server's {@code Threads} gives them nice 3.
   */
  static final double FLUSHING = 0.51;

  /** The same for the threads that take in new writes, and for upkeep: nice 4. */
  static final double RECEIVING = 0.41;

  final World world;
  final Host host;
  final int scale;
  final Processor processor;
  final Link inbound;
  final Link outbound;
  final Capacity peerLink;
  final OpenFiles files = new OpenFiles();
  final FileMeter allocator;
  final SimThread protocol;
  final Pool compute;
  final Pool bulk;
  final Pool readers;
  final Pool background;
  final StreamPort clients;
  final StreamPort peers;
  final Environment environment;

  private final Hardware hardware;
  private long withheldMs;

  Machine(Datacenter datacenter, Host host, Hardware hardware, Environment free) {
    this.world = datacenter.world;
    this.host = host;
    this.hardware = hardware;
    this.scale = datacenter.scale;
    processor = new Processor(world, host, hardware, free.loop());
    inbound = new Link(world, processor, hardware, Prices.NETWORK_RECEIVE_BYTE);
    outbound = new Link(world, processor, hardware, Prices.NETWORK_SEND_BYTE);
    peerLink = new Capacity(world, Double.POSITIVE_INFINITY);
    allocator = new FileMeter(free.allocator());
    int cores = (int) Math.ceil(hardware.cores());
    protocol = processor.newThread("protocol", NORMAL);
    compute = new Pool(this, "compute", Math.clamp(cores / 2, 2, 4), NORMAL, false);
    bulk = new Pool(this, "bulk", Math.clamp(cores, 2, 8), FLUSHING, false);
    readers = new Pool(this, "readers", Math.clamp(cores / 2, 1, 4), RECEIVING, false);
    background = new Pool(this, "background", 1, RECEIVING, true);
    SimThread pulse = processor.newThread("pulse", NORMAL);
    SimThread store = processor.newThread("store", NORMAL);
    clients =
        new StreamPort(this, processor.newThread("stream", RECEIVING), datacenter.meters, false);
    peers =
        new StreamPort(this, processor.newThread("forwarded", RECEIVING), datacenter.meters, true);
    environment =
        new Environment(
            new CostedLoop(this, protocol, free.loop()),
            new CostedStore(this, store, protocol, datacenter, free.store()),
            new CostedLoop(this, pulse, free.pulseLoop()),
            new CostedStore(this, pulse, pulse, datacenter, free.pulseStore()),
            new CostedPeers(this, datacenter, free.peers()),
            allocator);
  }

  public Host host() {
    return host;
  }

  public Hardware hardware() {
    return hardware;
  }

  /** Leaves it only this part of its cores. */
  public void limitCpu(double part) {
    processor.limitTo(part);
  }

  /** Leaves it only so much of its link, each way. */
  public void limitLink(double mbPerS) {
    inbound.limitTo(mbPerS);
    outbound.limitTo(mbPerS);
  }

  /** Makes the rows that it sends to other nodes, and those that it gets, share a narrow way. */
  public void limitPeerLink(double mbPerS) {
    peerLink.setRate(mbPerS * 1e6);
  }

  /** Notes that its host has stopped it for so long. */
  public void withhold(long ms) {
    withheldMs += ms;
  }

  /** A clock of the time that its host has not withheld, by which the JVM measures its load. */
  long ownMs() {
    return world.nowMs() - withheldMs;
  }

  /** The microseconds on a core that each kind of thread has had. */
  public Map<String, Double> usedUs() {
    return processor.usedUs();
  }

  public int mostConnections() {
    return files.most();
  }
}
