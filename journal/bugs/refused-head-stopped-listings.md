# Lists of tables failed while the store refused one head

A known issue without a test.

**Cause.** A list [passed over damage](damaged-head-stopped-listings.md), but no other failure of a read.

**Fix.** A name whose head cannot be read is listed, if the store then answers another read. Without that proof, an outage in the middle of a list would bring back every table that was ever dropped.
Dropping a namespace and the check for borrowed files still get 503, since they would otherwise give a final refusal on a guess.

**Tests,** in `DamagedHeadTest`: `aHeadThatTheStoreRefusesFailsNoList`, and `aStoreThatFailsDuringAListBringsNoDroppedTableBack` for the proof.

**Cost.** As with damage, the name may be that of a dropped table. If the store's error is worth a retry, the list waits the 30 s that any read gets. A shorter wait would list dropped tables whenever the store is slow.
