# Bundles begin on a common beat, and close their owners' segments

This replaces the pace of bundles in [group commit](group-commit.md).

## The problem

In [0.6.0](../runs/where-the-time-went-in-0.6.md) a gateway's write took 0.9 s on small machines that were 43% idle, where the store allows 0.25 s. Three waits were chosen: a bundle gathered for up to 400 ms, its parts waited for the slowest owner's open segment, and a large write first asked for credit. Gathering also made bursts, so the slowest put was a large one.

A robot's write paid too. Its offset is known only once the bundles before it in its log are decided, and those take the slowest of 15 puts. That was 160 to 190 ms of its 440 to 700.

## How the options were measured

One cell of 16 machines with 2 vCPUs took 428 MB/s, half of it from gateways, on a store as slow as S3. The build logged each write's stages, and eight sets of switches took turns of 8 s, so that all met the same machines. Each had four turns, and those with a move in them are left out. There were two such runs, with no faults, and their rows were not checked. [The final runs](../runs/a-cell-with-shorter-waits.md) have both.

Medians are in ms, for writes of many owners and of one key. "Used" is the nodes' machines, whose noise is about two points.

| First run | Gateways | Robots | Gateways' p99 | Segments a second | Bundles | Used |
|---|---|---|---|---|---|---|
| As 0.6.0 | 746 | 439 | 1,246 | 242 | 51 | 48.5% |
| Bundles gather for 100 ms, segments up to 1 MiB, and neither asks nor lone senders linger | 474 | 345 | 788 | 256 | 87 | 50.8% |
| A beat of 120 ms in place of that gathering | 533 | 355 | 833 | 263 | 81 | 49.2% |
| And a beat's parts are logged together, last in a segment that then closes | 534 | 333 | 1,147 | 264 | 80 | 49.8% |
| And stream threads nap for only 6 ms | 500 | 314 | 1,017 | 267 | 79 | 52.2% |
| That, with segments every 40 ms | 509 | 310 | 838 | 350 | 82 | 52.4% |
| That, with segments and **beats every 60 ms** | **419** | **294** | 801 | 275 | 99 | 53.6% |

| Second run, in which gateways keep their credit | Gateways | Robots | Gateways' p99 | Segments a second | Bundles | Used |
|---|---|---|---|---|---|---|
| Beats of 60 ms with parts together, and naps as in 0.6.0 | 432 | 309 | 830 | 271 | 94 | 48.5% |
| **Naps of at most 15 ms (chosen)** | **410** | **296** | 881 | 277 | 93 | 51.4% |
| Naps of 6 ms | 436 | 299 | 2,090 | 275 | 91 | 52.5% |
| As chosen, but parts are logged as they come | 565 | 420 | 1,367 | 221 | 87 | 58.0% |
| No beat, no gathering of any kind | 442 | 339 | 791 | 263 | 99 | 52.5% |
| As chosen, but busy nodes pass over no beats | 415 | 297 | 652 | 273 | 98 | 49.8% |
| As chosen, but parts are awaited for only 30 ms | 402 | 289 | 745 | 323 | 94 | 51.5% |
| **As chosen, at the pace of a cluster of 64 nodes or more** | 509 | 352 | 956 | 150 | 76 | 48.9% |

The fourth row had two turns in which its machines were unusually busy, and its other turn had 464 and 353 ms. So its gain is overstated there.

## What each change gained by itself

| Change | Gateways | Robots | Cost |
|---|---|---|---|
| Bundles go every 60 ms, not every 400 | 160 ms of gathering, 60 of a smaller put, and 45 of open segment | 70 ms | Nearly twice as many bundles |
| An owner logs a beat's parts together, and closes the segment | 25 ms | 45 ms less behind bundles | 5% more segments |
| The client keeps its window between a gateway's writes | 20 ms | | None |
| A sender that writes seldom does not linger, nor does an ask | 5 ms | 10 ms, and more on a busy node | Not measurable here |
| Shorter naps on a thread that reads gateways' writes | 20 ms | 13 ms | Up to three points of the machine |

## The decision

- **Beats** fall at multiples of 60 ms on the cluster's clock. A coordinator with an idle log does not wait for one. One that is short of CPU passes over beats, for as long as it has its senders linger.
- **An owner** knows from the proposals which parts will come. It keeps its segment open for them, for at most 60 ms, then logs them all and closes it. Robots' writes of that beat lie before them, and so wait only for the bundles of the beat before.
- **From 48 nodes the beat is longer,** up to 120 ms, as logs already gather by the cluster's size. At the full rate 70 logs would make about 1,200 puts a second where they made 400, at about $220 a month for each node of two cores. This is still a rule by size, which we would like to be rid of.

Nothing that is stored or sent changes, and safety rests on none of it: a part could always come late.

## Wrong guesses

- **That a longer beat would serve robots.** By arithmetic, they are behind no undecided bundle if beats are as far apart as a bundle is slower than a put. But a beat of 120 ms doubles the parts in one segment, and the hot bucket's owner then puts 5 MB. That owner was the last to vote in half of all bundles.
- **That the window faded too fast.** I first made it fade slowly, and every write over 1 MiB still asked. The client threw the window away with its lane, which a gateway empties between most writes.

## Not built

| Option | Why |
|---|---|
| Several proposals in flight | Waiting behind one is 1 to 2 ms of a typical write. In the slowest 1% it is 360 to 860 ms, but then an owner is silent or starved, and a second proposal would wait for it too. |
| Offsets at the commit, so that robots pass undecided parts | Offsets must be in the log before they are acknowledged, so each gateway would wait for a second put: 200 ms more, to save robots 35. |
| Parts that count as if they lay some segments later | The same trade, one for one |
| Offsets with the vote | It saves 22 ms, but they hold only if other coordinators' earlier bundles commit, which the vote cannot know. |
| Rows with the proposal | It saves 13 ms, and one repeated ID would abort a whole bundle. |

## What stands in the way

Of a gateway's 410 ms, 255 are the slowest of 15 puts and 23 the segments before it. The store's 50 to 200 ms alone make that 190, and the rest is the hot owner's 4 MB on a connection of 50 MB/s. Two puts side by side for large segments would save about 30 ms, at more puts. Seven messages between busy machines are 75 ms, and the beat is 34.
