# The last check of 0.6

**Question:** does the release keep what its manual promises, as real clients see it while nodes fail? The checker had written none of the code, and listed the promises from the manual.

**No run found a row lost, doubled, altered, reordered or committed in part,** nor a wrong name, latest row, erasure or token. Rows were always visible within 10 s.
**The 15 s limit does not hold while nodes are cut from each other:** pipelined streams waited up to 26 s on the final code, cf9f45c2. Two other misses of that limit were found and fixed.

## The promises, and what checked them

| Promise | Checked by |
|---|---|
| P1 to P6: durable and visible in 10 s, exactly once, order, atomic imports, whole versions, one owner and 15 s | Every run. Only-feeds runs have no imports. |
| W1 to W4: bad writes, reused IDs, good writes, `written` | Every run |
| R1 to R4: offsets, completeness, the grace period, history | Every run |
| F1, F2: followers and groups | `--feeds`, `--only-feeds`, `--roll` |
| D1, D2: drops and damage | `--changes` |
| D3: a rename takes effect at one instant, for views too | `--cells` |
| S1: wrong tokens are refused, and a revocation holds in 10 s on every node and open stream | `--cells` |
| Latest rows equal the query of the version that they name | `--cells` |
| An erased row leaves queries, latest rows, followers and the store, and no other row does | `--cells` |
| All of it holds in several cells, with writes of up to 41 keys, through planned moves and a rolling upgrade | `--cells` |
| A drain exits with 0, and an upgrade can be rolled back | `--cells`, `--roll` |

