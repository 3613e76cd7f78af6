# A fleet's first month

The features for fleets were tried on two nodes with TLS and tokens, on two cores of a busy machine: over HTTP, stock Flight, and both clients.
Most cases that found a fault came from reading the code for what it assumed.

## Fixed

| Fault | Cause | Fix |
|---|---|---|
| Both spools confirmed writes that never arrived | They appended to an open file that had been deleted: by a restore of the folder, or by a second writer. That one got in because a program that reads its own spool, as a backup does, loses its POSIX lock. | Before and after each append, take the lock again and check that the path still names the file. `flock` would have kept the lock, but Java has none, and it does not help with a restore. |
| Where a table adds or rescues, `b"hello"` became `"aGVsbG8="`, `"abcd"` three bytes, a local time UTC, and 2^53 + 1 its neighbour | Clients send misfits as JSON, which has no types, so the node found nothing wrong | Such a value is printed inside an object, which makes its row bad |
| A second `revoke`, with `--issued-before`, let a revoked token write | A rule replaced the earlier one | Rules are joined |
| A rescued write of dicts, retried once the table was strict, got `invalid` though it was in the table | The client refused it without asking | It has the node compare it first |
| gzip without its header got 200 from a table that rescues rows. 100 rows became three scraps, and used up their ID. | Each stretch between newlines was a bad row | A body with the magic number of gzip or zstd is refused |

At first, bytes in a string column stayed base64 where a table adds fields. It made string columns for bytes, so marking them would have refused every later write of that field.
Marking unknown fields too would change a retry's text when its column is added or dropped. So both clients now refuse a write that would add a field of bytes, times or decimals, and say to add the column.
They do so even where bad rows are rescued, and first have the node compare the write, so that a retry stays a duplicate. Bytes in a string column are then marked in every table.
A way for clients to tell a new field's type would be kinder, and was not built.

The smaller faults are in the README.

## Held

- Every cut of two gzip members, or two zstd frames, was refused, except at a boundary. So were doubled and mislabelled bodies, on a strict table.
- 37 writes by JSON, Flight, dicts and Arrow were retried across up to eight changes of columns, rules and buckets. The table had 111 rows, three for each.
- Protobuf's nested, repeated, map, enum, oneof and unknown fields read back right.
- syslog-ng delivered 1,000 of 1,000 lines without IDs. A Node.js program delivered 1,000 of 1,000 gzipped protobuf messages, in order.
- A robot's token wrote no other robot's row or ID, by bad rows, quoted IDs or no ID, and added no column without `evolve`. Revoking it ended its open Flight stream.
- Five very expanding bodies, eight of each at once, took a node of 1200m to 724 MiB, and it stayed healthy.
- Both spools refused writes at a limit on file size, and delivered all that they had confirmed.
