# Refused clients shut other nodes out

**Found by** reading, in the work on [connections in trouble](../decisions/connections-in-trouble.md). A node that is full lets 256 more connections wait to say who they are. With those taken by clients, another node's new link was closed at once.

**Cause:** nodes and clients share a port, and one lobby served both.

| Option | Verdict |
|---|---|
| Close the lobby's oldest for each newcomer | Not built. In a storm of TLS handshakes, none would stay long enough to finish. |
| Give a client's seat away when the lobby is full | Not built. A flood without tokens would evict good clients. |
| A port for nodes | Not built. Every deployment would have to change. |
| A second lobby for the members' addresses | Chosen |

**Fix:** a node that is half full resolves its members' URLs, and keeps 256 more places for connections from those addresses. They must still prove that they are nodes.

**Cost:** such a node looks up every member's name when the roster changes.

**Test:** `ConnectionLimitTest.aNodeGetsInThoughRefusedClientsFillTheLobby`. Without the fix its link is reset.

**Left:** a node whose connections come from another address than its URL's, as behind NAT, or from one that the crowd shares, is no better off. And with a limit of under 8,192 open files, the store's pools can still run short.
