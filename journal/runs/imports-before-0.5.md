# The reproductions on imports, and a worker's rate

All ran once at ba5fd2f4, on three cores that other tests shared.

| Reproductions | Held |
|---|---|
| 0.4.0's changed values, false statistics, dropped or doubled rows, and stuck nights | 30 of 30, and so did their 30 controls |
| The nightly import's gaps in 0.3.0 | 8 of 10 |
| Earlier faults of commits, statistics and misread files | 29 of 30 |

The three others rely on what 0.5.0 changes on purpose. Each held once it was adapted.

- **Two report parts without a count of rows.** A worker whose source has ended early sends the same request, so a node must [refuse both or neither](../bugs/import-short-part.md). The copies say `uncounted`. One also reports hollow files from pyarrow, whose pages [a node now decodes](../bugs/import-unchecked-pages.md), so its copy marks them as Firth's. Its 18,620 files were then copied once each, in 46 s.
- **One imports nanoseconds by `--schema 'ts long'` alone.** It asks only that some way works, and `--nanos long` does, which is the way that 0.4.0's manual gave. A job whose `long` counts milliseconds gives the same command and the same kind of file, and [must be refused](../bugs/import-lookalike-types.md).

## The rate

25 TB in eight hours asks 4.3 MB/s of each of 200 workers. `python -m measure.imports parquet` had one worker import 9.5 GB of real Parquet on one core, three times.

| | Runs |
|---|---|
| MB for each CPU second | 155, 140, 155 |
| MB/s | 134, 129, 143 |

That is 30 times the need. [200 workers with hollow files](../decisions/statistics-from-pages.md#cost) measured the nodes' side. No run has had 200 workers and real bytes together.
