# A test of thinned history failed at 13:00:00

`test_engines_read_and_expire_thinned_history` writes until a compaction has been joined, and gave up after 30 versions. It failed once in a full run, on a busy machine.

**A wrong guess.** I thought that a starved node had put its upkeep off, and let patient nodes ignore their CPU there. Beside 16 spinning processes the table got the same single compaction in 14 versions with that change and without it, so I dropped it.

**The likely cause.** The store showed two compactions, which is the usual number. One is joined only if it comes third or fourth in a run of four versions, and the first version of each ten-minute slot is kept as it is. The second compaction's file was dated 13:00:00. I did not see the table's history, so this is not proven.

The test now allows 70 versions, or about six compactions. It still ends at the first that is joined.
