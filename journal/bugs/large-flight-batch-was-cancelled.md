# A Flight batch of over 65 MiB ended its stream with CANCELLED

**Found by** the test of a new user's path. The manual lists `RESOURCE_EXHAUSTED`. The sender saw a reset with no reason, which invites a retry.

**Cause.** The limit was left to gRPC, which resets the stream at the sight of the length.

**Fix.** The node follows the messages' lengths itself, which admitting uploads needed anyway. It keeps such a message from gRPC, sends the results of the batches before it, and closes the call with the status and the size. The refusal is counted.

**Test:** `FlightTest.namesTheSizeOfABatchThatIsTooLargeToReadAfterTheResultsBeforeIt`.
