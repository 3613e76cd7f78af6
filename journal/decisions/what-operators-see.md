# What operators see

**Problem.** In a browser, release 0.3.0 showed a green "1 of 1" after two of three nodes had failed, and an idle table while all its writes were refused. The page added up whoever answered, and drew silence as zero.

## Unknown is not zero

A figure now says whether it is complete. While a member is unreachable or not ready, the lag is a lower bound, as is that of any table whose buckets have not all been reported.

| Question | Options | Choice |
|---|---|---|
| Who remembers a failed node? | The store; the browser; every node | Every node, in memory. It costs no put, and a page that is opened later still sees it. The retired record's `draining` tells a drain from a failure, and is read only for the page. |
| Who keeps a dead node's charts? | The browser; two other nodes | Two nodes, for its 100 busiest tables. An operator opens the page after the alert, when the browser has nothing. A point that covers too few buckets is a gap. |
| Where do idle tables come from? | The list of names, which includes dropped tables; a listing of the catalog | A listing, reused for 50 ms for each table that it found. |

Handoffs and refusals are still lost with the process that counted them, so a drain's own handoff leaves the page with its node.
A chart is lost if its node and both keepers go. The browser test did that by accident in one run of five, when it removed three nodes of four.

## Handoffs that counted several times

A swap of a bucket's record answers with whatever the record then is, so every heir counted the buckets that any had moved. An heir now counts only records with its own nonce.
Our first story restarted the cluster, and passed without the fix, because one heir was done before the others began. With the swaps held back, 16 buckets counted as 48 or 64, and 12 seeds of 12 failed. With the fix, none did.

## Metrics

The histograms are arrays of `LongAdder`, since protocol code does not depend on Prometheus's library. One observation took 13 to 22 ns of CPU on one thread. The stream protocol reads the clock once for a batch. We did not compare whole runs.

The time to be visible is taken for each flush's oldest write, so it costs a write nothing, and overstates the typical write by about half a tick.

Requests to the store are counted by a dynamic proxy. A hand-written wrapper would silently skip a default method that is added to `Store` later.

Debian's Prometheus 2.42 scraped four nodes. `promtool` accepted the configuration, the 15 rules and a node's metrics, and each of the dashboard's queries returned data. Bad rows made `FirthWritesRefused` pending, and pausing the store for 25 s fired `FirthStoreUnreachable` and `FirthWritesInvisible`. We had no Grafana and no Kubernetes.

## What screenshots showed and tests did not

- The gap for a missing owner hid a lag of 26 s behind a green chart. A long lag is now drawn even as a lower bound.
- After an outage, refusals that clients had long since retried filled a phone's screen. Those now stay for a minute.
