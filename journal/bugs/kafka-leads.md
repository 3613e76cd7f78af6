# Smaller leads about Kafka's clients

**Found by** the tests of Kafka and followers, of the guards, and of the clients.

## A record's own `_bad_row` replaced its value

In a table that rescues bad rows, `{"n": 17, "_bad_row": "eA=="}` was taken as good, and consumers got the value `x`.

**Cause:** consumers get that column as a rescued record's value, and a record's JSON could fill it.

**Fix:** such a record is bad, like one with a field `_value`. So it is rescued whole, and comes back as it was sent. Other writers may still fill the column, as when they copy rescued rows.

**Test:** `ConsumerTest.aRecordsOwnFieldDoesNotPassForItsRescuedValue`.

## A follower's start by time skipped expired rows

A start by time promises every row since then. If some had expired, it began later, with no error.

**Cause:** the search never compared the time with that of the history's root.

**Fix:** such a start gets `offset_not_kept`, with the earliest time that works. A program that gave a very old time to mean `earliest` must now say so.

**Tests:** `test_a_start_before_the_kept_rows_is_refused`, and `ReplayTest.whatErasuresHaveLeftExpiresToo`.

## Leads that needed no change of code

These were judged by reading.

| Lead | Finding |
|---|---|
| A group ID of 100 `é` finds no coordinator | It is refused as too long, since an escaped byte counts as three. The manual now says so. |
| A silent connection outlives its token | It gets nothing more, and ends at its next request or after ten idle minutes. The manual now says when it ends. |
| A record with neither key nor timestamp comes back with the table's key | Its row is the same as one from any other writer, for which the manual promises that key. |
| Kafka's search for a time before the kept offsets begins later, with no error | Kafka's call means the first kept record at or after a time, and tools give the time 0 to get the earliest. |
