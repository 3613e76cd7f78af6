# A manual of under 35,000 words

## The problem

At 99973bc6, `docs/` had 46,358 words (`wc -w`), against a goal of 35,000. [The last rewrite](manual-for-a-newcomer.md) had already removed the history and most of the repetition. What had grown back was true and exact: each fixed bug left a sentence about its corner case. "What a table remembers" had 14 rules, and the page on importing described the encodings of Parquet's pages before it said how to stream a file. About a fifth of the words were for people who change the code: byte layouts, the names of tests and the keys of a report.

## Options

| Option | Verdict |
|---|---|
| Shorten each sentence | Not tried. It made the riddles that the last rewrite had to undo. |
| Delete the exact layouts, since the code has them | Rejected. The simulation's checks and the audit read the store from that description, and share no code with the nodes on purpose. |
| Put the details in subfolders of `docs/` | Rejected. It changes the count and nothing for a reader, and breaks links from the code and the changelog. |
| Keep tasks and promises in the manual, put exact rules in the README of the module that has the code, and delete what an error message says | Chosen |

## What each change gave

These figures leave out `performance.md`, which was rewritten separately.

| Change | Words fewer in `docs/` |
|---|---|
| The stored layouts, to six modules. The manual keeps the conventions and a map. | 5,340 |
| The stand-in's admin calls, the benchmark's report, and the tests of each promise, to their code | 2,300 |
| Rules for input files, overwrites, Kafka's requests and erasures, to their modules or deleted | 3,200 |
| The architecture, without details that its packages' comments have | 190 |
| Small cuts on the other pages | 900 |

**Most of this is a move.** `docs/` lost 11,900 words, and the READMEs gained 10,800, so the project has only 1,100 fewer. The first pass deleted nothing on balance: each moved section left a summary behind, and those summaries were as long as all the cuts. A second pass read the messages of the importer and of erasure, and deleted the rows of tables that only repeated them. A case stayed if a user meets it without an error, as with a skipped file or a lost offset.

The guarantees and the known issues were not shortened. They are 3,700 words, and each line is a promise or a warning.

## What it showed

- In the page on writing, the two examples of an answer had been lost. "Both answer with one of these" led into Flight's example, and a stray `firth table alter` stood in that example's place. The test passed throughout, since every block ran. Running examples does not check that they fit their text.
- The architecture used "tail" and "tick" before it defined them, and named classes only in its last line. Each step of a write and a takeover now names its class.
- The benchmark's README still said that readers poll, where they wait for the next version.
- The manual linked to READMEs that the release archive lacked.

The test of links now covers the modules' READMEs too. The Python client was installed from a `git+file:` URL, with pyarrow already present. No outsider has yet tried to follow the new architecture page.
