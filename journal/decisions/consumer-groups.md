# Consumer groups on the store

Kafka's consumers need a coordinator that keeps members and offsets. Firth has no state but the store, and any node may pause at any time.

## The design

A group is one object under put-if-match. Its coordinator applies requests to a copy in memory, and answers each after a trip to the store that began later: a swap if the state differs from the stored one, and otherwise a conditional read.
A swap that is lost or unknown, or a read that finds another ETag, throws the copy away. So there is no code that merges or undoes, and the three outcomes of a put need two branches.

| Choice | The other way | Why |
|---|---|---|
| Members are in the record | Offsets only, and a rebalance after each failover | One swap checks the generation and commits. Java's consumers went through a paused coordinator with no new assignment. |
| The record names the coordinator, which stays while it is well | A hash alone | With a hash, a node that wakes takes its groups back, together with the requests in its sockets. |
| The store is asked whether a candidate is frozen | The roster | Only a node's heirs learn of its freezing at once. It costs one read for each lookup. |
| Each commit and fetch reads the table's head | A cache | A commit filed under a dropped table's UUID would be lost. It costs one more trip. |
| A mark is raised at creation and 5 s after later swaps | With every swap | That would double the puts and the wait. A store that loses under 5 s of a group's swaps while its coordinator dies goes unnoticed, and rows are then read again. |
| Offsets hold no time, and never expire | Kafka's seven days | An automatic commit of the same offsets is then a read and no put. Deleting the object would let a paused create land, and deletes are not conditional. Records of abandoned groups pile up, and ListGroups reads each once. |
| Sessions are timed by counting ticks | The clock | A paused coordinator, or one that waits for the store, would remove every member. |
| A token needs `read` on all of a group's tables, and `--groups` can narrow it | A claim that is required | Existing tokens work, and tenants with different tables are kept apart. Readers of the same tables can disturb each other unless narrowed, and anyone can take an unused name. |
| KIP-848 is served | Refusing it | librdkafka reads nothing, in silence, from a broker without it. One group cannot mix the protocols. |

None of the other ways was built.

## Commits have no sequence numbers

Fencing by generation is not enough when a group survives a failover. A commit of 7 can lie in a paused node's socket while its member commits 9 elsewhere, in the same generation.
So a commit or join that arrives before its node has won the takeover is answered `COORDINATOR_LOAD_IN_PROGRESS`, and a member's commit from an older connection is refused.
A client that is no member has no identity, so only the first rule protects it. Neither stops a commit that the network delivers after the group has come back to the same node, and before the member's next commit there.

At first connections were compared only within one node. Behind one address, a member that leaves a hung node goes on through another, and the hung one forwards its commit on waking. In a story, that turned 9 back to 7.
Connections to different nodes are now ordered by when they were opened, on the cluster's clock. Ordering them by first sight needs no clock, but takes a connection whose only commit was the late one for the newest.
That left the gap open for a clock that is set back, and for clients that are no members. [Another rule](../bugs/late-commit-turned-an-offset-back.md) has since replaced the order of connections.

At first the takeover rule also refused a KIP-848 member's leaving. I noticed that while looking into the audit's long waits, and exempted it.

## Do the tests see a missing safeguard?

Each was removed in turn. `GroupFaultsTest` ran 200 seeds, and passes 600 with all in place.

| Removed | Stories that failed | First failing seed |
|---|---|---|
| The read before an unchanged answer | 3 | None |
| Giving up after a lost swap | 0 | 1 |
| The takeover rule | 2 | 62 |
| The order of connections | 1 | None |
| The check of the generation | 1 | None |
| Waiting for a partition's release | 1 | 3 |

## Real clients

`python -m measure.kafka_tools`, one run of each part, on three shared cores:

| Program | Result |
|---|---|
| VerifiableProducer and two VerifiableConsumers; 60,000 records; the coordinator paused for good | Each record once, at its row's offset. With `request.timeout.ms=5000`, commits stopped for 8.0 s (`classic`) and 6.2 s (`consumer`), with no new assignment. |
| `kafka-consumer-groups` and the console consumer | List, describe, reset and both deletes work |
| Standalone Connect, a source and a sink, across a restart | 100,000 lines, each once, with `producer.enable.idempotence=true` |
| Flink 2.1's Kafka source | Commits at checkpoints, and a new job goes on from there |

VerifiableProducer was refused on the first try: it sets `retries=0`, which turns idempotence off.