[`--cells`](../../audit/README.md#several-cells) was written for this check.

**Not covered:** restores and W5, spools, Spark and Trino, the `firth import` command, wrong clocks, rates, a change of signing keys, any store but the stand-in, and heavy load or separate machines.
The "earlier release" of an upgrade is today's code less its highest level. The search after an erasure opens Parquet, but no other compressed object. With `--cells` and `--roll`, nodes run without the optimising compiler.

## Can the checker fail?

`tests/test_audit_cells.py` plants 19 violations of the new promises in a record, and each is named. The older promises have their own such tests.

That does not test the recording. So four faults were also put into a build, which ran on three nodes:

| Planted | Reported |
|---|---|
| A revocation by key is ignored | A wrong token was not refused, 58 times |
| Ties among latest rows go to the lower offset | Latest rows differed from their version, 223 times |
| A load does not end a rename that has begun | A change of names was seen in part, 31 times |
| An erasure skips files with an odd number of rows | A query got an erased row, 356 times, and three robots left traces |

A first run of that build missed the last fault, since no erasure got past `starting`. It said so, under "never reached".

## Every run

All ran on one shared machine of 32 cores, with a store of 50 to 200 ms. *Busy* is the mean use of the run's cores. The host took up to 41% of a second from them, and usually none. Times are the longest, in seconds.

| Code | Options | Cores | Busy | Invisible | Wait | Result |
|---|---|---|---|---|---|---|
| e8e0d285 | `--cells --seed 1`, three faults | 10 | 59% | 4.0 | 4.8 | Held. No erasure ended. |
| e8e0d285 | `--cells --seed 2` | 10 | 56% | 4.1 | 9.7 | Failed: load's fault 1 |
| e8e0d285 | `--changes --upkeep --seed 61` | 7 | 71% | 5.2 | **42.8** | Failed: find 1, and load's faults 2 and 3. Also 21 s after `kill-all`, on full cores. |
| e8e0d285 | `--seed 62 --faults twin` | 10 | 44% | 5.1 | **42.6** | Failed: find 1 |
| A first fix of find 1 | The same | 7 | 54% | 3.6 | 7.8 | Held |
| The same | `--cuts --seed 63` | 6 | 61% | 6.5 | **33.6** | Failed: finds 2 and 3 |
| d197841a | `--cells --feeds --seed 3` | 10 | 86% | 5.5 | 7.9 | Failed: find 4, and load's fault 4 |
| **cf9f45c2** | `--cells --seed 2` | 9 | 64% | 9.6 | 9.7 | Held |
| **cf9f45c2** | `--changes --upkeep --seed 61` | 7 | 75% | 5.5 | **25.1** | Failed: that wait, after `kill-all` on cores 99% full, and load's fault 3. Other faults' waits were at most 14.3 s. |
| **cf9f45c2** | The same, with only `kill-all`, `store-errors` and `drain` | 11 | 72% | 5.3 | 9.7 | Held. It was shorter, so its tables were smaller, and it never reached two of its aims. |
| **cf9f45c2** | `--only-feeds --seed 64` | 7 | 43% | 5.2 | 5.7 | Held |
| **cf9f45c2** | `--cuts --seed 63` | 6 | 75% | 6.6 | **26.1** | Failed: find 3, in four of eleven cuts |
| **cf9f45c2** | `--roll --nodes 3` | 3 | 80% | 3.1 | 6.6 | Failed: find 5, for 291 writes |
| **cf9f45c2** | The same | 5 | 51% | 4.3 | 6.6 | Failed: find 5, for 22 writes |

The final `--cells` run had 34,294 acknowledgements, 7,352 of them for eight buckets or more, 2,296 versions, 27 imports, 104 changes of names, 264 versions of latest rows, 7 finished erasures and 1,461 writes refused after a revocation.
Its two cells merged after six minutes of light load, as the manual says. So its last five faults met one cell, and its `kill-cell` took ten nodes without buckets. The two earlier full runs did lose a whole busy cell, with waits of at most 7.9 s.

## Finds

1. **Fixed:** [writes kept going to a process that had been replaced at its address](../bugs/links-to-a-replaced-process.md).
2. **Fixed:** [a node that had been taken over kept its clients through a cut](../bugs/kept-clients-after-its-takeover.md). A simulated story proves the fix. The final run's `split-and-store` waited 14.5 s, but may not have met the case.
3. **Open: streams wait over 15 s in a cut between nodes.** Python's waited up to 26.1 s and Flight's 24.5 s, Java's 16.2 s, and single HTTP writes at most 11.7 s. These streams keep up to 400 writes open, a third with several keys and a fifth repeats. The first guess was the doubling that begins with some cuts, but in the final run nearly all long waits were in other tables. Probably the way through the store carries less than such a stream sends. That was not confirmed, and there is no test of it but the audit.
4. **Open: a follower that is far behind a thin stream catches up slowly.** Reading each bucket by itself through random nodes, it got one flush's rows for each request, in about 0.5 s. It was 500 s behind, and still lacked 369 rows after the audit's two minutes. No row was skipped.
5. **Open: the Python client misses the audit's 5 s in a rolling upgrade,** by up to 1.6 s, on a store of 50 to 200 ms. The manual allows it 8 s. CI's run has a faster store.

Smaller things:

- **A near miss, not diagnosed.** Ten nodes without buckets were killed 3.5 s after some planned moves, and a table made no version for ten seconds. Its node timed the rows at 9.8 s. Stand-in committers were asked only 4.4 s after the kill.
- **An erasure stays in `starting` while its node keeps changing,** since only that node's memory holds the logs that it waits for. That took 136 s in a rolling upgrade, and over 190 s, to the run's end, with a pause every 13 s.
- After a cut, a node once named a dead node's deleted checkpoint as damage. Nothing stopped.
- Kafka's `consumer` and cooperative groups waited up to 57 s in a rolling upgrade. No limit is promised for them.
- A wrong guess: that a node which wakes from a pause would honour a token that was revoked meanwhile. In three tries it refused every write, read and change.

## Faults of the load

1. A scan of latest rows stalled for 51 s, in a process that was also searching the store, and outlived its grace. The search now has a process of its own.
2. "An acknowledged write is lost" after a drop without a purge. The audit had sorted metadata files by path, and an older copy lay in `spare/meta/`. The version with the row was on the store.
3. "No node would load a table" for about 10 s, twice, with no failed try. In the record that was examined, the reader had begun no load in that time, on cores over 90% full.
4. A drop without a purge met the load's own erasure, and was refused as the manual says. The load now cancels it first, as it did in the final runs.
