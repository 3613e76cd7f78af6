# An old node record made an heir erase the log

**Found by** the test of the operator's tools, on 0.2.0. The heir sealed the log at slot 0, retired its owner, and lost 3 to 6 acknowledged rows.

**Cause.** A slot that has been trimmed is as empty as the log's end.

**Fix.** The key of a node's holdings says how far its log was durable, and a seal below that is damage. Holdings are now deleted before the segments that later ones let go. So a record either names holdings that tell, or names missing ones, or names none, and only then does the heir list them. A takeover starts afresh when the true record is restored.

We weighed looking for segments beyond the seal. Up to 24 may lie there by right, and the case that was found had about as many trimmed. A list in every takeover would depend on every process of the store. The heir still freezes the old record before it can know, which a restore undoes. Holdings of 0.2.0 have no slot, so its logs are not protected.

**Test:** `UnseenDamageStoriesTest.aLogIsNotEndedWhereItWasTrimmed`.
