# Open bugs, and the tests that show them

Each test here is expected to fail, so CI turns red when its bug is fixed. Bugs that have a file of their own name their tests there.
Writing these changed no product code, and no fix was tried for the purpose. "Reading" means that the bug was first found in the code, and that its test is the first run to show it.

## The 10 s and the 15 s

See [failures in turn](failures-in-turn.md), [a stall of the store](store-stalls.md) and [a store that refuses most requests](store-loses-requests.md).

## Without a test

- A third of the scenario `store-cut` (6 nodes, 1,000 tables) took 33 to 62 s to run, and kept its limits in both seeds.
