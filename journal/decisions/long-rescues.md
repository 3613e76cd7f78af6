# Leaving a long rescue to one heir

## The problem

An heir waited a fixed turn for each heir before it, and then started on the table whatever those were doing. Three heirs so made 600,000 puts to rescue 200,000 files.
That adds load just when the cluster is short of a node. In the simulation, all three heirs of a write of 35,000 files wrote it too.

## Options

| Option | Verdict |
|---|---|
| Longer turns | An heir that is stuck would break the 10 s for every ordinary table |
| Wait for as long as the heir is well | A node can be well and its rescue stuck, on one key or on a call to the committer |
| Repeat the claim on a timer | The same: it shows that the loop runs, and not that the rescue does |
| Work the turn out from the rescue's size | The number of files is known only once the rows are read and partitioned, which is the work to be saved |
| **The heir says so when it has stored another file or piece, at most once a round** | Chosen |

An ordinary rescue has one piece of at most eight files. It sends no such word, and its turns are as they were.

The commit at the end stores no file, and grows with their number. So after its last word an heir is given as long as it has worked, and at least a turn.
To start again would take that long anyway, so a stuck heir costs at most that time again. One that is suspected loses the table at once, to one other heir and not to all.
An heir whose try has failed says nothing more of the table, or its endless tries would keep the others away. No story reaches that case: the simulated store never refuses a put for good.

`LongRescueStoriesTest` now sees one heir write the files, and one more if the first dies. We have not repeated the 200,000 files on real processes.
