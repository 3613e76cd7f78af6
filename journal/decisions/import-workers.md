# Splitting and reading input files

All figures here are from a busy 32-vCPU machine (load 25 to 100), with the process held to one core and its start included.

**Splitting CSV.** A line end in quotes looks like the end of a record. Scanning 25 TB in the planner is out of the question, and not splitting
leaves one core on a large file. The planner cuts by size alone. Both neighbours move a cut to a line after which 20 records look right,
and the guess is proved by induction: a range that starts at a record fails if it ends inside quotes. A wrong guess is an error, never a wrong row.

**Ambiguity.** One value that can be read in only one way settles a file's date order or decimal mark. Carrying that over to other files
would make fewer errors, and would misread a night's files from two countries, so it is not done.
We read 74 re-saved forms of a CSV sample and 53 of a JSON one. With a given schema, no CSV form was misread, but three differ from the
clean file: a row of totals is a row, `""` is an empty string, and no-break spaces stay. Inference takes `(17.125)` and the like for text.
The run found bare `Infinity` refused in JSON. Our own tests found a worse fault: the header was "the first row that fills most of the fullest
row's cells", so one overlong row became the header and the rows above it a title. It now goes by the median.

**Starting in an outage.** The client gave up at once if no node had ever answered, to spare whoever mistypes a URL. A fault run killed all
nodes as workers started, and they all failed. The two cases look alike, so import calls now say at once that nothing answers, and try for 30 s.

**A machine that is gone** sends no reset, and a report's timeout is a minute, because reports queue while a node reads footers. A shorter timeout would
throw away a large report's work, and sending a late report to a second node too would double the load just when nodes are busy. So a call that has waited a second
asks the same node for `/health`, again and again, and leaves it if that takes 2 s. Behind a load balancer the question may reach another node, and the minute still holds.

**What inference changed.** Some eighty files made the way people make them found silent changes, all in inferred columns: `9007199254740993`
beside `1.5` was rounded, `192.168.100.200` became a long, and `01234` after the first megabyte lost its zero. The first two are now strings.
The third cannot be known in time, so the plan records that its columns were inferred, and a worker then refuses such a cell. With a type that
the user gave, it is converted as before. The same files crashed inference on `{}`, and caught a fault
that was twenty minutes old: once UTF-8 was no longer decoded, a header in Latin-1 became a column name with replacement characters.

That guard looked only at plain CSV cells, and a large integer late in JSON Lines was still rounded. Looking for its kin found more: the same
integer in Parquet, or in CSV with a plus sign or grouping; `123456789012345.678`; an offset in a column without a zone; `N` among booleans; and
a late `1,234`, read as 1234 because the sample had no comma. One class now judges all three formats. For fractions, a limit on digits would have
refused `0.10000000000000001`, which is only a printed double. So a number is kept if printing its double gives its digits back.

**Speed.** The aim is pyarrow's speed for each core. JSON Lines of short values passed it. CSV came from half of it to about level.
The machine's speed changed twofold from one second to the next, so we compared profiles by their ratio to zstd's share, which no step changed.

| Step, in MB per CPU second | Parquet | CSV | JSON Lines |
|---|---|---|---|
| First version (5.7 GB; about 1 GB with a profiler attached) | 347 | 25 | 41 |
| Times, booleans and short doubles parsed from the parser's buffer; JSON names predicted (1 GB) | | 33 | 51 |
| The same on 4.4 GB, where starting and compiling weigh less | | 60 | 73, 91 |
| Rows encoded 64 KB at a time; dictionary look-ups in batches; the sample read on demand (2.2 GB) | | 62 | 66 |
| One conversion for each core (2.2 GB) | | 65 | 79 |
| Plain rows not checked again; own collector and compiler settings (4.4 GB) | | 83 to 90 | 104 to 115 |
| The file kept open; a short path for usual cells, inlined by name (4.4 GB) | | 89 to 103 | 83 to 95, on a busier machine |

- For Parquet, freeing each piece's buffer cost nearly as much as reading the file, so blocks are reused.
- We had blamed FastCSV's need for characters. Alone, it cuts 650 to 750 MB/s, and Deephaven's parser of bytes 480 to 600, so FastCSV stayed.
  Giving it UTF-8 as Latin-1, a character for each byte, took text with accents from about 400 to 530 MB/s, and saves encoding it again.
