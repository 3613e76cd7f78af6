# Three kinds of damage could not be given up

**Found by** the review of failover, by reading. The manual's way to give damage up is to drop the table. But a drop was refused for ever if a bucket's record was damaged, or if a dead owner had a damaged record and a gap in its log. And a damaged verdict stayed, with its log, after all its tables were gone.

## A bucket's record

**Cause.** A drop stops each bucket's owner and closes its record, so that no node acknowledges a write for the old table afterwards. Only the record names the owner.

**Fix.** The drop reads the roster afresh, and stops every member. It then puts a closed record in the place of the damaged one, with an epoch above any that a node may remember.

I first wanted the epoch from the record's mark. But a mark is raised only after an adoption, so a node could remember a higher one, and would name the record as damaged for ever.

My first version replaced whatever a list showed. Seeds 9 and -30 then replaced a sound record, which the store had falsely called missing. The record is now read again after the list, and a missing one is only put if absent.

**Cost.** Such a drop waits for every node, and not only for the table's owners.

## A gap in the log

**Cause.** A seal in the gap stops a writer that has yet to fill it, but not one that has passed a segment which the store then lost. Only the node's record tells which it is. A kill under load often leaves a gap, since puts overlap.

**Fix.** The drop need not know. It seals every gap and the end, and the lowest gap last, so that a second try can tell finished work from half. All seals now outlast the log.
If the record is restored later, an heir takes a seal below the record's position for a missing segment. It used to take that for the log's end.

The recorded load found that I had not tested this. The heir kept the seal in its cache, and looked at that slot for ever, naming nothing. It now forgets the seal.

My first version bounded each gap by itself. Given the lone seal of a retired log, it would have walked down to slot 0, 240 seals at a time. Only the last 240 slots can have gaps that matter.

## A verdict

**Cause.** The sweep gave a frozen node up only on an error from its record or holdings.

**Fix.** It also reads the verdict. Replacing the verdict with an empty one came first, and the simulation rightly objected that a fence had changed. The node is retired instead, and the verdict stays as it is.

**Tests.** `DropsPastDamageTest`, `DropStoriesTest.anOwnerThatADamagedRecordNoLongerNames…` and `BundleOutcomeStoriesTest.droppingItsTablesGivesACorruptVerdictUp`. The simulation's check that an epoch rises by one now excepts the closing of a record that has been tampered with.
