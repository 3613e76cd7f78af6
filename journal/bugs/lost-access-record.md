# A lost `access` record revived revoked tokens

**Found by** the test of the operator's tools, on 0.4.0. The store lost the record, or set it back. Nothing named it, and after a restart a revoked token wrote again.

**Cause:** the record is absent until the first rule, and had no mark. So a starting node took its loss for "no rules". A running node kept its rules, but said nothing.

**Fix:** a change raises the mark `at-least/access` before it is answered. Nodes also add the mark to a record that an earlier release stored.
A running node that finds the record behind its own rules writes it again, and logs an error, provided that its rules have reached the mark and the store is on the right disk. Any other node reports the damage, changes no rule, and does not start.

Only reporting the damage was not built: the operator would have had to enter again what every node knew.

**Cost:** about four more small reads a second for a cluster with tokens, and two more trips for a change of rules.

**Cannot be found:** the loss of both the record and its mark while no node runs. That is what a restore looks like.

**Tests:** three in `SharedRulesTest`, for running nodes, starting nodes and a record without a mark. They fail without the fix.
