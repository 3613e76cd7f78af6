# How the clients send rows that do not fit

## Problem

Encoded rows and Arrow batches cannot carry a value of the wrong type, so the clients sent such writes as plain JSON over HTTP. That had two faults:

- JSON has no times, UUIDs or bytes. A UUID for a `string` column is refused on a strict table, and was stored as text on one that rescues. A first fix wrapped four known cases in an object, by the schema that the client had last seen. It missed times and UUIDs as text, map keys, and new fields of UUIDs or NaN.
- An HTTP write has no place in the stream's order, so each went alone: 3 to 5 a second.

## Options

| Option | Verdict |
|---|---|
| Wrap more cases | Not built. The list has no end, and the client's schema may be out of date. |
| Rescue in the clients | Not built. The node's work would be written three times, and retries are compared byte for byte. |
| A call that returns the converted rows, for the client to send | Not built. It costs a round trip for each write, and three times the bytes. |
| Every value names its type, and the write goes on the stream | Chosen. It is a mode of the node's JSON reader, so adding, rescuing and retries are shared. |

The label is inside the string, so it works for a map's keys too. Java's printer needs no schema at all. Python's needs one only to tell a list of pairs from a map, so its typed writes name their revision and are converted again if it changes.

Each client has a test that crosses about 80 values with about 30 column types, and requires the same verdict and the same bytes on both paths.
Two strict rules changed to match: Python no longer takes a `str` for a `fixed` column, and Java takes a `BigInteger` for any integer or decimal column that holds it.

## Rate

5,000 writes of one row with one rescued field, two nodes, a store of 50 to 200 ms, all on three cores of a shared machine. Writes a second, in the order run:

| | Python | Java |
|---|---|---|
| First version | 2,632; 4,613; 7,108 | 4,492; **68**; 3,356 |
| Final | The same code | 5,711 to 14,093 in nine runs. Encoded writes of two keys, between them, had 7,228 to 15,042. |

In the first version a typed share that found others waiting was started by a new task on the stream thread. That thread naps for about 30 ms after each light turn, so once a queue had formed it drained at 33 a second.
The queue's own loop now converts each share when it is first in line. No test showed this; only the measurement did.

Both clients also looked the table up before every such write, which is a read of the store. Python now waits to be turned back, and Java looks in the background every 5 s.
