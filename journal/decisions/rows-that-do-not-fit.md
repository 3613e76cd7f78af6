# Rows that do not fit

## Problem

One robot's new field, or one bad value, lost a gateway's whole batch: 0 of 998 good rows landed. Taking the good rows is easy. Staying exactly once is not.
A retry is told from other rows by a digest of its *converted* rows, and these now depend on the table. A field that was rescued may have a column by the time of the retry,
a bad row may fit, and the unit of times may have changed. The retry would get `id_reused`, whose advice is to send the rows under a new ID.

## Retries

| Option | Verdict |
|---|---|
| Digest the bytes as sent | Not built. A retry in another format, or compressed otherwise, is a duplicate today. Every share and log entry would also carry a second digest. |
| Convert the retry under every earlier schema | Not built. With `add`, a table has hundreds, and each costs a trip to the owner. |
| The owner's refusal names the first try's schema, and the table keeps its former rules | Chosen. The digest already held the schema's ID, and nothing is paid until a write is refused. |

So conversion must be a pure function of the bytes, the ID, the schema and the rules. Three things follow:

- The token decides only whether columns are added first. A bad row's missing key comes from the ID, and not from the token.
- A stored reason is part of the digest. It never quotes a library's message, and rewording one makes retries of older rescued rows fail to match.
- A column's later names are hidden for the second conversion. Otherwise a field that was unknown at first would find a renamed column.

A retry that no longer converts has no rows to send, so the node has empty rows compared, to learn the schema. It asks the same before it adds columns, so that a retry brings no dropped column back.

`test_a_retry_is_a_duplicate_whatever_has_changed` changes rules and columns twelve times, and repeats every earlier write after each.

## Where rescued data goes

In the same table. A second table would need a write that is atomic across tables, and its own erasure and retention. The price is that queries must leave bad rows out, and that a missing required value becomes zero or empty.
A bad row keeps every value that fits, so conditions on its key or time still find it.

A field that `add` may not add makes its row bad. Rescuing it would have hidden that a token or the limit is wrong.
A write that would be refused anyway, or would pass the limit, adds no column at all.

## Cost to strict writes

Thread CPU in ns for each row of seven columns, for conversion alone. Both builds ran in one JVM, in turns, on a loaded machine. Each pair is one run's medians.

| Write | First version | Final |
|---|---|---|
| JSON, 10 rows | 702→727, 477→543, 491→525 | 408→422, 395→434, 410→421 |
| JSON, 50,000 | 407→416, 483→493, 582→586 | 404→372, 367→392, 361→362 |
| Arrow, 10 | 285→319, 263→305, 226→255 | 189→204, 183→211, 190→208 |
| Arrow, 50,000 | 106→120, 119→145, 111→128 | 91→99, 110→114, 104→108 |

Separate JVMs varied by 25%, and showed nothing. Large Arrow writes were about 16% slower at first. Locals in the loop over columns, together with not hashing a key that equals the last, made that 7%; those two were not timed apart.
Skipping the rescue steps for plain rows made it 5%. The goal of no loss is missed by about 5 ns for each Arrow row and 0.2 µs for each write. The rows all had one key, which favours the saved hash.

Rows are checked together, as before, and one by one only after that has failed. In one run of 50,000 rows, an unknown field in every row cost 650 ns a row, a bad value in every tenth 668, epoch times 445, and nanoseconds with quoted longs 576.

## Found by the property tests

A bad Arrow row with a damaged dictionary index threw an internal error while it was printed as JSON. It is now refused as malformed.
