# A drain cut off a slow upload

Found by the test of the operator's tools. A write that took 10 s to send got a broken connection, and the node exited with 0.

**Cause.** The node left after its notice, whatever was still arriving.

**Fix.** After the notice, and before it hands its buckets over, it waits until the requests that are arriving then have been answered.
It does not wait for later ones, or steady traffic would always hold it to the limit.

**Cost.** A stalled sender delays a drain by 10 s, which leaves 10 of its 25 s for the handoff. An upload that needs longer is still cut off.

**Test.** `DrainTest`.
