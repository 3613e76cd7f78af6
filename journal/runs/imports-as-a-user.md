# The imports of 0.4.0, tried as a user would

They were tried from the manual alone, on `firth dev` with three nodes and a store latency of 5-20 ms, at commit 4ec0042f.
PyIceberg read the results, except those of the saved forms, which `firth scan` read. Everything shared three cores, so there are no timings.

## What held

| Tried | Result |
|---|---|
| `--new-files` on a growing folder, through a link and with a changed file; `--replace` and `--replace-partitions`; rollbacks, one of them between a plan and its commit; a replace over streamed rows | As the manual says |
| 123,000 rows with about 0.3% bad ones in 7 parts: CSV with LF, CRLF, semicolons, gzip and UTF-16, JSON Lines plain and in gzip, and Parquet. Each had a folder column, `--skip-lines`, `--skip-column`, `--nanos truncate` and `--ignore-case`. | Every good row once and unchanged, and the right file and line for every bad one |
| Nine rounds of two racing `--new-files` imports from the store, one with a node killed | Each of 1,240,000 rows once. The loser of a race fails, and the next run aborts it. |
| Four rounds of two racing replaces | All rows of one, and none of the other |
| An importer killed after 4 of 13 parts, resumed, stopped by a bad row, and resumed with that file mended and another added | Each of 2,100,000 rows once |
| A replace killed after 6 of 13 parts | The old rows until it was resumed, then the new |
| The importer's first node killed after 12 of 30 parts | It went on through the second, up to a planted bad row |
| 68 forms of one CSV file as people save it, with `--schema`, `--skip-column` and `--max-bad-rows` | None misread. Serial dates, units in cells and full-width digits became bad rows, and four forms were refused with their cause. |

The races also killed importers after a random 1.5-3.5 s, which on those cores was before they had planned. That proved nothing, so the later kills waited for parts to be won.

## What was fixed

- **Doubled rows.** From Python, `plan(table, ["d/a"], new_files=True)` and then `["d/a", "d/c"]` loaded `d/a` twice. A relative path names no file, so each list counted as one new input.
  Such a plan is now refused unless it has a `fingerprint`. Taking any string for a file would have made inputs such as `"part-0"` clash between unrelated imports.
- **Files left out for ever.** `--new-files --id nightly` succeeded on the second night, and loaded nothing. It now fails if there are new files. A repeat with none still succeeds.
- **An unwanted column was loaded.** `--skip-column 'secret col'` kept `Secret Col` and said nothing, as did a misspelt name. The option now follows `--ignore-case`, and a name that matches nothing gets a note.
  That is no refusal, since the column may first appear after the sample, and the user would then have no way to leave it out.
- **No way out was named.** After a replace or a rollback, the first command with `--append` finds its committed import and adds nothing. That keeps retries safe. The note and the manual now say to give a new `--id`.

## What is left

- A large file that is split among parts can rarely be mended, since the parts before its bad row are usually done. In the run of 30 parts, 26 were lost to the abort.
- A `--replace` that was refused for having no rows stays open, and stops later nights until it is aborted.
- The `text` of a bad Parquet row shows stored values: a decimal as raw bytes, and a date as a number.
- A plan that mixes absolute and relative paths is guarded only for the absolute ones, and `s3a://` and `s3://` name different files.
  Mended later: `new_files` without a `fingerprint` refuses such a plan, and `s3a` and `s3n` count as `s3`. Other plans may use text as labels, so there it is a term in the guarantees.

## Review of a changed test

`CommitChecksTest.readsOfLargeInputsAreRefusedOnceTheyFillTheirRoom` gained a delay of 5 s on reads of a plan's inputs. Its sizes and assertions are the same.
Without the delay only one of its four reads is refused, as they no longer all overlap. With it, the test failed for each of three faults put into `Records.inputs`:
twice the room (no refusals), half the room (three), and room that is never given back (the last read is refused). It is as strict as before.
