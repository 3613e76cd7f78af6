# A review of the tests that changed before 0.6

Someone who wrote none of the changes read every line that was changed or removed in tests, checkers, safeguards and workloads from `f3ebacfc` to `60ef539b`, and those since 0.5.0 that [the last review](review-of-changed-fault-tests.md) had left. Doubtful cases were run in their old form, at `429dc684`. No check against lost, doubled or reordered rows ended up looser.

## Weaker, and not restored

| Test | What changed | In its old form |
|---|---|---|
| Runs with costs, and `firth bench` | Readers wait for versions. Stock engines poll, which is more load, and no run with costs now does. | Of `--costs` seeds 0 to 99, seed 16 misses the 10 s, at 10.4 s. **With waiting readers seed 12 does, at 10.3 s.** Both are floods, so the change hides nothing there. Since `7ecfc491` all 100 pass with waiting readers. Polling was not run again. `CostsTest`'s four scenarios and `slow-keys` pass. The benchmark was not run. |
| `slow-keys` | After it failed, the store's layout was hidden from clients. They knew none when it was written, so its fault is the old one. | With the layout known, seed 0 waits 16.2 s. Nothing tests a store that tells its layout and is slow across it. |
| The client's `ConnectionsTest` | A connection that stays open gets one write in 20, not one in 50 | It fails, as the client now closes that connection by design |
| Repeats of old writes | Those of 0.3.0 or earlier, and those that 0.4.0 or 0.5.0 converted otherwise, were duplicates. Now they must be refused and add nothing. | That code is gone |

## Weaker, and restored

- `ResizingTest` had lost its search of 19 seeds for a wait over 3 s, and ran two that pass. Seed 10 still waits 4.0 s, so the search is again expected to fail. It now starts there, as a run takes about 50 s.
- `EarlierSpreadWritesTest` no longer sent other values under an old ID, a comparison, or the second rows of an ID that was used twice.
- `test_python_written.py` no longer checked that a rescued struct keeps its good member, or that `written` is false for other rows.
- `BacklogTest` had lost the small stuck flush that holds nobody back.

## As strict, or gone with their features

- **Gone:** shared flushes, paced reads of records, the window that shut, old readings of rows, CRC digests, searches for old rows, and the protocol `firth/2`.
- **Moved:** `MigrationTest` has the cases of old records, with one loaded file in place of 60,000. The two guards of `BundleRacesStoriesTest` are in `FollowStoriesTest`.
- **`CellsStoriesTest`:** nodes now give notice before they drain, as a real one does. Without notice that story fails. Its dealing has an even load and tighter bounds, and the old form passes too.
- **`CompactionStoriesTest`** has a longer set-up and the same assertions, and passes without it. `JsonBodiesTest`'s timeout is no promise.
- The slow record's story is stricter. The safeguards' patches follow renamed code. The audit gained a mode, and lost only the search for old rows.
- `next-fifth` and `thousand` were resized while they were being written: from 48 nodes to 60, and to a fifth of the load.

## The guarantees

- One term is new: a JSON number that is digit for digit what RapidJSON prints is taken as a double. It is what remains of [a wrong answer](../bugs/short-columns-were-rounded.md). Release 0.5.0 did not round such a number.
- W3 says that a good write is never refused for good. The repeats of old writes above now are, and only the changelog says so.
- Some known issues left their list for the manual without a fix, among them Kafka consumers that share a `client.id`, and 3,000 busy tables on a throttled store. Their expected failures remain.
