package dev.firth.sim.cost;

import dev.firth.node.Environment;
import dev.firth.sim.world.Costs;
import dev.firth.sim.world.Host;
import dev.firth.sim.world.World;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The machines of the nodes and of the store.
 *
 * <p>Only a sample of the load is simulated. Each client and each write stands for {@code scale} of
 * them, and is charged as many times over. Commits, files and requests are not sampled.
 */
public final class Datacenter implements Costs {
  final World world;
  final int scale;
  final Meters meters = new Meters();

  private final StoreServers store;
  private final Supplier<Hardware> supplier;
  private final Map<String, Hardware> installed = new HashMap<>();
  private final Map<String, Machine> machines = new TreeMap<>();

  /** The supplier gives each new node's machine. A node that restarts keeps it, and is cold. */
  public Datacenter(World world, int scale, StoreServers.Size size, Supplier<Hardware> supplier) {
    this.world = world;
    this.scale = scale;
    this.store = new StoreServers(world, size);
    this.supplier = supplier;
  }

  @Override
  public Environment charge(Host host, Environment free) {
    Hardware hardware =
        installed.compute(host.name(), (_, old) -> old == null ? supplier.get() : old.cold());
    Machine machine = new Machine(this, host, hardware, free);
    machines.put(host.name(), machine);
    return machine.environment;
  }

  /** The latest process of each name, dead or alive. */
  public List<Machine> machines() {
    return List.copyOf(machines.values());
  }

  public StoreServers store() {
    return store;
  }

  public Meters meters() {
    return meters;
  }

  public int scale() {
    return scale;
  }

  public @Nullable Machine running(String name) {
    return machines.get(name) instanceof Machine machine && machine.host.alive() ? machine : null;
  }
}
