# Faults on real processes

The simulation has its own model of a client. The fault suite runs the real one, over real sockets,
and nearly all that it found was in how a sender decides that a node is no longer worth waiting for.
No run lost, doubled, altered or reordered a row, including those on a machine so starved that
writes waited two minutes. Every failure below is of a time limit.

## How faults are made

Faults are workloads, so that one checker judges them all. A cut is a TCP relay that holds bytes and
closes nothing. Firewall rules would be truer, but need root and Linux. A relay that closed its
connections would be easier on Firth, since a sender learns of that at once. The relay tells nodes
from clients by the protocol that they upgrade to, and cannot tell which node is calling, so a cut
is of connections *to* a node.

## Found and fixed

| Symptom | Cause | Fix |
|---|---|---|
| With nodes cut off from an owner, writes waited the whole 20 s cut | A share that timed out in forwarding was only ever tried through another forwarder | The client opens a connection to the owner for it |
| With an owner cut off from the store, writes waited 18 s | It still relayed other owners' acks, so clients trusted it for 15 s | The same bypass, and 6 s in place of 15 |
| The same fault, 26 s, mostly on quiet tables | As its rows aged the node answered "overloaded", which clients take as a sign of life | A node whose heartbeats do not land answers "unavailable": 12 s |
| The remaining 12 s | From reading the code: those refusals kept forwarding links open, with older shares hanging on them | They no longer count as a sign of life. Not yet timed on a quiet machine. |
| With an owner cut off from both clients and nodes, writes waited the whole cut: 24 s | It still reached the store, and its heartbeats were all that anyone judged it by | Nodes freeze one that none of them can reach: 7.8 s |

The third was at first put down to the busy machine. The timeline gave it away: the longest wait
grew by a second each second, and ended exactly when the cut did.

## Results

One run each, at 4.5 MB/s, on a machine busy with other work. In the runs marked *starved* the nodes
waited longer for a core than they ran. Waits leave out the time in which the store or every node
was down.

| Workload | Faults | Longest to be visible | Longest refusal | Verdict |
|---|---|---|---|---|
| `one-node` | 30 | 6.5 s | 7.8 s | Held |
| `one-node` on MinIO, no added latency (starved) | 30 | 7.0 s | 7.2 s | Held |
| `store` | 12 | 3.4 s | 4.0 s | Held |
| `cuts`, after the last fix (starved) | 18 | 7.0 s | 7.7 s | Held |
| `rolling-restart`, one round (starved) | 1 | 3.8 s | 5.1 s | Held |
| `overload`: 600 MB/s offered, 342 taken (starved) | | 3.3 s | 1.5 s | Held |
| `second-failure` (starved) | 32 | 11.8 s | 13.1 s | P1 broke in one pair of 16 |
| `many-nodes`, one round (starved) | 5 | 30.8 s, with the outage | 17.8 s | P1 and P6 broke after all nodes were killed |

The last two were run once more, side by side, after two changes: nodes that nobody can reach are frozen at once, and so is a restarted node's predecessor.

| Workload | Faults | Longest to be visible | Longest refusal | Verdict |
|---|---|---|---|---|
| `second-failure` | 32 | 7.8 s | 9.7 s | Held |
| `many-nodes`, four rounds (starved) | 20 | 13.0 s | 14.3 s | P1 broke for some writes after all nodes were killed, and an import that began then failed |

## On a quieter machine

Most of the 7.8 s was the machine. With eight cores to itself, the same code refused for at most 5.3 s in `one-node`, and typically 4.2. That is about 2.2 s to
notice, 1 to 1.9 s for the takeover, and 0.8 s for the new owner to be found and to log the write.

| Change | Longest refusal in `one-node` |
|---|---|
| None | 5.3 s |
| A rescue's commit skips the committer's pace; a route looks for a new owner after 1.2 s, not 2 | 6.9 s, on a machine that had become busier |
| The client's and the JIT's changes in [overload.md](../decisions/overload.md) | 5.2 s |

So they bought nothing that one run can show. Two kinds of case then made up the waits over 5 s:

- **A pause of 2.2 s**, whose node wakes as it is frozen, commits what it had in hand, and makes its heirs encode their rescue again. A woken node now holds its commits until a heartbeat
  lands, and does not take its own pause for its committer's silence. The first change alone left 5.2 and 5.6 s on a busy machine. With both, on a quiet one, the five such pauses took 3.9 to 4.9 s.
- **A fault just after the balancer had given the node buckets**: 4.8, 5.1 and 5.8 s in that same run. Those buckets are in neither its log nor its checkpoint, so they waited until it was retired.
  Any heir that has read the sealed log now reassigns them as soon as a write asks.

Declaring death sooner than 1.5 s would shorten every case, and we did not, as cold and starved nodes already come near that. A node that is cut off from its peers is slower to find: a forward
must time out, and then every witness's ping, 2 s each. Shorter limits there would save about 1.3 s, still miss the aim, and risk freezing nodes that are only busy.

`many-nodes` found one more fault that had nothing to do with CPU. A committer that had lost the store kept saying that it was at work, so owners gave it 2.5 s and
more, and then its deputy the same: 10.2 s when both were cut off. Such a node now refuses offers once its heartbeats stop landing. A story fails without that.

The restart of every node is in [cold-start.md](../decisions/cold-start.md), and the slow link in [overload.md](../decisions/overload.md).