- Dictionaries were 27% of the first profile: four dependent cache misses for a column of 40,000 names. Two, overlapped for 64 values, left 12%.
- Pages lived long enough to be promoted, and every collector grew the old generation instead of collecting it: up to 5 GB for a wide file, and
  9 to 11 s in the kernel of about 40. With large survivor spaces of a fixed size it is under 800 MB and 2 s. Capping the young generation alone made it worse.
- No gain: the JVM's usual inlining limits, which doubled the compiler's time, and turning loop unrolling off. zstd's level -1 took nearly as long
  and nearly doubled hexadecimal text. A smaller zstd hash table compressed numbers a fifth faster, but made a wide file 6% larger, and was taken out.

The last step was measured in a better way: all variants run at once on one core, so that they meet the same noise. Flags that change nothing
then agreed to 1%. The code gained 2 to 5%, and inlining the cell's path 4 to 10%. The usual inlining limits do gain as much, which we had missed
before, but cost 1 to 2 s more of compiling. Asking zlib for 256 KB instead of 8 gained 8% on gzip, together with that code.

- No gain: AVX2 only, no jump tables, no range check elimination, full object headers, smaller batches, inlining the dictionary, compiling in the
  foreground. Without the first compiler, a 110 MB job took 7.8 CPU seconds instead of 6.5.
- zstd with a hash table of 256 entries took 156 ns for a row instead of 210, of about 900 in all. It stores 4% more for good, and was left out again.
- A class archive took the 110 MB job from 6.5 to 4.7 CPU seconds. It must be made for each JDK and build, by workers that start together, perhaps
  in a read-only folder. It was [built later](class-archive.md), and does not catch pyarrow on a short job.
- One run of the three at once on a core gave 108 MB per CPU second before this step, 115 after, and 87 for pyarrow. Taking turns, the two are level.
  We do not know why sharing a core hurt pyarrow more, and publish the turns.

What is left for CSV, with zstd as 100: cells 135, FastCSV 100, dictionaries 75, dealing rows to columns 40, reading 25.
Parsing straight into columns would save 6 to 10%, and would need a second copy of the rules for rows. It was built in the third pass.

**A second pass** went after the inputs on which pyarrow still won. These are single runs under a profiler, at a load of 20 to 50.

| Cause | Change | Effect |
|---|---|---|
| Jackson decoded long text and we encoded it again: a quarter of that job | A subclass of its parser copies a string's bytes, and leaves anything unusual to Jackson | 69 to 106 MB per CPU second |
| Each small input cost a file, a signed request and new dictionaries | Small inputs of a part share files | From 0.75 of pyarrow's speed to 0.9 |
| Long values were left in their batch, and copied three times later | A growing file copies them at once | Lost in the noise, but less code |

Then we made five inputs that nothing had been tuned to, and three of them showed worse faults than any that we had been chasing:

| Input | Cause | Change | MB per CPU second |
|---|---|---|---|
| Dates as `01/31/2027` | Each was matched by regular expressions up to four times, with an exception for month 31 | A reader for dates in digits | 9 to 56 |
| One column of numbers such as `9.7e-06` | An exponent took the general path, and the guard against rounding then used `BigDecimal` | Both short paths take exponents | 38 to 72 |
| Russian and Japanese text | Checking UTF-8 was a fifth of the job | A state machine without branches | The check is five to seven times as fast |

The other two were nested JSON, which was level with pyarrow, and JSON with every letter escaped, where emoji still went through Jackson and now do not.
Dates with month names, dates that are not ISO 8601 in JSON, and numbers of over 18 digits in inferred columns still take the general paths.

- A first check of UTF-8, which set the top bits of eight bytes side by side, helped only Cyrillic. It was replaced.
- The state machine was once suspected of a wrong answer after compilation, and no input was kept. `Utf8Test` compared it with the JDK's decoder on 252 million ranges of heap and direct buffers, in 42 JVMs (Temurin 25.0.3, x86):
  with the defaults, a node's options, an import's, each compiler alone, AVX2, and C2's stress modes. None differed, so it stays.
