package dev.firth.sim.load;

import dev.firth.sim.check.Ledger;
import dev.firth.sim.world.Network;
import dev.firth.sim.world.SimStore;
import dev.firth.sim.world.World;

/** What every simulated client works with. */
public record Clients(World world, Network network, SimStore store, Ledger ledger, Api api) {}
