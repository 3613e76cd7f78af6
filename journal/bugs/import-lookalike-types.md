# Inferred types changed values that only looked like them

**Found by** the test of reports, on 0.4.0. All exited with 0.

| How it showed | Cause | Fix |
|---|---|---|
| The versions `2024.10.1` and `2024.10.01` became one date | Points were accepted in every form of date | A year-first date with points and no time is inferred as text, in CSV too. A date column still takes it. |
| The box `120,340,560,780` became one long. So did the point `120,340` beside a column with fractions. | Commas between groups of three were always thousands | The import stops and names the options, unless a value of that column has a fraction or a padded group, such as `12,050` |
| One column's `15.01.2024` made another's `1/2/2024` the first of February | One order was settled for the whole file | It is settled for each separator |
| Parquet times with and without a zone made a string column, which did not sort by time | Files were merged by the rule for JSON, whose times have a text to keep | They make a `timestamptz`. A time of day beside a timestamp needs a `--schema`. |
| A Parquet timestamp in nanoseconds entered a long column of milliseconds | Any long column took it | It needs `--nanos long`, as text does |
| The byte-order mark of a second file that had been joined to a first, without headers, entered a value | Only a file's first mark was looked for | Its line is a bad row. Stripping it would leave a quote behind it unparsed. |

Asking about boxes only where all cells have the same length was rejected, since lists of IDs vary in length. One group in ten of real numbers starts with a zero, so a column with 50 such groups is asked about once in 200 times.

The test of this fix found that one stray `0.5` still made a column of boxes numbers. Only a cell that has a comma itself now settles what commas mean, as `aStrayFractionTurnsNoListIntoANumber` shows.

Three leads were left as they are. A quoted `"NA"` is null under `--null-text NA`, and quoted `"1.10"` is a number, since many writers quote every cell. The folder `n=NULL` keeps its text, which changes no value.

**Cost:** a short file of numbers such as `1,234,567` needs `--decimal-mark point` when it makes a table. A table made with `--nanos long` needs that option for later Parquet files too, and so does a `--schema` that gives such times a long. An earlier reproduction that relied on the schema alone now passes only with the option.

**Tests:** `LookalikesTest`, in which seven cases failed without the fixes, `test_nanoseconds_are_cut_or_kept` and `DamagedRowsTest.theByteOrderMarkOfAJoinedFileEntersNoValue`.
