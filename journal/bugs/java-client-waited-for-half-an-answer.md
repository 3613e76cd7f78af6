# The Java client waited for ever for the rest of an answer

**Found by** the test of the clients. A link failed for 3 s amid an answer, without a reset. A spool never dialled again, and a follower's `poll` of one second had not returned after 150.

**Cause.** The JDK's timeout of a request ends with the answer's headers. The follower's check of `/health` went over another connection, which worked.

**Fix.** Every call fails, and is tried again, once its answer has begun and then stood still for 6 s. That doubles with the call's other timeouts. A deadline for the whole answer would break slow links.

**Test:** `ApiTest.anAnswerThatStopsHalfwayIsAskedForAgain`.
