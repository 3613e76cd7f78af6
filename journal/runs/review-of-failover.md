# A review of failover, bundles and erasure

A reader who had written none of it went through the changes since f6e85630: `cluster`, the committer and heads, `ids`, `store`, erasure,
and retries of rescued rows. Each serious suspicion became a test before any fix.

## Found

No change was found that loses, doubles, reorders or parts an acknowledged write. All four bugs are in erasure.

| Bug | Proof | Fix |
|---|---|---|
| `note is null` erased rows that were written after `note` had been dropped, as their files lack the column. A copy of an older file would lose all its rows so. | A unit test lost its row | An obstacle once the column is gone |
| `note!=a and robot=1` and `note!="a"` were read as one comparison with a long string, which every note meets | Seven such conditions were accepted | Erasure refuses them unless the value is in single quotes. `firth scan` is released and destroys nothing, so it stays. |
| A segment that lands again after its trim, as a slow copy of a put can, stayed for its node's life. Every erasure in the cluster waited for it. | 3 of 3 seeds were still `starting` after 15 minutes | A node lists its own log every 10 minutes |
| Fillers ahead of an idle log held erasures up likewise | 3 of 3 seeds were still `starting` after 2 minutes | Erasure leaves fillers out, by their size |

The late segment could also have been ignored by erasure, but it does hold the rows. Another node could delete it, but only the writer knows at once which old slots it still keeps.

## Wrong guesses

- That `pose.x<5` matches a row without `pose` if `x` is required. The test passed, and stays.
- That thousands of finished tables in a recovery queue overflow the stack. `Gate` admits in a loop.

## Stories added

A lost verdict, a coordinator's record that went back, and a coordinator that dies between its proposal and its rows. Each passed 20 seeds, with no change to the bundles' code.
The first try at the lost verdict cut one owner off from it and deleted it later. One seed of three showed no damage, and I did not find out why. The story now hides the verdict from all reads.

## Left open

By reading only: fillers leave gaps ahead of a log, and a log whose node record is damaged is not sealed if it has a gap. A drop then waits until that record is restored.
