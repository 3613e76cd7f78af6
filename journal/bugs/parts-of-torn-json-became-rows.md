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

**What cannot be told.** A part that is not indented, or that is the first thing left of its value, looks just like a row. `norDoesOneThatIsNotIndented` is expected to fail.

**Tests.** In `ConversionTest`: `anIndentedObjectThatHasLostEitherEndGivesNoGoodRow`, `thePartsOfATornValueAreNoRows` and `anArrayIsOneWhateverItsFirstItemAndItsBytes`.
