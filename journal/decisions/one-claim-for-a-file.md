# One claim decides which command loads a file

**The problem,** found by the check of the importer's fixes. Three races doubled rows, and each command exited with 0:

- Two runs of `firth write` with copies of one file both asked, and then both noted it.
- A write passed its check while an import of the same file was between its last look at the notes and the swap of the head.
- A plain import's commit knew its files only by their whole content, so a longer or shorter copy that came after the plan passed.

All three ask and then act, with nothing that fails if the answer has changed.

**The rule.** Every command takes the same two aliases for a file: that of its content, and the next turn of its first row, which a copy of any length shares. `--new-files` already did. Whoever finds one taken asks all its questions anew. For a table that takes streams, one swapped object, `_claims`, orders the takers. A write's swap carries all its aliases, so they count at once, and become notes afterwards. An import's swap carries only its ID, and its files count as taken while it is open. Among imports the head decides, as before.

| Option, by reasoning | Verdict |
|---|---|
| Put writes' aliases into the record that the head names | The plainest, but it needs a new message to the committer, a rollback rebuilds that record from plans alone, and the head takes one such swap in about two seconds |
| Each side notes first and then looks | Both can lose, and the loser's notes then stop a file that nobody has loaded |
| An object for each turn, put if absent | Writes never contend. But an import of 100,000 files would make as many puts in its commit, and leave them behind. |
| The turn alone, without the aliases | My first idea. A rival takes the next turn before the winner has noted its rows, and both pass. |
| An open import holds its files from its plan on | An import that is open for hours, or forgotten, would stop every write that begins with the same row |
| One swapped object for each table | Chosen. A commit pays three trips to the store whatever its size. A node gathers its waiting claims into one swap, so only nodes contend. |

**Cost.** Each question about aliases reads one more object, and `firth write` asks for its turns and makes two swaps. A write waits while an import that has its first row commits, and fails after two minutes if that import has stopped there. A plain import is now refused at its commit if another file with the same first row came after its plan. `firth import` then plans again and repeats its work, but a job with an `--id` or a separate `commit` must do so itself. During an upgrade, nodes of 0.6.0 only note.

**Tests:** `ClaimsTest` holds each kind of put back in turn while a rival runs on another node. With real commands: `test_import_races.py`, and `test_only_one_of_two_racing_commands_writes_a_file`.
