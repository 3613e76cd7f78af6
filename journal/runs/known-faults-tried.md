# Trials of known faults that nobody had run again

The numbers are those of [the list](known-faults-of-0.2.md). Real processes shared their cores, so their times are reported and not judged.

## A slow store, and cuts from it (K33, K35, K68, K74)

32 real nodes of 768m and a stand-in of four processes had six cores. One Java client sent about 170 writes of 2 kB a second to 64 tables of four buckets.
One store process ran for 20 ms in each second for 70 s, and then for 50 ms in each 7 s for 110 s. Later 11 nodes were cut from the store for 40 s, and then all for 60 s.

| Span | Writes | Rejoins | Most open files: node, store process, client |
|---|---|---|---|
| Start and calm, on full cores | All taken | 6 | 439, 565, 398 |
| One store process slow | None after 11 s, in any table; 6,427 given up | 117 | 679, 932, 364 |
| Afterwards | The backlog was gone within 18 s | 5 | 831, 1,404, 390 |
| 11 nodes cut | All taken | 11 | 395, 767, 373 |
| All cut | None | 21 | 555, 964, 356 |
| Afterwards | The backlog was gone within 19 s | 6 | 578, 1,219, 392 |

Open files were counted every 10 s. The cluster came back by itself both times, all 32 nodes were ready, and no acknowledged row was lost.
That is a thirtieth of the nodes and far less of the load at which 0.2.0 collapsed, and 0.2.0 was not run on this rig.

Sixteen of the rejoins were of nodes that gave way as stuttering with no fault of their own, while the cores were full.

**A false alarm, as it seems.** That run's check also found ten IDs twice, counting across tables. A run before it had been broken off on the same ports, and had left its client with about 20 writes queued under the same IDs, for tables drawn at random.
A trial showed that such a client does deliver its queue to the new cluster. The store had been deleted, so those ten rows could not be looked at.
The same run on fresh ports had 39,544 rows, none lost and none twice. It had 170 rejoins, and recovered within 30 s both times.

## Other trials on real processes

| | Trial | Result |
|---|---|---|
| K38 | Three nodes, and 90 Java writes of 10 kB a second. Every 8 s the client's connections were reset, twelve times, and then silenced, twelve times. | The longest waits were 0.8 s and 2.8 s. All 17,382 rows were there once. |
| K41 | Two of three store processes were killed, and one started | It waited for the other and said so. Both served 2 s after that one started. |
| K42 | `firth status` on a name whose first address is dead | "Cannot reach". It works with the addresses in the other order. |
| K72 | A streaming table that keeps five recent versions | A version was gone seven versions later. Spark was not run. |
| K77 | A PyIceberg delete on a streaming table | It committed at the second try. With 6 s of work, five tries of five failed. |
| K79 | A grace of 5 s, and 170 s of waiting | The file of a worker that never reported was deleted. Three files stayed after a failed PyIceberg append. |
| K39 | 128 writers sent 1 MB each to a node of 768m for 60 s, and it took 86 MB/s | Its peak was 560 MiB. Only 7 writes were refused, so it was hardly flooded. |

### Trino (K83)

Trino 476 read a streaming table, and inserted into one of its own. `CREATE TABLE` failed with "non-empty location" and left an empty table, also with `AS SELECT`.
The location then held the new table's metadata file. In a schema with a `location` the same statement works, and so does `CREATE OR REPLACE TABLE`. We infer that Trino stages a table only when it has a location to ask for.

Giving every namespace a `location` would mend it. We did not, since an engine may delete what lies under a namespace's location when it drops the namespace, and Firth's tables share one folder.

## In the simulation

All but K60 ran with costs and the real Java client, on nodes with room unless the row says otherwise. Times are the longest.

| | Story | Seeds | Wait for an ack | To be visible |
|---|---|---|---|---|
| K34 | Two nodes of 1.2 cores, 1,400 tables and 14 MB/s, ended after 193 s | 1 | Given up at 90 s | 36 s at the end |
| K34 | A quarter of those cores, tables and bytes (`OverloadTest`) | 1 | Given up at 90 s | 17.8 s |
| K51 | Three of four nodes are killed or paused within 5 s | 20 | 5.9 s | 6.4 s |
| K57 | Three of eight are killed, and 12 s later an owner's data puts fail for 30 s | 10, which all miss | 21 s | 24 s |
| K60 | A clock jumps by up to 400 days, and then an owner stutters | 300 | 6.0 s | 6.4 s |
| K60 | Such a jump, and then an owner is cut from a part of the store | 300 | 4.4 s | 5.1 s |
| K62 | All six are killed, and start cold | 10 | 6.3 s | 7.0 s |
| K63 | Four of eight are cut from the others and from a quarter of the keys | 15 | 8.6 s | 9.1 s |
| K65 | 200 nodes of one core take 100 MB/s, and none is deposed | 1 | 0.9 s | 2.7 s |
| K66 | An owner stops for 30 ms and runs for 3, for 27 s | 5 | 9.5 s | 7.1 s |
| K75 | `overload` (`OverloadTest`) | 1 | 2.1 s for 99% of quiet tables' writes, against a limit of 1 s | 6.8 s |

In K34 the nodes' CPUs are full and almost nothing is acknowledged. Its plan was rebuilt from [a description](../decisions/many-tables.md), and no fix was tried.

Two trials gave nothing. `store-cut` (K54) had not ended after 1,000 s on shared cores. MinIO would not form a cluster on loopback in a container, which K40 needs.
