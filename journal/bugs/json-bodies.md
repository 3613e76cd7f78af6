# Any token could end a node with one JSON body

**Found by** the test of the guards, on 0.2.0. A robot's token sent 31 MiB of `[{},{},...]` as an import's plan, or as a new table, and a node of 2g exited with `OutOfMemoryError`.

## Cause

Those calls name their table in the body, so the body became a tree before the scope was checked. A tree is up to fifty times the size of its text, and was in no budget.

## Fix

- A handler first checks that the token has the scope on any table. The routes give it no body otherwise, so a handler that forgets has nothing to parse.
- `JsonBodies` measures every such body with a streaming parser, off the loop. It then waits for room, or gets 413 if it can never fit. Small bodies have room of their own. A `written` question is measured too.
- New tables and reports are parsed off the loop. A namespace's properties are handled on it, so those calls may send 1 MiB. One of 27 MB had stalled writes for 12.7 s.

| Option | Verdict |
|---|---|
| A lower limit on the bytes | A real plan of 18 MB swells 7 times, and 3 MB of empty objects take as much |
| Count brackets and commas in the bytes | Jackson also reads UTF-16, which would mislead that |
| Answer 429 when there is no room | Iceberg before 1.10 sends a refused commit again and then deletes its files |

**Cost:** a body of over 4 kB is read twice. The largest plans need a node of about 1g.

**Test:** `JsonBodiesTest`, on every call that takes JSON.
