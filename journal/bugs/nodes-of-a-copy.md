# A node on a copy of the store was taken for a peer of the original

**Found by** the test of the operator's tools, on 0.2.0. One node was started on a copy of a running cluster, and sent nothing. The original gave it buckets, and then lacked 20 of 40
acknowledged rows. A drop through that node dropped and purged the original's table. The test of the core suspected the same of any other cluster's node at a dead committer's address.

## Cause

A peer was whatever answered at an address. A probe named an incarnation, but the copy knows all of those. The original then took the copy's roster from its probes.

## Fix

As a connection between nodes opens, each end names its incarnation, and the other looks for that record on its own store (`Kin`). A node that was started on the copy has none on the original.
Both ends must look: the copy does have the records of the original's nodes. The check is in the upgrade of the connection, so no call and no forwarded share can miss it.
It also keeps earlier releases out, since they name nothing.

| Option | Verdict |
|---|---|
| A cluster ID on the store | The copy has it too |
| The store's endpoint and prefix | One store has many endpoints, and a copy may take over the name |
| A fresh nonce through the store for each connection | Also survives a copy back over a running original. But it costs a put, and a node that cannot put could not reach its witnesses. |
| An incarnation in every call | Some twenty kinds of call, and the next would forget it |

**Cost:** one read of the store when a node first meets an incarnation that is not yet on its roster. A node that is cut from the store cannot meet such a one.
A process that asks whether its own address is taken waits 1.1 s for the answer, where it waited 0.7 s.

**Tests:** `OtherStoreTest`.

**Not covered:** a copy that is written back over the original while nodes run on both.
