package dev.firth.sim.world;

import dev.firth.node.Environment;

/** What a process's work costs it. In the seeds for safety, nothing does. */
public interface Costs {
  Costs NONE = (_, free) -> free;

  /** The host's environment, changed so that using it takes time. */
  Environment charge(Host host, Environment free);
}
