# What a process that has seen nothing can know of damage

The test of the operator's tools found a dozen ways in which a node acted on an object that it had itself named as damaged, or could have.
Each has a file of its own. They had two causes.

**Knowledge stayed with its finder.** An adoption that saw a head behind its record stopped the table's writes. The collector, a create and a load then read the same head, and passed, as the read knew only counters.

**Nothing compared objects before replacing one.** A new process has no counters, so it believed the first version that it read.

## What we chose

| Option | Verdict |
|---|---|
| Each caller asks the register | What we had. Five of them forgot. |
| A read of a head fails while the register guards it | The check that would clear the finding reads the head too, so it never clears |
| What is proved of a head joins the floor that every read must meet | Chosen. `Evidence` is a table, a bucket and an offset. It is dropped once a head fits, whose counter then stands for it. |
| `Storage` refuses to swap a guarded key | Chosen as well, for swaps of a cached head, which read nothing |
| A marker on the store that every swap reads | One more trip for every commit. Nodes tell each other instead, as they did of manifests. |
| Take metadata with a later deadline as proof of a later head | It would cover engines' commits too. But a backup that is copied back on purpose leaves just the same files, and every table would stop. |

A process compares a head with all its bucket records before it first swaps it, unless it has seen the head move: whoever moved it has done so.
Our first version read the records of the node's own buckets too, and a story in which a move must need no such read failed. An adoption has compared those already.

## Costs

- One read for each bucket that is not its own, once for each process and table, beside the commit's uploads.
- One more trip to give an owner to a bucket whose record has none: after a doubling, or a stop of the whole cluster.
- One more trip for the first write to a bucket that has been idle since its adoption.
- One more request, and no more trips, for a name that does not exist.
- A table whose head is shown to be old can no longer be loaded. Readers used to get the old version.
- The keys of holdings end in a slot. Old keys are still read.

None of these was measured on real processes.

## What came later

[Marks](marks.md) show old heads and bucket records to a process that has seen nothing, and heirs learn [where a log ends](../bugs/last-segment-lost.md).

Files without a checksum [now have one beside them](../bugs/files-without-a-checksum.md).
