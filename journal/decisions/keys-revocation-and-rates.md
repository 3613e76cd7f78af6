# Keys, revocation and rates

**Problem.** Release 0.3.0 had one secret, read once, and tokens without IDs. Shutting out one stolen robot voided the tokens of the whole fleet. Nodes with different secrets refused each other, and nothing limited what one token wrote.

## Keys

Keys are files in a folder, which is what a mounted Kubernetes Secret is. A JWK Set alone would have been the standard, but a secret is awkward to write as one. The extension states a file's kind, because a public key that is mistaken for a secret lets anyone sign.

During a change, nodes have different folders for a while. We weighed which secret a node should sign its own token with:

| Option | Fault |
|---|---|
| The newest | Nodes that lack it refuse the call |
| The first by name | It works only if operators name their files in order |
| **All of them, in one header** | The header grows, so there are at most eight secrets |

A connection between nodes is closed when its key is removed, since a thief of that key could hold one. We feared that this would fail forwarded writes, so we changed the secret 12 times in a row on three nodes, with a store at 50-200 ms.
Twelve HTTP writers that never retry got 2,628 answers, all 200, and a Python stream ran beside them. The table had exactly the 74,928 acknowledged rows. The median write took 0.28 s and the slowest 2.5 s, on two cores of a busy machine.

`--token-secret-file` is still read once, as it may be a pipe.

A reloaded certificate is tried in a handshake in memory, since its two files do not change at one instant. Bouncy Castle reads PEM public keys and PKCS#1, and adds 11 MB to the release.

## Revocation

The rules are one record on the store. If every node polled it, requests to that key would grow with the cluster. A broadcast alone misses a node that is paused or cut off. Neither was built.

Each node asks one other every 250 ms, at distances 1, 2, 4 and so on. An answer carries the age of the store's last confirmation, and a node whose confirmation is 6 s old reads for itself. So the bound of 10 s does not depend on the network between nodes.
If no node can reach any other, each reads once in 6 s. That is the one case in which the rate grows.

On a manual loop with a store at 200 ms, one seed (`SharedRulesTest`):

| Nodes | Reads of the key in 10 s | Most calls to one node in 10 s | Until every node has a revocation |
|---|---|---|---|
| 2 | 8 | 40 | 0.15 s |
| 30 | 35 | 40 | 0.65 s |
| 1,000 | 35 | 40 | 2.45 s |

A node that reaches neither the store nor a peer keeps its last rules. Refusing every token there would take away the status page during an outage, and such a node can acknowledge no write anyway.

A token without `jti` is known by a hash of its claims. A hash of the whole token would not do: its signature can be spelt in several ways, such as with a trailing `=`.
Revoking a key covers later tokens too by default, so an issuer's fast clock cannot let a stolen one through.

## Rates

A claim in the token could not limit the tokens that are already out, so rates are in the same record. Each node applies the whole rate. A rate for the cluster would need nodes to share usage, which we did not build.

HTTP gets 429. A Flight stream is paused, since a retryable refusal would end a stock client's call. The stream protocol refuses, and cuts asks down to what the rate allows.
At 10 kB/s, 40 kB took 3.2 s from the Java client, which began with a full burst, and 4.0 s over Flight, which followed it.

## Cost of a write's checks

CPU time of one thread, three runs of 3 million calls each:

| Rules | ns |
|---|---|
| None | 36 to 45 |
| 20,000 revocations (709 kB) | 90 to 111 |
| Those, and a rate for each key and namespace | 153 to 180 |
