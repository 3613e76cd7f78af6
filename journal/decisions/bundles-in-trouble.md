# Keeping the 15 s for bundles

## The problem

[Bundles](bundles.md) kept the 15 s worse than rounds had. `SeedsTest` excused one seed, 2 of 61 runs with all nodes cut apart missed it, and on real nodes a split with a kill missed it in four runs of four (15.1 to 24.5 s).

I had blamed the client's lookup after `stale_table`, and planned to let a coordinator split such writes and to send offsets with the vote. **Both guesses were wrong, and neither was built.**
I had read two traces. This time I ran 1,468 seeds with writes of several keys, of which 8 missed, and printed each late write's life on one line. The lookup cost under a second wherever it showed.

## What the traces showed

- **Letters kept each other going.** A coordinator wrote letters to any node that was in doubt, for whatever reason, and a node that got a letter doubted its sender. After a split of 1.5 s, letters went on for 4 s more. Two seeds used letters with no fault of the network at all.
- **Aborts gained nothing.** A vote that was 1.5 s late aborted the bundle and all behind it. Their writes then needed the same owner again.
- **Handoffs followed each other.** A write of many keys waits for the move of any bucket. In one seed the balancer moved four sets of buckets in a row, while writes still waited from the first. A table's first doubling did not wait for the writers of an earlier takeover.
- **By letter, a wasted proposal cost two seconds.** The write's pause began when the answer came, so the next proposal left without it. Three in a row were wasted on buckets that were not adopted yet, or whose record had to be read again.

## What was changed

Each row adds to those above it. The split is a new story: five nodes, two cut from three, four gateways, and a kill or a doubling. It gives the median of 24 runs' longest waits, among those that kept the limit.

| Change | Seeds that miss the 15 s | Split and kill | Split and doubling |
|---|---|---|---|
| None | 8 of 1,468 | 11.2 s | 13 miss; 14.4 s |
| Letters only after a call of one's own has gone unanswered. A silent call is sent again by letter, and fails only if the owner seems dead. A proposal by letter waits for adoptions and lookups, and its pause runs from its start. | 0 of 1,500, the slowest 12.8 s | 10.9 s | 4 miss; 11.8 s |
| Moves that can wait, and all doublings, wait for 3 s without a handoff or a late write. A node that has answered no probe for 2 s gets letters at once. Waiting for one slow proposal is not being backed up. | 0 of 1,500, the slowest 11.2 s | 9.5 s | 0 miss; 9.7 s |

The changes within a row were not measured apart. Of 4,500 further seeds none missed the 15 s. One missed the 10 s, when three of four nodes failed in turn. Another had missed it after the second row, and was not traced.
On real nodes the split with a kill then held three times of three, with 10.1, 11.0 and 14.4 s, on cores that were 96% busy.

## What that broke

With all three nodes cut apart and a store of 200 ms, 9 of 24 runs now missed. Bundles lived through the start of the cut, and so were often undecided for over 4 s, after which an owner took no more.
That limit is now the 6.5 s that holds for invisible rows, which left 1 of 48. A node that had passed a write on by letter gave up after 10 s, just before the answer came. It now waits 15 s, which left 1 of 200.
Last, a coordinator stood still while it asked for room by letter. It now goes on proposing, and 400 of 400 hold.

A proposal can now arrive twice, so an owner gives the same promise to both. A late copy can reserve IDs for a bundle that is over. That ends when the owner learns that the coordinator's record has passed the bundle.

The checker had a fault too. It took the closing of a dropped table's buckets for a handoff, and so marked their open bundles as committed.

## A lost call that nobody sent again

[Recorded clients](../runs/clients-through-cuts.md) then waited 18 s when random links were cut for 0.5 to 4 s, over and over. A story with such cuts missed the limit in 12 of 24 runs.
I had sent a call again only if probes did not reach its owner either. When the cut had healed by then, the call stayed lost for 5 s, and its reservation held up every later part of the table.
A call is now sent again unless the link is still answering earlier ones. That leaves 1 of 24, with a median of 10.1 s.

## Not done

Of 10,000 further seeds at c8d530bd, -9861 misses the 15 s, which was not traced, and -7991 found [a hidden abort](../bugs/abort-in-a-damaged-segment.md).

A node that is full still moves buckets at once. On a machine where all nodes are starved, that moved buckets 18 to 64 times in one run, and each move stalls the table's gateways.
