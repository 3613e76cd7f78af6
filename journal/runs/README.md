# Runs

Measurements, tests and reviews, each of the code as it was then. The [journal's front page](../README.md) explains its terms.

## Writes of many keys

- [A review of bundles, and the removal of their safeguards](review-of-bundles.md)
- [The simulation's last check before 0.4.0](last-seeds-of-0.4.md)
- [Bundles under faults, from the clients' record](bundles-under-faults.md)
- [Upgrades of stores that the real releases filled](upgrades-from-real-releases.md)

## Failure detection and takeover

- [Moves, upgrades, renames and imports, where they meet other features](moves-upgrades-and-imports-where-they-meet.md)
- [Faults on real processes](fault-suite.md)
- [Losing the hottest node under the whole fleet](fleet-kill.md)
- [What broke the time limits in the seeds](time-limits-in-the-seeds.md)
- [A review of failover, bundles and erasure](review-of-failover.md)
- [Clients through cuts, from their record](clients-through-cuts.md)

## Flow control and memory

- [The largest inputs on a small node](largest-inputs-on-a-small-node.md)
- [Measuring the flow controller against the release](measuring-flow-control.md)
- [Which endpoints have had their largest input](largest-inputs.md)
- [Tables at the limits, on small nodes](tables-at-the-limits.md)
- [Slow nodes and thin links, in the simulation](slow-nodes-in-the-simulation.md)

## Placement and scale

- [`fleet-night` on 70 machines, for release 0.6.0](final-runs-on-70-machines.md)
- [400,000 robots, 3,000 tables and 1,000 nodes, simulated](next-fleet-simulated.md)
- [Where the time of the main job goes](where-the-time-goes.md)
- [Cells, silent links and clients' connections, tried on real processes](cells-links-and-connections.md)
- [Cells on 70 separate machines](cells-on-separate-machines.md)
- [What the stand-in store costs on separate machines](stand-in-on-separate-machines.md)
- [`fleet-night` on 70 machines, with a store that keeps its latency](a-steady-store-on-70-machines.md)
- [A thousand real processes](a-thousand-processes.md)

## History, engines and the catalog

- [Reading the code against Iceberg's own](reading-the-readers.md)
- [Four leads on engines, tried](leads-on-engines.md)
- [Engines against load tokens, erasures and new refusals](engines-with-load-tokens.md)

## Compaction, garbage and erasure

- [Where flushes and merges spend their time](upkeep-costs-profiled.md)
- [Erasing, following and importing, from the manual](erasing-as-a-user.md)

## The object store

- [A MinIO cluster lost acknowledged writes](minio.md)

## Imports

- [The imports of 0.4.0, tried as a user would](imports-as-a-user.md)
- [A test of `firth import` and `firth write` after files came to be known by content](imports-by-content-tested.md)

## Clients and ways to write

- [Spools that are hours offline, changes of keys, and other senders](spools-keys-and-senders.md)

## Followers and Kafka

- [Kafka's producers, beside Kafka, Flink and Iceberg](kafka-producers.md)
- [Kafka's producers and followers, on an idle machine](kafka-and-followers-on-an-idle-machine.md)
- [A review of followers and Kafka's protocol](review-of-followers-and-kafka.md)
- [Followers and Kafka clients, recorded under faults](recorded-followers-and-kafka.md)
- [The audit of followers, groups and producers](audit-of-feeds.md)
- [Followers, Kafka clients and the faster commands, used as a newcomer would](followers-and-kafka-as-a-newcomer.md)
- [Kafka's port where its features meet](kafka-where-features-meet.md)

## Commands, operations and security

- [A fleet's first month](a-fleets-first-month.md)
- [A rolling upgrade of real builds, and stores of the five releases](rolling-upgrade.md)

## Whole-system runs and releases

- [`fleet` and `fleet-gateways` against 0.5.0, once robots stopped dialling](fleet-after-stray-dials.md)
- [`fleet-kill` and `fleet` against 0.5.0](fleet-kill-beside-0.5.md)
- [`fleet-kill` against 0.5.0, on a crowded host](fleet-kill-on-a-crowded-host.md)
- [`fleet-kill` against 0.5.0, on a crowded host again](fleet-kill-on-a-starved-host.md)
- [The baseline](baseline.md)
- [The speed of release 0.1](figures-0.1-speed.md)
- [Release 0.1 under faults](figures-0.1-faults.md)
- [Release 0.1 on large clusters](figures-0.1-scale.md)
- [What an hour showed, and what moving buckets costs](soak.md)
- [An hour with retention and faults](an-hour-with-retention.md)
- [Runs of 0.2.0, and the limits that they missed](runs-of-0.2.md)
- [The known faults of 0.2.0, and what became of each](known-faults-of-0.2.md)
- [The caveats and contradictions of 0.2.0's manual, and what became of each](caveats-of-0.2.md)
- [Trials of known faults that nobody had run again](known-faults-tried.md)
- [The reproductions of 0.2.0's bugs, run again](rerun-of-the-reproductions.md)
- [The reproductions of missed time limits, before 0.6.0](time-limits-before-0.6.md)
- [The reproductions of known faults, and upgrades from real releases](reproductions-before-0.6.md)
- [The reproductions of earlier releases' bugs, before 0.5.0](reproductions-before-0.5.md)
- [Known issues that had no test](tests-for-untested-known-issues.md)
- [What the fixes of 0.3.0 cost on the calm path](cost-of-0.3.md)
- [The long runs before release 0.3](last-runs-of-0.3.md)
- [`fleet` with sorted files, merges on any node and bundles](fleet-after-sorted-files.md)
- [`fleet` and gateways after the work on failover](fleet-and-gateways-after-failover.md)
- [`fleet`, `fleet-gateways` and `fleet-kill` at 7d1cb8c5](fleet-at-7d1cb8c5.md)
- [Figures before 0.4.0](figures-before-0.4.md): commands, imports, write IDs, old tables, faults and 1,000 nodes.
- [The timed runs of release 0.4.0](figures-of-0.4.md)
- [The figures of 0.6](figures-of-0.6.md), and [those of builds before it](figures-before-0.6.md)
- [The fleet with gateways, on 70 small machines](gateways-on-separate-machines.md)
- [The reproductions of earlier bugs, run before release 0.4](reproductions-before-0.4.md)
- [A newcomer's trial of the manual of 0.4](newcomer-trial-of-0.4.md)
- [The last check of 0.6](last-check-of-0.6.md)
- [An independent check of 0.4 under faults](independent-check-of-0.4.md)
- [A review of the last changes before 0.4.0](review-before-0.4.md)
- [What the fixes after 0.4.0 cost](cost-of-0.5.md)
- [Review of the tests that changed for 0.5.0](review-of-changed-tests-for-0.5.md)
- [Every HTTP route on a small node, in a stall](every-http-route-in-a-stall.md)
- [`fleet-gateways` fills one machine](fleet-gateways-fills-the-machine.md)
- [Leads on upkeep, engines and erasure](leads-on-upkeep.md)
- [The latest rows, the last fixes and JSON's plain values, tried by a user](latest-rows-and-late-fixes-tried.md)
- [The latest rows, pipes and waiting loads, where they meet other features](latest-rows-pipes-and-waits-tried.md)
- [Second review of the tests that changed for 0.5.0](second-review-of-changed-tests.md)
- [Review of the tests that changed from e118bbde to 8874f4ce](last-review-of-changed-tests.md)
- [The reproductions on imports, and a worker's rate](imports-before-0.5.md)
- [The last leads on rows, requests and tokens](leads-on-rows-and-guards.md)
- [New seeds and the time limits, after the changes to bundles](seeds-and-limits-after-turns.md)
- [`fleet-kill` in turn with 0.4.0](fleet-kill-beside-0.4.md)
- [The time limits on an idle machine, before 0.5.0](time-limits-before-0.5.md)
- [`fleet` with cells and a bounded log](fleet-with-cells-and-a-bounded-log.md): in turn with 0.5.0, and no faster.
- [What the fixes of 0.7.0 cost `fleet`](what-the-fixes-of-0.7-cost.md)
- [Upgrades with the real 0.6.0](upgrade-from-0.6.0.md)
- [10,000 fresh seeds before 0.7.0](fresh-seeds-before-0.7.md)
- [One cell on separate machines, with shorter waits](a-cell-with-shorter-waits.md)
- [The speed of 0.7 on one machine](speed-of-0.7-on-one-machine.md)
- [Where the time of `fleet-night` goes in 0.7.0](where-the-time-goes-in-0.7.md)
- [Where the time of `fleet-night` went in 0.6.0](where-the-time-went-in-0.6.md)

## Tests and benchmarks

- [Every safeguard removed, and fresh seeds, before 0.6](safeguards-and-fresh-seeds-before-0.6.md): four removals had gone unnoticed, and one seed is open
- [A review of the fault tests that changed with three committers and moves with tails](review-of-changed-fault-tests.md)
- [A review of the tests that changed before 0.6](review-of-changed-tests-before-0.6.md)
- [A namespace that "did not exist" just after it was made](a-namespace-that-did-not-exist.md)
- [New seeds after the changes to answers, letters and marks](seeds-after-held-answers.md)
- [0.5.0's nodes on the harder tests](baseline-on-honest-rigs.md)
- [The fault tests that had been eased, put back or reviewed](eased-tests-put-back.md)
- [Review of the fault tests that the catalog's fixes changed](review-of-changed-catalog-tests.md)
- [Review of the tests that the fixes to upkeep changed](review-of-changed-upkeep-tests.md)
- [A review of the fault tests that changed with the work on speed](review-of-fault-tests-changed-for-speed.md)

## Damage, restores and stuck tables

- [Restores, clients and tokens, tried where they meet](restores-clients-and-tokens.md)
