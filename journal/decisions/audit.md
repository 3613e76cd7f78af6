# A second checker that shares nothing

## The problem

The simulation and `firth bench` were written beside the nodes, and bench writes through our own client. A promise that all three
misread the same way would pass everywhere. So `audit/` was written from the requirements and the manual, without reading the
implementation, in another language and with stock clients.

## Choices

- **Record, then judge.** Clients only append events. A kept record can be judged again after the checker changes, and the checks are tested
  on a record of 40 events, with one planted mistake at a time.
- **Lateness is proved, not estimated.** Bench times a write until a reader has it. Python on a busy machine is too slow for that, so here a write is
  late only if a load *began* over 10 s after its acknowledgement and lacked it. The figure is thus a lower bound, short by about the gap between loads.
  A separate check fails if no load is answered for 10 s.
- **Versions are read as they appear.** With a grace of 20 s and compaction every few seconds, reading them afterwards would find the files gone.
- **A run says what it reached**, and fails if it never saw a compaction, an expiry, a rebalancing and so on.

## What it found

All runs were on a machine with a load of 40 to 100 on 32 cores.

Other rows under an ID a few seconds old were answered as a duplicate, where the manual promised `id_reused`. In the first full run that was
55 of about 570 tries. The first short run showed it only after handoffs, so that looked like the whole cause. Splitting the count by epoch
showed 22 after a handoff, and 33 at the same owner, all on the table whose schema was changing. Once both were fixed, the unchanged check
passed on seeds 1 and 2, with 935 reused IDs refused.

## Mistakes of its own

- In the first run PyIceberg never connected, and the errors were retried as if a node were down. The counts of what was reached showed no scans and no schema
  changes. `REQUESTS_CA_BUNDLE` was set, and overrides PyIceberg's `ssl.cabundle`.
- Seed 2 reported that no node would load a table for 22 s. The record showed that nobody had asked: the import was over and three pollers had stopped,
  while the fourth still waited on a paused node. Pollers now stop together. The check was left as it was.

## A repeat that the owner never saw

The first audits with a flood broke P3, once in about 5,900 refusals by a forwarding node. On one Flight stream the node refused a new write, and then a repeat of an old one.
The third write named the repeat as the one that it followed. The owner knew that ID from long ago, and took the third ahead of the first.

The owner already guarded against this, but only for repeats that reached it. Now any node that turns a share back remembers its ID, and turns back what follows it.
The alternative was a stream that sends nothing for a bucket until the write before is answered, which would end pipelining. The simulation had not found this in 200,000 seeds.
A test of one node now makes it happen.

## Our own clients, after all

At first the audit left out Firth's clients, to stay independent. But only the Java client speaks the stream protocol from outside, and two
mistakes had lived in the clients that no stock writer could meet: a repeat given to Java's `write` let later writes overtake, and both clients refused a renamed
column's former name. Both were found by reading. Now each client runs in a small program that makes only public calls, and the same checks judge it.
Repeats went from 3% of a stream to 20%.

To see that this can fail, it was run with `--flood` on the release before those fixes. In 150 s it found 5 broken orders and 1,154 good writes refused.

On the fixed code one Python write waited 13.0 s while a node was paused, when no other writer waited 7. A bad row makes that client look the schema up, and the writes behind it wait.
The lookup gave a silent node 4 s and then doubled that, and here each node has two addresses, which would explain 12 s. It now starts at 2 s.

## A request that outlived its sender

The first run on separate VMs reported four writes in a table that they had not been sent to. Each had been sent to a node 0.2 to 1.5 s after it was
cut off, and given up 2.5 s later. The table was then dropped and created again, 25 s after the cut, which is when TCP's seventh retransmission is due. The manual
says that an HTTP write goes to whichever table has the name when it arrives. So the record was wrong to end a try when its client hung up.

Giving an unanswered try no end would have hidden a real leak from an old table's log into a new one. So the check is unchanged, and that table's writers no longer hang up:
they turn to another node, but wait for the first answer too. With the same seed and faults the run then passed, and one request into the 20 s cut was acknowledged after 36 s.

## Cuts that only separate machines made

On one machine a node is cut from all its peers or from the whole store. Those cuts passed on separate VMs too, so five partial ones were tried, and two broke a time limit.
Split two against two, every node has a peer that reaches it, so none is frozen. Cut from one of two store machines, a node's heartbeats went on landing, and it gave up 9.5 s
after the cut, by the rule of 8 s without a commit. The takeover ended 1.4 s later, so that rule cannot keep 10 s. [Partial cuts](partial-cuts.md) has the remedies.

## A Python writer's 16.6 s

In one flooded run, a Python writer's last answer came 16.6 s after a storm. Its patience doubled with each timeout, up to a minute, so we guessed that it had sat on a silent node,
and capped that at 7 s plus the time to send the write. A flat cap was not taken, as a large write on a slow link would then never finish.

The guess came before the evidence, and the record does not support it: all four nodes were answering, and the writer's 400 open writes were accepted piecemeal while others got `overloaded`.
The same seed then passed, but at a load of 10 and not 50. The cap stays, since a minute's patience could break the 15 s by itself. The cause is still open.
