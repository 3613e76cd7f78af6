# A drain exited with 0 in the middle of a call

**Found** by the tests of the core and of the operator's tools: a large report, a drop or a doubling that reached a leaving node in time got a broken connection.

**Cause.** [The earlier fix](drain-cuts-slow-upload.md) waited only for requests whose bodies were still arriving.

**Fix.** A request counts from its headers to its answer. The node waits up to 10 s for those before it hands its buckets over, and again before it exits, until 23 s have passed. A call of `POST /api/drain` is not counted. We could not show the lead that it had waited for itself.

**Test.** `DrainTest.aCallThatIsBeingWorkedOnIsAnsweredBeforeTheNodeLeaves`.

**Cost.** A drain takes as long as its slowest call, within those limits.

## Calls that outlast the drain

Those got a broken connection, which was listed as open. They are now answered at 23 s with 503, also if their bodies are still arriving, or if the drain itself is late.
A POST to the catalog gets 500 with `CommitStateUnknownException`, since on 503 older Iceberg clients send a commit again and then delete its files.
Waiting longer was not built: the process has 25 s.

**Test.** `DrainTest.callsThatOutlastADrainAreToldThatTheirOutcomeIsUnknown`, with a read, a commit and half a write. It fails without the fix.
