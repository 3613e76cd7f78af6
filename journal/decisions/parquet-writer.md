# A Parquet writer of our own

## The problem

Every byte that a node takes becomes Parquet, in files from 2 kB to 32 MB, hundreds a second. Prototypes made before this project
put Iceberg's generic writer at 43 MB/s a core on events (15 in 250 kB files), parquet-java's column writers at 210, and pages assembled
directly at 223. On frames the three gave 242, 1,063 and 3,149. The direct prototype had no nulls, no nesting and no dictionary overflow.

## What was built

Rows are dealt out to a byte of level and a plain value for each column, and everything else is a tight loop over one page.

| Choice | Instead of | Why |
|---|---|---|
| Of a value of 512 bytes or more, copy 72 and keep a reference to the rest | Copying into a page, then into the file | The payload of a frame is copied once. 72 bytes is enough for every published bound. |
| Decide on compression for each page, and wrap raw pages in raw zstd blocks if any page of the chunk shrank | Deciding on the chunk's first page | A chunk has one codec. Rows are ordered by bucket, so the first page is only a few robots. |
| Judge numbers by the entropy of 1 kB, and long values by compressing 32 kB of every fourth page | One trial for both | Entropy is cheap but blind to repeats. A trial misses a long value that repeats, so their middles are compared too. |
| Give up on a dictionary when the first sixteenth of a page has no repeat | Filling it to 1 MB first | Most columns of events are all distinct. |
| Write the footer's Thrift by hand, and read it with Parquet's classes | The classes both ways | Writing is on the path of every small file; reading is only compaction's. This was not measured both ways. |
| Plain and dictionary encodings only | Delta encoding for `ts` and `_offset` | Not every reader has it, and compressing those columns is about 6% of zstd's time. |

## Figures

All were taken on a shared machine at a load of 40 to 100 on 32 vCPUs, where repeats differ by up to 2.5 times. `RowCosts` makes them,
and [figures-0.1-speed.md](../runs/figures-0.1-speed.md#checking-flushing-and-compacting-rows) has the table. On events, zstd is half of the time, nine tenths of that on the `message` column.
Files were 0.52 to 1.03 times the size of pyarrow's with zstd, over five row shapes and three sizes, flushed and merged.

## Wrong guesses

- The profile charged 8.5% of events to writing a level byte for each value. Counting present values and filling levels in later gained
  nothing that could be told from noise, and made two short fills for each value of a sparse column. Leaving the level bytes zeroed, so that a
  null costs nothing and a value one store, is simpler and was kept.
- With 400 columns, 5% full, levels looked like the whole cost. Handling them eight at a time, with the zeroed bytes, took 16 MB from 274 to 229 ms, and
  a merge from 376 to 315 (the least of 24 alternating runs). That is still a third of the speed on events, and the rest is spread thinly.
- The first check bounded the nested values in a row but not in a write. A null list element is one bit on the wire and a level in every column
  under it, so one write could have held a flush for far longer than 10 s. This was found by reading, not by the fuzzer, whose inputs are small.

## Levels by the run

On a quieter machine the level for each value did show: a quarter of dealing rows out. A top-level column's levels are now written when its presence changes, or
at the end of a stride, and values of up to eight bytes take a short path. Against zstd's time in the same profile, dealing out events fell from 0.65 to 0.42, which is about a tenth of a flush.

## Arrow and JSON

Both are converted to the row format and then pass the same check as the Java client's bytes, so each rule exists once. Arrow is read
through slices that check their own bounds, with the table's schema leading the walk; 330,000 damaged streams gave only refusals or sound rows.
LZ4 uses Commons Compress, as Arrow's own Java library does, because pyarrow links the blocks of a long buffer.

A JSON number in a timestamp column is taken only when it can be nothing but microseconds. Taking any number would have stored a
JavaScript client's milliseconds as January 1970, without an error.
