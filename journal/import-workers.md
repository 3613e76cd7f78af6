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

**Speed.** The first measurement was far behind pyarrow.

| Step, in MB per CPU second | Parquet | CSV | JSON Lines |
|---|---|---|---|
| First version (5.7 GB; about 1 GB with a profiler attached) | 347 | 25 | 41 |
| Times, booleans and short doubles parsed from the parser's buffer; JSON names predicted (1 GB) | | 33 | 51 |
| The same with the serial collector and huge pages | | 32 | 38 |
| pyarrow on the same 1 GB, in two runs | | 68, 84 | 63, 52 |

For Parquet, the profile showed freeing each piece's buffer at nearly the cost of reading the file, so blocks are now reused.
For text, a gigabyte is too little: starting and compiling take a large share of the run. docs/performance.md uses larger inputs.
What is left in the CSV profile is flat: dictionary look-ups 17%, the parser 12%, zstd 10%. Rows are built row by row and then dealt out to
columns, where pyarrow parses straight into columns from bytes; that, and FastCSV's need for decoded characters, are what to try next.

**A mistake.** The first `firth import` looked for the store's address in the catalog's configuration, which did not carry it yet, and so
fell back to Amazon's host name. The name did not resolve. The configuration now has the address, and the tests also set it outright.
