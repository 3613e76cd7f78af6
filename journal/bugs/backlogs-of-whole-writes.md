# Writes of several keys missed the 15 s

**Found by** the test of whole writes, where a Python stream waited 19 s while three nodes were cut from each other, and by the seeds below 0, of which 4 in 3,000 failed. The [mark of each round](lost-swap-of-a-round.md) at first made that 4 in 700.

We guessed that rounds by letter were simply too slow. One takes about 3.4 s on a slow store, which would do. The traces showed other causes.

| Cause | Fix | Test |
|---|---|---|
| A share's 7 s ran while it waited behind others of its stream. So a backlog that was moving was sent back, and the round that had named it aborted. | They begin when it is first | `GatheringTest` |
| A share that went by letter was given up after 5 s, which is less than two rounds | It gets 10 s if it has siblings | None of its own |
| A sequencer that had never called an owner asked for its vote directly, and lost 5 s | A letter from a node casts doubt on the way back | Seed 33 of the story of the cut, which is not among its three |
| A repeat that was refused after waiting its turn did not let its follower in. A stream with repeats from before a doubling moved two or three writes a round. | Only a share with siblings refuses for others | `partedRepeatsDoNotBreakAStreamsPipeline` |
| A sequencer that was cut from the store went on taking reports after its bucket was gone | It declines them | `aSequencerThatIsCutFromTheStoreIsLeft` |
| A late request began a vote for a round that had been aborted, and every round failed until that vote timed out | An owner remembers 32 ends, and settles its vote when it is asked for another | `RoundsTest` |

The stories are in `RoundsInTimeStoriesTest`. That of the cut holds for 200 seeds. The real Python stream now waits 10.2 s at most, and waited 13.2 s without the second and third fix. Each is one run on full CPUs.

## A forwarding node jammed

Found by the second test of the core, with no fault. Four HTTP clients sent writes of 8 to 30 MB to a node that did not own their table. It admitted some shares of a write and refused the rest.
The first ones waited at their owner for up to 5 minutes, and kept the forwarder's memory, so that it soon refused every write to the table.

A write that has one share in now gets all in, which may take one write's 32 MiB more than the limit. The shares after a refused one are not sent.
Shares can still be stranded, as by a dead client, so a node that is out of room gives up those that have waited 7 s. That can also hit a live upload on a slow link, which is then sent again.
`ForwardingMemoryTest` and `SlowLinkTest.sharesWhoseSiblingsNeverComeDoNotJamTheNodeThatForwardedThem` show the first and the last. The real run now takes all 80 writes, none in over 7 s.

## What remains

Two seeds failed on the way for other causes: [a node that rejoined too soon](node-rejoined-with-a-stuck-log.md), and [a version that was ahead of the time](slow-first-clock-reading.md).

No story has a node with very little memory, which failed one seed earlier.
