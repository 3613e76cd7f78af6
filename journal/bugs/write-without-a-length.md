# A write without a length was acknowledged as empty

**Found by** the test of the clients, on 0.2.0. A POST with rows but no `Content-Length` got 200 and wrote nothing.

**Cause:** HTTP gives such a request no body, and an empty write is valid.

**Fix:** a write that has neither a length nor chunks gets 400, and its connection is closed. `Content-Length: 0` is still an empty write. Other calls either take no body or refuse an empty one.

**Test:** `HttpTest.refusesAWriteThatDoesNotSayWhereItsBodyEnds`.
