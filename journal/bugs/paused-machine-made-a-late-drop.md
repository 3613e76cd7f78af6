# A machine that a hypervisor had paused could make a drop that was given up

**Found by** reading 0.6.0. A node refuses a drop, rename or commit that may have waited through a pause, as its client may have settled it elsewhere and made a new table. It saw pauses by the monotonic clock, which a hypervisor stops too.

The time of day stands still as well until something sets it, so no local clock can tell. But the other nodes have frozen the paused one's record by then.

**Fix.** After reading the head that the change is conditional on, the node reads its own record, and answers "send it again" if the incarnation that received the call is frozen.

**Cost.** One read for each of these calls. In a commit and a rename it runs beside other reads.

**What remains.** Creates, and changes of views and namespaces, still go by the clock. None removes rows. A pause that is too short to get the node frozen is not seen, but is also shorter than any of Firth's clients waits.

**Test.** `LateDropTest.aNodeThatWasReplacedWhileItsClocksStoodStillChangesNothing`, with a stand-in for the record. No real machine was paused.
