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

## The rest was still silent

Release 0.5.0 refused such a number, and now it was changed without a word. I looked again for a rule that loads RapidJSON's files and rounds no decimal.

**There is none.** `51.510009524310159` is what RapidJSON prints for a double, and also what an exact printer gives for that decimal. That holds for every number that RapidJSON prints, so each of its files is also, byte for byte, a file of decimals. A rule that sees only the bytes must treat both alike.

| Option | Verdict |
|---|---|
| Evidence from the whole column | Already used in the one direction in which it exists: one number that no such library prints stops the import. No column can show that it is *not* of decimals. |
| Ask for a share of odd digits, or for varying places | It lowers the odds for a clock, but a parked robot's column has one value, and four true readings can all be odd |
| Infer a `decimal`, which keeps every digit | RapidJSON's values have from 1 to 27 places here, and any magnitude later. A decimal of 38 digits refuses some, and its users expect doubles. |
| Infer text, or keep the text in a second column | Every reading becomes a string, or the table gets columns that no file has |
| Refuse, and name an option | Right for a rare ambiguity. This one is in 23% of a common library's values, so its default output would never load. |
| **Take it, and say so** | `firth import` and `firth write` name each such column once, with a number, the double that it becomes, and the remedy |

**The rule was also wider than the term.** It took a number in quotes, one with a zero at its end, and `1.7000000001234563e9`. No such library prints those, so they are refused again. So are such numbers in a cell of CSV that holds JSON. One screen now has the exception and the note together, where three paths had the exception.

**Tests:** `InferenceTest.aLastDigitThatRapidJsonPrintsIsNeverChangedInSilence`, and three more cases of `aLateValueIsChangedOnlyByATypeThatTheUserGave`.
