# Repeats from before several doublings waited up to 48 s in a cut

Found by `python -m audit --seed 1 --cuts` at b305f959, on eight cores of which two were shared. Once a table had gone from 1 to 16 buckets or more,
Flight waited up to 48 s, HTTP 35 s and Python 21 s. A Python write to a table that was never doubled waited 15 s, which is not explained.

Cause: a node joined a repeat's shares and sent them again once for each doubling, and in a cut each trip goes by letter. The audit's stock writers
turn to another node after 2.5 s, and start again. One HTTP repeat timed out 13 times in a row. Flight's tries were answered, mostly in 3 to 7 s, on streams that it had left.
The simulation did not show it, as its client does the joining itself.

Fix, in part: `PartedShares` skips each count of buckets under which the refused shares have the same rows. A write to k buckets takes at most k trips. Owners check as before.

Still open: a write of many keys takes a trip for each doubling, and so does any parted write of the Java client. An owner would have to name the first try's count in its refusal.
Even then two trips can outlast 2.5 s: some new writes did in this run.

One run with the fix, on six cores that a build shared: Flight 19.6 s, HTTP 15.1 s, Python 19.5 s and Java 21.2 s. All but HTTP's were in a cut that began in a doubling.
That run also reported 54 shares placed under 4 buckets after the doubling to 8 had been answered, in `store-other`, and two gaps of 11 s in which no load of a table was answered. The gaps are not explained. The first is a [doubling that was answered early](doubling-answered-early.md).

Test: `PartedSharesTest`, which counts trips to mock owners. Its case of many keys and six doublings is expected to fail.
