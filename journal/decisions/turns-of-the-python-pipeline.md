# The Python client takes a burst of writes in turns

## The problem

A write of 20 small rows cost the Python client 300 to 460 µs as dicts, and 130 to 230 as Arrow. Timed alone, all its steps add up to about 60 and 20 µs. The rest was threads waking each other. Each call of pyarrow lets go of the interpreter's lock, so the pipeline's thread and then the stream's woke for every single write, on other cores, and rang, polled and sent for it.

## What was tried

One writer sent 12,000 writes to one node. These are µs of the whole process for each write, in turn with the old client on a busy machine.

| Change | Dicts, old | Dicts | Arrow, old | Arrow |
|---|---|---|---|---|
| Take all waiting events before sending | 354, 462 | 398, 437 | 182, 193 | 182, 185 |
| And after two turns within 2 ms, sleep 2 ms | 363, 353, 374 | 198, 204, 257 | 205, 212, 208 | 128, 125, 109 |
| **The same with 5 ms** | 338, 302, 240 | 180, 177, 146 | 133, 178, 233 | 112, 113, 90 |
| And skip two calls of pyarrow for a small batch | 355, 496, 663 | 227, 250, 203 | 179, 194, 319 | 111, 121, 127 |

The first gained nothing alone, as there never was a second event waiting. The last was not told from noise, and it would have let a table whose columns share one buffer pass the check of size. I left it out.

## The choice

Turns of 5 ms, which is how long Python lets any thread keep the lock anyway. A turn sends first and sleeps afterwards, so a writer that waits for each answer, or writes under 200 times a second, is not delayed. In a burst, a write and its answer each wait up to 5 ms, beside a put of 50 to 200.

That saves about 42% for dicts and 37% for Arrow. The goal of half is missed. Two thirds of what is left is in the caller's thread, spread over some forty calls.

## A wrong guess

I began by looking for slow conversion. It is a sixth of the cost.
