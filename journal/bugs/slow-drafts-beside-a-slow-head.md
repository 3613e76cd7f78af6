# Rows missed the 10 s where a table's head and its drafts were slow

**Found by** `CostsTest`, in the scenario `slow-keys`, when [even flushes](../decisions/even-flushes.md) redrew its seed. Rows of a light table took 10.05 s to be visible. Seed 11 took 10.3 s.

**Wrong guess.** Sections now count less memory, so we thought that more tables were skipping ticks. The table skipped none, and the failure stayed without that change.

**Cause.** An eighth of all keys take 1.4 to 2.4 s, and this table's head was one. A row then waits for the commit under way, and for its own. Each is an upload of several files and then a swap. An upload is [drafted again](../decisions/slow-metadata-folder.md) after 0.65 s, at most twice. Here the two uploads took 2.2 and 1.4 s, on top of swaps of 2.4 and 1.9 s. Part of each 0.65 s is a trip for a hedge to the same key, which cannot help when the key is what is slow.

**Fix.** A node that knows of slow parts of the store leaves that trip out. A commit may have four drafts.

| Slowest row, seeds 0 to 11 | Mean | Worst |
|---|---|---|
| Before even flushes | 8.6 s | 9.4 s |
| With them | 8.9 s | **10.3 s** |
| With the fix | 8.2 s | 9.7 s |

The two parts of the fix were not measured apart. **The margin is still thin:** a slow head alone allows 7.4 s, so another redraw can fail.

**Cost.** More drafts while keys are slow, within the same budget of hedges.

**Test.** `CostsTest.writesGetRoundSlowKeysThatLieOnEveryProcessOfTheStore`, unchanged, which failed without the fix.

## Sooner still

Later changes redrew the scenario twice more, and each time a row took just over 10 s. Where parts of the store are known to be slow, a commit is now drafted again after 0.25 s, which no sound put takes, and not after 0.45 s. In seeds 0 to 23 of `slow-keys-hidden` the slowest row went from 8.4 s on average and **10.4 and 10.7 s** at worst, to 8.2 s and 9.2 s.
