# A load's answer held the caller's whole token

**Who found it.** A review of the catalog's tokens.

**How it showed.** The token that [names a load](../decisions/a-token-for-each-load.md) was a prefix on the caller's own, in clear. Iceberg's library keeps a load's settings with the table, and engines may send those to their workers or log them. Whoever saw one table's settings had an admin's rights on every table, and could revoke, drain and erase.

**Cause.** We chose the prefix so that rights, expiry and revocation could not differ from the caller's, and did not ask where the answer goes.

## Options

| Option | Result |
|---|---|
| Encrypt the caller's token, with the table's name | Not built. Nodes of 0.6.0 could not read it during an upgrade, and it needs a second kind of token. |
| A random ID that the nodes remember | Not built. Every node would have to learn of every load. |
| **An ordinary token for that table** | Built. It copies the ID, subject and dates of the caller's, so every revocation of that one covers it. 0.6.0 verifies it as any other. |

**Another issuer's tokens** cannot be signed here. For those, each of the node's secrets signs, so that removing one of several ends no job, and a claim names the issuer's key, so that removing that key still ends the token. Nodes of 0.6.0 ignore that claim.

**Two mistakes on the way.** The first draft put the claim on every token, which would have published a hash of the secret for nothing. It also named the table without looking at it: a table called `*` would have given its whole namespace. Such a table now gets no token, and so the stricter rules for catalogs without one.

**Cost.** One HMAC for each load by an admin's Java library. The text is the same on every node, since an unnamed consumer's lease is keyed by it.

**Tests.** `test_a_loads_token_is_good_for_its_table_alone`, which fails without the fix on the signature that it finds in the answer, and two cases in `TokensTest`.
