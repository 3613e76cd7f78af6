# Knowing when a table's file is garbage

## The problem

Each commit leaves three small objects, and lost swaps leave more. Age proves nothing, because a paused committer may wake and commit what it
uploaded a day ago. Following every expired snapshot down to its files would cost about as much as the commits did.

## Options

1. List everything, read every manifest, delete the difference. The work grows with the table, and it cannot tell a compacted file from a flush
   that is still to be committed.
2. Treat the files of unreachable manifests as candidates. This looked right on paper and is not: the manifest of a *lost* swap lists a flush
   that its owner will offer again. A test now tells that story.
3. Put a deadline in each metadata object's name, and have expiry leave a note of what it let go.

## What we chose

Option 3. A name holds the last head counter at which the object may be committed, so a listing and one head decide Firth's own
metadata, winners and losers alike. The same rule fences compaction: raising the counter stops every rewrite under way, with no call to
anybody. Data files are only ever suspected through a note, which names versions that really were committed. A snapshot whose
child kept all its manifests needs neither a note nor a read, and on a streaming table that is about seven in eight.

What is unreachable goes into a trash record with a due time, so the grace period starts when the last version went, and a
crash at any step only repeats work.

Over 50,000 commits with a grace period of two hours, the table held 10,274 metadata objects at commit 10,000 and 10,305 at the end. Collection
adds about 0.35 gets and 0.5 ms to a commit (on a busy machine). In a profile, the largest part of that was reading Avro files.

## What we got wrong

A test expected a merged manifest to be gone two grace periods after its last version. Its deadline was still 250 commits away and the table had
gone idle, so it first needed the collector to raise the counter. That is as designed, but a merged manifest can outlive the rest by a few
minutes or passes.

We first measured ageing with a grace period of one minute. It took four minutes, most of it sweeping: a sweep's cost follows the
retained versions, not the garbage, so a very short grace period is costly.
