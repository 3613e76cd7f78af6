# Both limits broke while the store lost requests

**Found by** the check of the clients' record. With a quarter of all requests unanswered, or 70% refused, writes waited and rows stayed invisible for 23 to 31 s, and nodes that were all alike deposed each other.
**It is fixed for lost requests. For refused ones it is much rarer, and still open.**

## Cause

Every part of a node took a slow request for a sign of its own fault or a peer's, and began again elsewhere. Under random loss the other place is no better, so each of those added a second wait to the first.

What tells loss from a full link or a stalled machine is that a *later* try succeeds first. `Losses` counts that, and is the one thing that all those parts now ask.

## What each step gave

Simulated seeds, with a quarter of the requests unanswered for 30 s.

| Change | Slowest row | Seeds over 10 s |
|---|---|---|
| None. Only one request in ten earns a copy, so the rest wait out 5 s. | 31 s | 8 of 8 |
| A copy that overtakes its request earns two, and more may be out | 21 s | 9 of 30 |
| An heir waits longer for a node that answers | 14 s | 3 of 30 |
| The losses are remembered for 5 s. A running average had dipped now and then, and one dip in one heir froze a node. | 9 s | 0 of 30 |
| The same, on other code and more seeds, with witnesses that have losses not counting | 16 s | Over 14 of 200 |
| A table is not called stuck because two trial puts hung | 13.7 s | 11 of 200 |
| Copies go at an even pace | 12.7 s | 4 of 200 |
| A node does not give up its commits for a late heartbeat | 15 s | 11 of 600 |
| A slow committer is left to finish | 12.8 s | 5 of 600 |
| A swap of the head reads before its first copy only. A copy that needs a read and a put is lost 44% of the time. | 12.6 s | 2 of 1,000 |
| Copies go on until the first try is given up. In both misses one put was lost six times, which was the most that could be out, and then waited for the rest of 5 s. | 7.7 s | 0 of 2,000 |

We took the fourth row for success, and wrote it up so. It was the luck of 30 seeds, as the next unrelated change showed.

With 70% refused, all 30 seeds took 11 to 29 s. A swap of the head read the object before each further try, so both had to get through, which one try in eleven did. It now reads only while its put is still out.
With that and the steps above, 45 of 600 seeds are over 10 s, and the slowest takes 13.7 s.

## What is left

With 70% refused, 34 of 400 seeds are over 10 s, and the slowest takes 13.9 s. Of the five that we traced, four had no takeover and no change of committer. In the slowest, a node's heartbeats were refused for so long that it was frozen.
A row waits for its file, for the commit that is under way, and for its own, which makes five steps in turn. Most take the slowest of several requests, and a request needs 3.3 tries on average, 0.3 s apart. No number of tries bounds that.

We tried a back-off of at most 100 ms in place of 400. Then none of 400 seeds missed, and the slowest took 8.6 s. We did not keep it: a store that refuses is asking for fewer requests, and this would send it twice as many.
The story's store refuses the same share whatever it is sent, so it cannot show that harm.

## Tests and cost

In `TimeLimitStoriesTest`, the test with a quarter unanswered requires 1,000 seeds to be in time. With most refused, one test guards what was gained, and the one that wants every seed in time is expected to fail. See also `SparingSwapTest`.

A node that fails in part while the store is losing requests is replaced 4 or 5 s later, or when the losses end. A request that hangs may hold twelve connections, where it held three. The budget for all copies is as it was.
In two seeds of the scenario `store-stall`, twelve in place of six made rows no later and took no more connections. The longest wait for an acknowledgement rose by 0.4 and 0.7 s.
