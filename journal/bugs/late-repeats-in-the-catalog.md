# A repeated catalog call undid a later change, or answered with another's table

**Found by** the second check of recorded requests, on 0.4.0. Both calls had an `Idempotency-Key`, and were repeated after someone else's change.

| Call | Cause | Fix |
|---|---|---|
| Setting a namespace's property to the value that it had. The repeat put that value back. | A call that changed nothing wrote nothing, so its key was not remembered | The record is also swapped for a new key |
| A create, after a drop and another create. The repeat got 200 with the other table. | The head remembered that the request had created a table, but not which | It also remembers the key together with the table's UUID. The repeat gets 404, as after a drop alone. |

**Cost:** one put for a keyed update that changes nothing. A create that is repeated across the upgrade gets 404, though its table exists.

**Test:** `LateRepeatTest`.
