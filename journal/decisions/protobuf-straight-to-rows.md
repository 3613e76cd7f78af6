# Protobuf goes straight to rows

Protobuf was [read as JSON](compression-and-protobuf.md). That [changed values](../bugs/protobuf-changed-values.md), [lost some](../bugs/protobuf-unreadable-values.md), and could [end a node](../bugs/protobuf-message-out-of-heap.md).

| Option | Verdict |
|---|---|
| Print typed JSON | Not built. It keeps the library's parser, which cuts integers and takes the memory. Text could no longer fill a time or a decimal. |
| Parse with the library's `UnknownFieldSet` | Not built. It loses the order of fields, which decides a oneof. |
| Parse with the library's `CodedInputStream` into a small tree, and encode that | Chosen. The encoder shares JSON's builders and its rules for text, and Arrow's rules for numbers. |

Only a rescued value is still printed as JSON. A test compares the parser's merging of repeated mentions, oneofs and groups with the library's.
On 2,000 random nested rows, one run on a loaded machine took 6.8 µs of CPU a row, where 0.4.0 took 9.9.

## Retries across the upgrade

A table remembers the digest of the rows that it stored. If 0.4.0 changed a value or a path, the same bytes now give other rows, or none. The retry would get `id_reused` or `invalid`, and a sender that mends the write and gives it a new ID would double it.

So `FirstTries`, which already reads a refused retry under each of the table's former rules, also reads it with 0.4.0's faults. `LegacyReading` switches them on for one conversion, whose rows are only compared. It is a scoped value, because a parameter would have passed through a dozen classes.

**Cost:** a refused write whose ID is used is converted twice as often. At first nothing recorded which release had stored an ID, so [other rows passed for a duplicate](../bugs/duplicate-by-the-old-reading.md).

The same 8,100 random and damaged writes were converted by 0.4.0 and by the legacy reading. At first 71 differed: the new encoder checked all of a map's keys before its values, and so gave a bad row another reason. Then two differed, in overlong varints. Now none does, and `FormatsAgreeTest` holds 0.4.0's checksum of them all.
