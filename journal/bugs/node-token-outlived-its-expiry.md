# A node's token outlived its expiry

The test of the guards found that a connection made with a node's token went on working after the token had expired, against the manual.
A node's `Caller` had no expiry, so that links between nodes could stay open.

It now has one, so a client's stream that was opened with such a token is refused like any other.
A link between nodes is closed at the expiry instead: a forwarding node would pass `unauthenticated` on to its clients, for whom that is final. It dials again with a new token.

Cost: each link breaks once a day, and what was under way on it is sent again.

Test: `NodeTokenTest`.
