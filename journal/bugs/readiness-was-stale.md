# `/ready` answered from a status that was 0.1 s old

**Found by** CI. Two tests got 503 from a node that had just started, in one run of five.

**Cause.** A whole status is costly, so probes shared one for 100 ms. On an in-memory store, a node with warm code starts faster than that, and the probe got the status from before it had joined. A leaving node could likewise say that it was ready.

**Fix.** The probe asks for readiness alone, which is cheap. Having the tests poll would have hidden it.

**Test.** `HealthTest.aNodeIsReadyAsSoonAsItHasStarted`.
