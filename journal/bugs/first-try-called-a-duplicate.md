# A write that was sent once was called a duplicate

The check of the record killed an owner under HTTP writers. The forwarding node sent their shares again, and passed on the new owner's "duplicate". It also showed in a doubling, on streams, and in the test of cuts, where a share can reach its owner twice by letter.

The log did not say which sending of a write it held. The first fix had the forwarding node answer 503 whenever it had sent a share twice. That could not serve streams, where a refusal sends every later write back too, and it missed the copies that its route had not counted.

Now the log keeps half of each share's ticket, and a node gives a ticket to any share that it forwards without one. An owner that finds the same ticket gives the answer that was lost: the first epoch and offset, and no duplicate.
The Java client keeps its tickets through retries, so its own retries are no duplicates either.

An owner has those details for about a minute. Without them a forwarding node still answers 503 to a lone write that it has sent twice, and a stream is told "duplicate". A node holds a share for only seconds, so that takes a sender that tries again itself, or a long pause.

At first a doubling dropped the details, and the Java client drew new tickets as it split its writes again, so a lost answer and then a doubling still gave "duplicate". Reading found that.
Both halves now inherit the details, marked with their N as digests are, and the lost answer names the bucket of the first try. All tickets of one Java write share their logged half.
Keeping that half for life, beside the digest, would about double what a digest takes, and could give no offset. We did not build it.
In a doubling without a lost answer the node has the first answers, and reports those rows as new; no test shows that part.

That answer at first carried the old epoch with the *new* owner's URL, and `firth bench` rightly reported two nodes acknowledging in one epoch. The heir does not know the old URL, and a client should not go there, so it now says `-`, which every released client ignores.
The bench's check passes over that one value, and the simulation has gained the same check.

Cost: a log entry's epoch now has 32 bits, and a write's details take 48 bytes, not 40. One in four billion true duplicates is called new.

Tests: `FirstTryStoriesTest`, `SessionDoublingTest.aWriteThatIsSplitAgainIsStillTheSameSending`.
