# A body of over 32 MiB got a broken pipe, and not its 413

**Found by** the check of each limit in the reference. Python's HTTP client sent one byte too many, waited 5 s, and got `BrokenPipeError`.

**Cause:** after its last answer a node shuts its output, and waits 5 s so that the client can finish and read. But a channel without output is never writable, and a node stops reading from a client that does not take its answers. So the body stood still until the close reset the connection. Bodies that fit in the socket's buffers hid this.

**Fix:** a lingering connection is read, and what comes is dropped. A sender too slow to finish in those 5 s is still reset.

**Cost:** a node may read a refused body for up to 5 s.

**Test:** `RefusedBodyTest`, which failed without the fix.

The same check showed that an Arrow array of over 33,554,432 nulls was called malformed. The error now names that limit, as does the reference.
