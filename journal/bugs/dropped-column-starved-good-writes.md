# Frames with a dropped column starved good writes

**Found by** the second test of the clients. At 20 such frames a second, 464 of 900 good writes on the same writer failed.

**Cause:** a batch that fits only an earlier schema may be a repeat, or a begun write that must be finished in its place. The stream read nothing until the owners had said which, and each refusal waited for a read of the table's head.

**Fix:** asking the owners writes nothing, so it needs no order. `Submissions` asks at once and reads on. Whatever would write waits in line until all before it is settled.

**Not chosen:**
- Leaving out the read of the head. It would have met this rate, but an ID that must be looked up, or an owner far away, would still cost a round trip for each batch.
- Letting good writes pass. The rest of a begun write would then be logged behind them.

**Cost:** a stream may hold 4 MiB and one more write, counted in the node's memory for bodies. A begun write is sent to its owners once more. Batches over 4 MiB, and those for crowded buckets, still go one at a time.

**Test:** `test_batches_with_a_dropped_column_hold_up_no_good_write`.
