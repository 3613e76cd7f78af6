# One budget for the heap

Each user of a node's heap had a limit of its own, set where it was used. A node of 1200m [ran out of heap](../runs/followers-and-kafka-as-a-newcomer.md#everything-at-once) when several were full at once.
Listing them gave more than three heaps. Conversions, flushes and the decoded files of a partitioned table were in no budget at all.

## Options

| Option | Verdict |
|---|---|
| Fixed shares that add up to one heap | Not built. Every documented limit would fall to about a quarter. A node of 1200m could take no write of 32 MiB, and the write path of a large node would shrink. |
| Refuse work by the heap's measured use | Not built. The figure includes garbage: in one run young collections left 436 MiB, and the only full one 208. |
| Keep the limits, add up what is in use, and admit large work only while the sum fits | Chosen. A node with one kind of work keeps what it had. |

`MemoryUse` lists the users and their limits, which are unchanged. `HeapBudget` adds them up. It reads the counters that the users already kept, so a small write costs nothing more.
Direct memory is still divided outright, since those shares fit.

## Rules

| Work of over 1 MiB | May bring the sum to | Past that |
|---|---|---|
| A request's body, a conversion | 85% of the heap less 96 MiB: 65% at 1200m, 82% at 8g | Refused as `overloaded` |
| A follower's read | 15% of the heap less. For 2 s after a write was refused, it leaves the room to that. | Refused as `overloaded` |
| A call, a merge, an imported file's footer | The same | Waits. After 1 s it reserves its room, and 10 s later it starts in any case. |
| A flush, a takeover | Anything | Only counted, since they free memory |

Two exceptions prevent starvation. Any work is admitted while little else is under way, or full caches would shut the largest write out for good.
And a merge must start in the end, because the writes that fill the heap may be paused until it is done.

The files of a partitioned flush are now decoded within a limit of their own. Before, 76 followers' files took turns, and each waited in memory for its siblings.

## What the dumps and runs found

- **A JSON string of 32 MB was held about five times.** The parser's fast path gave up within eight bytes of the body's end, which is where the value of a one-row write ends. Typed JSON never used it.
  Both now copy the bytes. A string that must still be decoded, such as one in a column of another type, counts as eight bytes for each character.
- **A Flight batch of 32 MB that compressed to 24 was refused on every try,** also on an idle node. Its buffer began at four times the compressed size, which a node of 1200m can never grant. It now begins at 32 MiB at most.

The changes were not measured apart. [The runs](../runs/largest-inputs-on-a-small-node.md) have the figures.

## Left open

- Caches and connections are counted, but do not shrink. Their limits alone come to more than a heap, so a node that fills all of them at once can still run out. No run did that. [Caches now shrink](../bugs/limits-summed-past-the-heap.md).
- The sizes of work are estimates. Checking an imported page may take a quarter of the heap, and counts only as twice its stored size.
- A very large call on a stuck table keeps its memory, so other large calls wait for it. On a small node, large writes and reads are now refused meanwhile too. Freeing it would take a commit that can be parsed again, which is no small change.
- Neither `fleet` nor followers that catch up were timed. Only writes of over 1 MiB, or a third of that if a node converts them, can meet a new refusal.