- **zstd was left as it is.** It is 19% of a CSV job and 37% of a text job, and costs pyarrow the same. Our files are 0.96 to 0.99 times the size of pyarrow's.
  A hash table of 4,096 entries saves about a tenth of its time on text and stores up to 4% more, which is 3% of a job for a cost that is paid for good. Level -1 stores 12 to 81% more text.
- **gzip** is 29% of its job. We found no well-kept library for Java that inflates a stream faster than the JDK's zlib on both x86 and ARM. The binding of libdeflate is at version 0.1, and libdeflate takes only whole buffers.
- No gain: a young generation of 120 or 240 MB, which saves 200 MB of memory and no time; inlining the dictionary and the dealing of rows by name.
- **The comparison had flattered us.** pyarrow's side ran inside the measuring script, and so paid for importing PyIceberg, about a second. It now has a script of its own.

**A third pass** was on a newer processor, where pyarrow led by more: 243 MB per CPU second to our 201 on `csv`, and about 270 to 175 on `csv-orders`.
A third of our time went in making rows, checking them, and dealing them out to columns again.

FastCSV still cuts the text, but its callback now only notes where each cell lies. The class that takes the cells also feeds the parser, so it knows which byte
each character stands for, and no cell is copied. Then each column of 64 KB of records is converted in one loop. There is no second copy of the rules: the loop only
accepts. An unusual cell goes to the code for rows, and so does a whole batch with anything wrong in it, which keeps every message. The tests read every sample both ways.

| Step, in ms for one file once compiled, both versions at once on one core | `csv` | `csv-orders` |
|---|---|---|
| By columns, digits eight at a time, with the parser's state in fields | 447 to 438 | |
| The same with the state in local variables, and a class for each type | 462 to 427 | 312 to 247 |
| A trial of zstd with a hash table of 256 entries, kept for a chunk unless the usual one stores 8% less | 405 to 379 | 214 to 206 |

- We expected a fifth from the first step and got 2%. Reading eight digits at once is no faster than a loop for a number of six, unless nothing goes through memory.
  Most of the gain on `csv-orders` is that a long double was parsed twice, once to prove that it is kept. One product in twice the precision now gives both answers.
- The small hash table had been turned down twice for storing more. Column by column it is another matter: addresses, URLs and hexadecimal codes come out 2 to 12% smaller, since
  distant matches cost more than they save, and free text a fifth larger. With the trial `csv` grew by 1% and `csv-orders` shrank by 2%. Only imports use it.
- Four inputs were made afterwards. A web log gained a fifth, and German dates and numbers nothing. Taxi trips gained 5%, and showed that every `NA` made a string, so a column now remembers its word for null.
  A file with a blank row in every batch became slower, until such rows were dropped first.
- Reading the code again found a fault that the random tests had missed: with no decimal mark settled, a zero as the seventeenth digit was taken for the mark. They now vary the mark.
- No gain, or under 2%: dictionary loops for numbers and for short strings, inlining FastCSV's callbacks, five settings of the compiler's loop passes, other thresholds, a small young generation.
- An AOT cache trained on the very job took `csv-short` from 2.3 CPU seconds to 1.8, where pyarrow needs 0.7. It would be a second archive of 50 MB, for half a second a worker. It was not built.

Whole workers, before and after, at once on one core, in MB per CPU second: `csv` 112 and 137, `csv-orders` 98 and 136, the web log 130 and 161, the trips 66 and 79, `csv-text` 100 and 104.
Taking turns on the busy machine hid gains of that size in one pair of three. Seven inputs gave exactly pyarrow's values. What is left of free text is zstd, 45%, and FastCSV, 16%.
The web log, whose cells are all in quotes, ran at 246 to pyarrow's 317.

**A mistake.** The first `firth import` looked for the store's address in the catalog's configuration, which did not carry it yet, and so
fell back to Amazon's host name. The name did not resolve. The configuration now has the address, and the tests also set it outright.

**A test that was wrong.** `test_a_planner_killed_at_every_step` failed once on a crowded machine, at or after its last kill, and the message was not kept.
It then passed 14 times at full size and 28 times with eight parts, and 24 rounds of twenty racing commits under two readers found nothing. When its neighbour failed, the message was kept: their shared reader demanded exactly one
snapshot, and upkeep had merged the 200 manifests in a second. That probably explains both. The reader now allows only later versions with the same rows and as many files.
