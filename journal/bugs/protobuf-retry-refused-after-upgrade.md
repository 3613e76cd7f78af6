# A true retry of a protobuf message was refused after the upgrade

**Found by** the check of [the fix for descriptors](descriptor-refused-old-firmware.md), which had named this as a cost. A table rescued bad rows, and its descriptor had a field without a column. 0.6.0 stored a message, and the upgraded node answered its retry with `id_reused`. That also hit a message that was bad on both, since its reason now named another field.

**Cause.** A retry is compared by the rows that it becomes, and the fix had changed those.

**Fix.** Before it refuses a retry, a node already converts it under each of the table's former rules. It now also tries them as 0.6.0 applied them. The same reading covers [indented lines after damage](parts-of-torn-json-became-rows.md). Such rows are only compared, and never stored.

**Cost.** One more conversion for each set of rules, only for a write that is about to be refused. During a rolling upgrade, a node of 0.6.0 still refuses the retry of such a write that a new node took, with the advice to keep its ID.

**Test.** `RetriesAcrossUpgradeTest`.
