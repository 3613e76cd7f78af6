# The fleet with gateways, on 70 small machines

## The question

Does `fleet-night` keep every promise on at most 70 two-core nodes, through a pause of 30 s, a killed committer and seven killed nodes?

One machine cannot say. Its 32 cores are full with six nodes, so a gateway's write there has at most six owners. On 70 nodes it has about 55, and the calls of bundles grow with the square of that.
The simulation says that the protocol's own waits fit, but its costs cannot stand for gateways, as it samples writes and calls do not shrink with them.
By arithmetic the nodes make about 200,000 calls a second, which with the network's own work might fill them.
