# Clients wrote to another cluster, or to a new table

The test of the clients started a staging node at a stopped node's address, and 7 to 9 of 24 writes were acknowledged there. Any node at a remembered address was trusted.

Answers now carry a tag, which a client shows at every address that it has learned. It names where the store is, and the incarnation that gave it. A node refuses it unless both are of its own store.

| Option | Why not alone |
|---|---|
| An ID on the store | A copy has it |
| The incarnation that answered | A copy that was made later has its record |
| The store's place | Two deployments can both call theirs `http://store:9000` |
| The incarnation that was named at that address | Exact, but acknowledgements name owners only by URL, and a client whose one URL is down would be stranded by a rolling restart |

A copy that goes by the very same endpoint, bucket and prefix still passed, until [nodes told each other whom they know](client-accepts-a-copy.md).
Nodes of one cluster that spell the endpoint differently refuse each other's tags, and clients then reach some of them only by forwarding.

The same test dropped and created a table while a Python writer opened its stream, which named the table only by name. The stream now names its UUID.

Tests: `ClusterTagTest`; `OutcomesTest.everyRequestToALearnedAddressNamesItsCluster`; `test_python_endings.py`: `test_a_learned_address_is_used_only_if_its_node_knows_the_clusters_tag`, `test_a_stream_does_not_open_on_a_new_table_of_the_name`.
