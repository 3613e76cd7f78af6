# Open bugs, and the tests that show them

Each test here is expected to fail, so CI turns red when its bug is fixed. Bugs that have a file of their own name their tests there.
Writing these changed no product code, and no fix was tried for the purpose. "Reading" means that the bug was first found in the code, and that its test is the first run to show it.

## The 10 s and the 15 s

The check of the record found these on real processes. The stories are in `TimeLimitStoriesTest`.
Each must hold for 30 seeds and stops at its first miss, so other random draws cannot make it pass. The figures are from 8 or 12 seeds.

| Fault | Cause | Longest delay | Control | Test |
|---|---|---|---|---|
| An owner and nine heirs are paused in turn | Probably that each silence must be noticed, and each heir begins again | 14 to 17 s; 9 to 11 s with five heirs | 4.4 s for the owner alone | `rowsAreVisibleInTimeThoughEachHeirIsPausedInItsTurn` |
| Half of the store stalls for 9.5 s | A tick and a flush are added to the stall | 10.5 to 11.9 s | 7.5 s for a stall of 5 s | `rowsAreVisibleInTimeThoughHalfOfTheStoreStallsForUnderTenSeconds` |

## Without a test

- A third of the scenario `store-cut` (6 nodes, 1,000 tables) took 33 to 62 s to run, and kept its limits in both seeds.
