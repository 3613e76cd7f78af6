# A write that was sent once was called a duplicate

The check of the record killed an owner under HTTP writers. The forwarding node sent their shares again, and passed on the new owner's "duplicate". It also showed in a doubling.

After a lost answer the node cannot tell its own first try from its sender's, as the log does not say who sent a share. Calling it new could be as wrong. So it answers 503, and the sender's retry is a true duplicate.
That costs such a write one more trip in a handoff. In a doubling the node has the first answers, and reports those rows as new; no test shows that part.

Open: on a stream, `duplicate` can still stem from a node's own second try. A refusal there would send every later write back too, and both clients would retry and report the same.

Test: `FirstTryStoriesTest`.
