# Files of earlier releases were doubled, or stopped a job

**Found by** the tests of upgrades, and the check of [the importer's fixes](three-commands-knew-a-file-in-three-ways.md).

| Case | Cause |
|---|---|
| A gzip file that 0.5.0 loaded was loaded again, packed anew or unpacked | That release kept only samples of the packed bytes |
| So was a copy, under another ignored `name=value` folder, of a file that 0.6.0 loaded | Its aliases have the old folder in them |
| A symbolic link that 0.6.0 loaded stopped every run, if its target lay under other folders | Only the target's path was asked for, and it looked as if the target had been loaded |
| A new `log.csv` stopped a job whose table had had an unrelated `log.csv.gz` | The name was all that 0.5.0 left, and the rule held for every release |

**Wrong guess.** The first two had been given up because the table lacks the hashes. But a nightly job usually still finds the loaded files themselves.

**Fix.** This release leaves an alias of the path of each such file. `EarlierFiles` takes the loaded files that lack one, reads their starts, and treats their aliases as the table's. The plan then carries up to 2,000 files' aliases, so the table learns them for all three commands, and later nights read no more. A link passes if the table has its rows under the link's own folders. Failing that, it stops the job only if the table has them under the target's, or if both give one column different values. The rule for an unpacked name holds only where the path's alias is missing.

| Option, by reasoning | Verdict |
|---|---|
| Pack each new file as the old one may have been, and ask for that | The header has a time and a name, and packers differ |
| Ask under every folder that the table's plans name | Finding those plans reads the outcome of every import that the cluster has had, each night |
| Compare each night, and store nothing | 100,000 old files would cost 12 GB of reads every night |

**Cost.** Until the table has learnt them, a run that has new files reads 128 KB of each such old file.

**What remains.** The old file may have left the job's places before a run of this release saw it. For gzip of 0.5.0 no fix is then possible: the table has digests of some packed bytes, a length and a path, and a renamed copy in another packing shares none of them. Refusing in doubt would refuse every new text. For an ignored folder the second option above would work, and was not built. Both are expected to fail in `RepeatsTest`. A new `log.csv` still stops a job if an earlier release loaded a `log.csv.gz` that has gone, since it may truly be that file.

**Tests,** in `test_import_identity.py`: `test_a_copy_of_what_an_earlier_release_loaded_stops_the_job`, `test_a_link_that_an_earlier_release_loaded_does_not_stop_the_job` and `test_new_rows_load_under_the_name_of_an_unpacked_file`.
