# Clients send a write whole

## The problem

The Java client split a write by bucket, tied the shares together, paced them so that they arrived within seconds of each other, split them again after a doubling and joined them to be compared.
HTTP and Flight had their own copies of the last two. With a coordinator that splits the write, none of that is needed. What remains is order: owners keep it only along one chain of tickets, and a write of several buckets overlaps every chain of its table.

## Order between the two kinds of write

| Option | Verdict |
|---|---|
| Send every write through a coordinator | One chain, and no rule. But a robot's write would pay for a second node, and one client could fill only one node |
| A spread write waits for the bucket lanes to drain, and all later writes join its lane until that is empty | The first plan. Under steady load the lane is never empty, so one spread write or one doubling would send a busy client through one node for good |
| Later writes of one bucket wait for the spread lane to drain | A gateway whose writes sometimes have one bucket would stop for a round trip at each |
| **Later writes join while a truly spread write is unfinished. After that they wait once for the lane to drain** | Chosen. It has no threshold |

This was settled by reasoning, and the rivals were not timed. The price is up to two waits of one acknowledgement around a lone spread write among writes of one bucket.

A doubling needs nothing of its own. A write that is told `stale_table` becomes spread, and the table's unanswered writes follow it to the coordinator. They draw new tickets, since a ticket that one bucket has taken would let a write pass its predecessors in another.

## Older clients

Release 0.3.0 marks the shares of a split write, so those are refused and its other writes go on. Release 0.2.0 marks nothing, and a second share would now get `id_reused` after the first was written.
It does send the least number of buckets under which a share is alone. That shows every split when N is a power of two. For other N its writes are all refused, since half a write is worse than an upgrade.

Both old clients were run against three new nodes, with 1, 2 and 30 keys on 16 and 12 buckets. Only the writes of one key were taken, but for 0.2.0 on 12 buckets, and no refused write left a row.

## What changed for tests

Several tests made a "begun" write by sending part of it under its ID, and expected the whole to be finished. A digest is now of the whole write, so that is `id_reused`, and they say so.
Others expected `written` to be false in every bucket without rows. It is true in the ID's home.

## A check on real nodes

A Java client and a Python writer wrote 58,080 rows to one table of 16 buckets for 25 s, mostly one key at a time, with a write of 20 keys in every 200 and every 50.
The table was doubled and one of three nodes was killed meanwhile. Every row was there once, and every key's rows were in order.
