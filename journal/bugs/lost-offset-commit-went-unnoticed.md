# The loss of a group's last commits went unnoticed

**Known from** [the design of groups](../decisions/consumer-groups.md), and shown by the test of Kafka and followers. The store lost a group's last put as its coordinator died, and an answered offset of 20 went back to 10.

**Cause:** the mark that shows such a loss was raised by a timer, up to 5 s after the answer.

**Fix:** each swap raises the mark before anything is answered. The timer is deleted. The two puts cannot run side by side, because a mark that is ahead of its record means damage.

**Cost:** a commit or a step of a rebalance takes one more trip to the store, and a busy group makes twice the puts. A commit that changes nothing still makes none.

**Test:** `CommittedOffsetsTest.theLossOfACoordinatorsLastCommitIsNoticed`.
