# A short column of 17-digit decimals was rounded

**Known from** [taking RapidJSON's doubles](../decisions/what-programs-write.md). That rule took any text for which no shorter one lies within the double's rounding. Nine in ten readings of a clock in units of 100 ns passed it, so a column of a few became doubles, and `1700000000.1234564` was stored as `1700000000.1234565`.

**Cause.** The rule was wider than what any program prints. I had RapidJSON 1.1.0 and nlohmann/json 3.11 each print 130,000 doubles between 10^-12 and 10^13, and sorted the texts. Both use Grisu2.

| The last digit is | RapidJSON | nlohmann/json | 5,000 readings of the clock |
|---|---|---|---|
| The nearest | 100,068 | 129,981 | 2,409 |
| The highest that reads back | 29,929 | 6 | 1,075 |
| Within a hundredth of a unit in the last place of a tie | 3 | 13 | 34 |
| Any other that the rule took | 0 | 0 | 1,038 |
| One that it refused | 0 | 0 | 444 |

**Fix.** Only the first three kinds pass, and the second and third only in JSON, since those libraries write nothing else. In CSV such a column is text, or a later value is refused.

| Also considered | Verdict |
|---|---|
| Only the nearest, as in 0.5.0 | Refuses 23% of RapidJSON's values, and so every real file of it |
| A column must be all of one printer's | Files that two programs have appended to would be refused, and a column of one value passes either way |
| Go by the number of places | RapidJSON's odd digits come at every number of places from 3 to 27, and in 46% of its values of this clock's size |

**What is left is a term.** `{"at": 1700000000.1234563}` is a text of the second kind. The file has the same bytes whether a clock or RapidJSON wrote it, and for RapidJSON the double is the right answer. So nothing that reaches Firth tells the two apart. Three in ten of the clock's readings are now refused, where one in eleven was.

**Tests:** `RoundingTest.knowsTheLastDigitsThatGrisuPrints`, and the cases with that clock in `InferenceTest`.
