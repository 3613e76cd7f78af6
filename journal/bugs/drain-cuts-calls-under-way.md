# A drain exited with 0 in the middle of a call

**Found** by the tests of the core and of the operator's tools: a large report, a drop or a doubling that reached a leaving node in time got a broken connection.

**Cause.** [The earlier fix](drain-cuts-slow-upload.md) waited only for requests whose bodies were still arriving.

**Fix.** A request counts from its headers to its answer. The node waits up to 10 s for those before it hands its buckets over, and again before it exits, until 23 s have passed. A call of `POST /api/drain` is not counted. We could not show the lead that it had waited for itself.

**Test.** `DrainTest.aCallThatIsBeingWorkedOnIsAnsweredBeforeTheNodeLeaves`.

**Cost.** A drain takes as long as its slowest call, within those limits. A call that outlasts them is still cut.
