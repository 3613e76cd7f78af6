# Behind a balancer, a Python writer waited out a paused node again and again

**Found by** the test of the clients. With one of three nodes paused behind a balancer that picks a node for each request, some of 48 writers waited over 20 s.

**Cause.** The client raced only its `/health` requests, and then trusted the connection. A new stream needed a lookup of the owners, from the third failure on a look at the table, and an upgrade.
Each that met the paused node cost 2 s and a backoff of up to 2 s, and then all began again.

**Fix.** Two waits are gone.
- The lookup only chooses a node, and any node passes writes on. If it fails, the stream opens anyway.
- Upgrades are raced as dials are. One that has no answer after the head start is joined by another, and the first answer wins. An upgrade writes nothing, so the spare ones are just closed.

Racing the lookups too was rejected: they read the store, and a slow cluster would get four times as many.

**Test:** `test_a_writer_behind_a_balancer_passes_a_paused_node_within_a_handoff`, for nine missed upgrades (26 s before, 4.6 s now) and nine missed lookups.

**Cost:** where `/health` answers and upgrades hang, a writer holds up to 30 connections for 15 s.
