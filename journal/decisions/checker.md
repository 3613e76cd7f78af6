# Checking every row without keeping any

## The problem

`fleet` writes about 60 GB and 60 million rows in a minute, on the machine that also runs the
cluster. A verdict that counted rows, or sampled them, would pass a compaction that doubled one row
and dropped another. So every value of every version has to be compared, in about the time that the
run takes, with no room to keep a copy of what was sent.

## What was chosen

- **Rows are a pure function.** A row's `ts` names its write and its place in it, and all else is a
  hash of the seed and `ts`. The checker regenerates a row when it meets it, in any file and order.
- **One schedule per table, walked by every generator.** Each generator skips the writes of other
  clients. That wastes a hash and a binary search per write and thread, and in return the rows do
  not depend on how many processes share the load. A stream per generator would have been cheaper,
  but "the same seed gives the same rows" would then fail between one machine and ten.
- **Versions are judged by a fingerprint that telescopes.** Offset n adds `mix(n + 1) - mix(n)`, so
  a bucket holds 0 to n - 1 once each exactly when the sum is `mix(n) - mix(0)`. Each file is read
  once, sums go from files to manifests to versions, and compaction's reordering does not matter.
  Ranges of offsets per file were the alternative; sorting by robot shreds them. Snapshot summaries
  would have been free, but they are the nodes' own claims.
- **Files are read by all shards, and each table is judged by one.** Giving a whole table to one
  shard is simpler, but the hottest table has a quarter of the bytes.
- **Shards meet through files.** The same code uses a folder on one machine and the object store on
  many, so there is no agent, no port, and one path to test.

## Honest bytes

Payload cut from a pool of noise repeats, and a compressor with a long window may find that. Text
padded with zeros hits its ratio at almost no CPU. Both would flatter the nodes. Values here are
noise that never repeats ([how](generator.md)), mixed with words from a vocabulary of 256. The first model charged zstd 2.2 bytes a word
and nothing for noise beyond its length, and missed the asked ratio by up to 0.04. Charging more for
a word among noise made it worse (0.58 for 0.5). The cost is really per run of noise: 2.0 a word and
0.75 a run is within 0.03 at each of the seven points that the test measures.

## Mistakes

- The checker once reported five lost writes that it had simply not waited for. Readers stopped when
  the table's row count reached the acknowledged rows, but writes that clients had given up on were
  in the table too and made up the number. They now count toward what the readers wait for.
- The first `failures` run shared 32 cores with a load average of 100. Acknowledgements took 10 s at
  the median, and nothing in the report but the generator's lag said why. A limit of 95% on the whole
  machine's CPU did not catch the next starved run, which averaged 28 of 32 cores. The report now
  takes the time that node threads spent in the run queue, which measures the harm itself.
- The summary first printed the first 20 violations. Those were 20 tables' late writes, and hid the
  one line that said "lost". It now shows every kind.
