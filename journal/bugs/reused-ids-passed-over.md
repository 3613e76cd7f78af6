# Three more ways in which a reused ID went unnoticed

## The manual's recipe for a spool

It asked `written` and sent only the rest. A robot whose counter had gone back by ten lost 10 of 20 new writes, with no error, since `written` went by the ID alone.

| Option | Verdict |
|---|---|
| The client sends a digest | It would save the bytes. But the digest is of the row format with maps sorted, which Python and HTTP senders never make |
| The node returns the number of rows | Catches nothing when every write has one row |
| **The rows are sent, and taken only as a duplicate** | Chosen. Owners already had that mode, for writes that no longer fit their table, so every way of comparing a repeat applies |

Comparing therefore saves no bytes, and the manual's recipe is now to send the whole spool again. `written` with IDs alone stays, and the manual says what it cannot tell.

## Two writes in flight under one ID

A Flight stream gave a ticket to an ID, not to a write. A repeat that came before the first try's answer looked like that very try: 400 answers called 200 writes new, and other rows could take the first write's place.
The ticket cannot simply be new each time. After a refusal the sender sends all later writes again, often before their own refusals have come, and they must keep their places. So a ticket is reused only for a refused write and those behind it.

## A cluster that has gone back

A writer that outlived a restore got the offsets 0, 1, 2, 1 and said nothing. One writer's new writes get rising offsets in each bucket, so both clients now fail the write that does not.
Duplicates are left out, since they carry old offsets. An exact copy, or a loss that other writers have already covered, cannot be seen from offsets.
