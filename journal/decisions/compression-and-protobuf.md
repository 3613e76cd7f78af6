# Compression and protobuf

## Problem

JSON cost a robot 11 times the bytes of gzipped JSON, and protobuf got 415. With gzip, the same 6,000 rows take 90 kB on the link in place of 945.

## Compression

A body is expanded whole, into a buffer that doubles and is charged to the node's memory for bodies before each step. Parsing as a stream was not built, since a write may be converted several times.

gRPC would expand a message itself, outside that budget. So the decompressors given to it only mark the message, and the node expands it.
The JDK's gzip reader ends silently at a later member with a damaged header, which would acknowledge a part of a write. Commons Compress refuses that.

## Protobuf

This was [replaced](protobuf-straight-to-rows.md) after 0.4.0.

The library parses each message, which is then printed as JSON and read like any other row. A decoder straight to rows would be faster, but would repeat the rules for types, rescue and new columns, and protobuf's own for merged and packed fields. It was not built.
The library's own printer drops unknown fields, so it is not used. A parsed message can be far larger than its bytes, hence the limit of 1 MiB.

Thread CPU in ns a row, in one run on a loaded machine. Plain JSON took 370 to 590.

| Rows in the write | gzip JSON | zstd JSON | Protobuf |
|---|---|---|---|
| 10 | 1,072 | 1,950 | 1,690 |
| 50,000 | 676 | 596 | 1,562 |

## Memory

One node of 1200m got 32 requests at once of each of 19 kinds, and 16 gzipped Flight batches of 30 MiB. Among them were 1 GiB of zeros, 32 MiB of `{}`, a row of 2.9 million unknown fields,
32 million empty messages, messages of half a million empty ones, and an unknown Arrow string of 60 MiB. It stayed up with no error in its log, and peaked at 759 MiB.
Of 32 bodies that expand to 32 MiB it reads about two, and answers 429 to the rest. The slowest, messages of 250,000 unknown fields each, took 19 s.
