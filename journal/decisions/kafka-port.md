# The Kafka port

Kafka clients need a port, broker IDs and a leader for each partition. A bucket may have no owner, or one without that port.

## Choices

- **`serve` opens the port only when asked.** The obvious default, the HTTP port plus two, is the next node's HTTP port wherever nodes share a machine as in 0.3.0. `dev` always opens it.
- **A leader is advice.** Every node serves every partition by forwarding. It answers `NOT_LEADER_OR_FOLLOWER` at most once in 10 s for a connection and partition, and only after another broker has really served it.
  Refusing whenever another node seems to be the owner was not built: two nodes with different views would send a client back and forth. The same rule covers one load balancer, and nodes without the port.
- **A broker's ID is a 30-bit hash of its address.** That needs no state on the store. Among 1,000 nodes two collide with a chance of about 1 in 2,000, and the second is then reached by forwarding.
- **Requests are copied to the heap as they arrive,** so handlers count no references. Answers have a budget of their own, so slow readers take nothing from writers.
- **Metadata has one deadline of 3 s,** and falls back on the owners last seen. The first version gave each table 3 s, 64 at a time. By estimate, 3,000 tables would have taken 19 s, and one request could have had 4,096 reads of the store under way. They are now limited to 256.

## Failover

`python -m measure.consumers pause`, and `kill`: three nodes, 16 buckets, a store at 50-200 ms, and all processes on three cores of a shared machine. Seconds from the fault until the consumer had the next write, in four runs:

| | Paused | Killed |
|---|---|---|
| Java's defaults | 31.1, 31.4, 30.6, 31.0 | 2.1, 2.3, 2.1, 3.4 |
| `request.timeout.ms=5000` | 6.2, 7.6, 8.0, 6.4 | 2.1, 2.3, 2.1, 3.4 |
| librdkafka's defaults | 63.0, 63.5, 63.9, 63.9 | 1.8, 2.2, 2.1, 3.4 |
| `socket.timeout.ms=5000`, `api.version.request.timeout.ms=3000` | 7.4, 7.6, 8.5, 7.1 | 2.1, 2.6, 2.1, 3.4 |

## Tried by hand

- With Fetch served and Produce not yet, Java read, and librdkafka silently read nothing. It uses today's record format only if both are listed.
- Flink 2.1.3's source (connector 4.0.1) read 5,000 rows from 1,024 partitions, each once, from a time up to `latest`.
- Kafka 4.4's topic, config, offset and console consumer tools worked.
- A librdkafka group renewed 12 s tokens by OAUTHBEARER for 45 s, and got all 27 records without an error. A renewed certificate was served.
- Java's OAUTHBEARER was not tried: its stock handler needs jose4j, which was not on the class path.
