# `firth import status` printed a worker's control characters

**Found by** the test of guards, on 0.4.0. A token with `import` reported a failure whose text cleared an operator's screen and left a forged status.

**Cause:** `firth status` removed control characters from senders' text, but this command did not.

**Fix.** Both use one function, which puts a space for each. A message of several lines is therefore shown on one.

**Test:** `ImportTextTest`.
