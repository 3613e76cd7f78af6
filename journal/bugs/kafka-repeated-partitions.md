# Produces that repeated a partition exhausted the heap

**Found by** the test of floods. 0.4.0 has it too. 120 connections sent Produces of 8,192 one-record batches for four partitions, through a stall of the store. A node of 1,200 MB died in both runs that followed three other floods, and in none of three on a fresh node.

**The cause was not confirmed.** A partition's batches wait in a chain, here of 2,048 for each request. When one fails, each later one fails with an exception of its own, which no budget counts.

## Fix

A Produce that names a partition twice closes its connection before any batch is taken. Stock clients send one batch for each partition, and the answer has no way to tell two apart.

The node then outlived the same floods. It also outlived 8,192 distinct partitions of eight tables, where another table's writes waited 13.8 s. Each was run once.
A connection can still chain a partition's batches over up to 1,024 requests. That was not flooded.

**Cost:** a set of partitions for each Produce.

**Test:** `WideRequestsTest.aProduceMayNameEachPartitionOnce`.
