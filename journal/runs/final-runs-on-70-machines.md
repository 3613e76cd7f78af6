# `fleet-night` on 70 machines, for release 0.6.0

## The question

[Twelve runs](a-steady-store-on-70-machines.md) missed both limits, although one cell alone kept them at a higher load for each node. With five cells the planner made about 800 handovers in a run. Does it move so much because it cannot see what coordinating a gateway's write costs? That work goes with 4 or 16 of a table's 64 buckets, and is counted as the node's overhead. And do the limits hold once it sees that, or once it holds still?

One machine cannot tell, as the cost of coordinating is mostly the network's. The variants run in turn on the same machines, since the hosts' crowding decided the earlier runs.
