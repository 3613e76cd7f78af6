# A nested object of a torn body was stored as a good row

**Found by** the check of [the fix for odd first lines](odd-first-line-refused-the-rest.md), with no fault. A table rescued bad rows, and bodies came as `application/json`. Each had an object such as `{"robot": "r2"}` on a line of its own, inside a list. Ten of them gave a good row that nobody had sent:

| Body | 0.6.0 | After that fix |
|---|---|---|
| An indented object that had lost its start, or followed a line of text | Refused | A false row |
| A torn array that began with `null`, another array or a comment | Refused | A false row |
| A whole object, and then a torn indented one | A false row | A false row |

An array that began with `null` and had a byte that was not UTF-8 also became a single bad row, where 0.6.0 kept its good ones.

**Cause.** Indentation counted only in the choice between lines and one value, and only if the body began with a brace. Once lines were chosen, any line that parsed was a row. An array was known only by an object as its first item.

**Fix.** A body's margin is the least indentation of its lines. Only an object at the margin speaks for lines. After damage, one that is indented further is a bad row. A first line that leaves a bracket open starts an array.

Refusing such bodies was simpler, but would cost the good lines around the torn value. The last character of the line before tells nothing, since a torn line may end in `[` or `:` too. The sender of `application/x-ndjson` has said that each line is a row, so nothing changes there.

**Cost.** In a body of no stated form, a true row that follows damage and is indented further than the rest is bad.

## Parts that are not indented

The first fix left out parts that are not indented, or that are the first thing left of their value. The line itself is a row's very bytes, but its neighbours are not. So an object is also bad if the torn line before it awaits one, or if the next line starts with `,`, `]` or `}`. `TornLines` has both rules, for nodes and for the importer, which made the same mistake under `--max-bad-rows` and in pipes.

A line that is torn just after `[` does look the same before a true row as before a part. I had taken that for a reason to store both. It is a reason to store neither as good: a bad row keeps its text, and a false one cannot be found again. To keep that cost small, the torn line is parsed. It awaits nothing if it ends within a string, after a comma in an object, or after the name of a column that holds no object. Nor does it if the next line is indented less.

**Cost.** One true row is bad after a line that is torn at the start of an item or a struct, and before a stray bracket or comma.

**What cannot be told.** A part that has lost everything on both sides is, byte for byte, a body of one row. A pipe does not wait for the next line, so only the line before counts there.

**Tests.** `NoGuessChangesRowsTest.norIsAPartThatIsNotIndented`, and in `ConversionTest`: `norDoesOneWithAnyLayoutAndAnyTear`, `anIndentedObjectThatHasLostEitherEndGivesNoGoodRow`, `thePartsOfATornValueAreNoRows` and `anArrayIsOneWhateverItsFirstItemAndItsBytes`.
