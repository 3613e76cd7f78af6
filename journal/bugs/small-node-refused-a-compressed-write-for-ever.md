# The smallest node refused a large compressed write for ever

**Found by** the test of the clients. On an idle node of 768m, a spool's write of 31 MB got `overloaded` at every try, and all later writes waited behind it.

**Cause.** The compressed and the expanded bytes are held together, about 60 MB. A large claim may fill three quarters of the budget for requests, which was 61 MB there.

**Options.** Answering `too_large` would set aside a write that the manual allows. Counting only the larger form would hide up to half of the memory from the heap's budget. Raising the least `--memory` would stop nodes that work today.

**Fix.** The budget is at least 90 MiB, in which the largest write fits in both forms. That changes nodes of under about 1150m. The heap's budget still bounds the sum of all uses.

**Test:** `test_the_smallest_node_takes_the_largest_compressed_write`. Without the floor it gives up after 60 s.

The limits on catalog calls and followers' answers follow this budget, so they rose too. A node of 768m outlived `measure.heap call follow all --mb 16`, with at most 213 of its 307 MiB in use after a full collection.
