# A restore revived tokens that were revoked after the backup

**Found by** reading, before 0.4.0.

**Cause:** a restore stops every node and replaces the whole store, so nothing is left that has heard of the revocation. We first took that for proof that no fix is possible. But since `firth mark-restored`, a cluster knows that it may have lost rules, though not which.

| Option | Verdict |
|---|---|
| Carry the latest `access` through the restore | Not built. A restore usually follows the loss of the store, and of that record with it. |
| Revoke every token from before the restore | Not built. Every robot would need a new one, and Kafka's clients stop at a refused token. A revoked key that renews its token at another issuer would still get in. |
| Hold all clients back until an admin lets them in | Chosen |

**Fix:** the command adds a *hold* to the revocations. While it lasts, a node admits only other nodes, and admins of `*` whose tokens are later than the restore. Other clients get `unavailable`, or a closed Kafka connection, so they go on waiting as they did while the nodes were down. An older admin's token gets 401, so that the operator reads the reason at once.

**A mistake:** the first try stored the hold with a put that only creates. It did nothing, silently, if the backup had any rule. The test's case with earlier rules showed that.

**Cost:** a restore with tokens has one more step. Clients that use an admin's token for `*` are refused meanwhile, and may need a restart. A cluster that is restored without tokens, and takes them up later, must lift the hold then.

**Limit:** the admin must know what was revoked, or replace the keys. A revoked subject that can still get a new admin's token is not held back.

**Tests:** `SharedRulesTest.aRestoreLetsNoTokenInThatWasRevokedAfterTheBackup`, which was expected to fail in an earlier form, two in `TokensTest`, and `test_restored_tokens.py`, in which the Python client and librdkafka wait through the hold.
The last failed once on crowded cores, after the hold was lifted. Only the node's log was kept, and showed nothing wrong. The test had counted the rows as soon as they were acknowledged, and now waits until they are visible.
