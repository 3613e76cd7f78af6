# A test of silent nodes failed now and then

**Found by** CI, on a commit that had just passed elsewhere. `test_a_writer_passes_three_silent_nodes_within_a_handoff` saw a silent node get `/buckets`, where it allows only `/health`.

**Cause.** The test was wrong. After its first acknowledgement a writer looks for a better node by itself, and the test paused the nodes at that very moment.
If the pause fell between the dial and the request, a node that had just answered got the request. No client can avoid that.

**Fix.** The test waits until that lookup has been served, and asserts what it did before. The other order is now a test of its own, which forces it:
`test_a_writer_passes_nodes_that_fall_silent_between_a_dial_and_its_request` allows that one request, and the write must still be in time.
