# Repeats that a doubling has parted

## The problem

A digest covers a whole share. After a [doubling](doubling.md), a repeat of a share of several keys arrives as two, and neither half can be compared. We answered "duplicate",
so a gateway that reset its counter lost every batch under an old ID, without an error. The same held for any share of a released Java client, and for a float under a double's ID.
`DoublingTest` had skipped those cases.

## Options

Only the last was built, and the costs of the others are estimates.

| Option | Verdict |
|---|---|
| A digest for each of the 1,024 buckets that a share could ever be split into | The only one that needs nothing of the sender. But a batch of a thousand keys would store some 600 digests, at 400 ns each, in every table, doubled or not. |
| A digest that is a sum over rows | A hash for each row on the write path, and half a share still cannot check it |
| The sender attaches the checksum of the share under each earlier N | No further trip. It fails once a column is added, as the digest is of the first try's encoding, which only the owner knows. |
| The owner reads the first rows from the table | An old ID has no offset, and its rows may be deleted |
| **The owner refuses the half, and the sender joins it with its sibling** | Chosen. A new write pays four bytes for each change of bucket between its rows, and only if it has several shares. |

The joined share needs no new frame: it is an ordinary share under an earlier N. The owner used to refuse those before it looked at the ID. It now looks first, and compares
one whose ID is from when its rows shared a bucket. So a released client that is still running gets "duplicate" for a true retry, where it got `stale_table`.
The sender halves N until the refusals stop, so the refusal need not name one.

A released client has split its rows before any node sees them, and sends the halves to different owners. Nothing can join them. What matches is a duplicate, which covers every write of one key,
and the rest is refused. The code is `conflict` and not `id_reused`, since a program that took a new ID for a true retry would add its rows twice.

A float is now widened and compared. If it differs, it may have lost digits, so HTTP converts the body again in the current schema, and a Java caller is told to.
