# Idempotency keys in the catalog

## The problem

An engine that lost the answer to a commit failed with an unknown outcome. Iceberg's Java client repeats it if the catalog offers keys. That offer is dangerous if half kept:
when a repeat of a commit that was made gets 409, the engine may commit the rows again, or delete files that the table has. `commitId` remembered only 32 changes, compactions among them.

| Option | Verdict |
|---|---|
| An object for each key, written before and after the change | Two more trips within the 4 s that flushes wait for a retry, and objects to collect. Not built. |
| Look for the commit's snapshot in the table | Many commits have none, and snapshots are thinned out. Not built. |
| **Keep keys by time in the record that the change swaps** | Chosen. It is atomic and costs no request. By arithmetic, a commit every two seconds adds 34 kB to the head, and one a minute 1 kB. |

## Refusals must last too

A repeat can be refused on one node while the first copy is still on its way from another. So a refusal first withdraws the key, in a swap.
We first skipped that swap only where the snapshot's number had been used. A first commit to an empty table is not such a case, and its swap made flushes wait 4,523 ms in a test that allows 4,500.
It is now skipped whenever the main branch of a streaming table has left the required snapshot, as it can never return.

A key older than the lifetime turns a refusal into an unknown outcome.

## Limits

A repeat gets the table as it is now, and not the first answer's bytes. A repeated update of a namespace calls the properties that it removed missing. A repeated drop of a damaged table gets 404.
