# A file with semicolons was cut at its decimal commas

Found by the test of bulk imports. `12,5;3,25` became 12, "5;3" and 25. When two delimiters fitted every line, the one that gave more cells won.

That guess is gone: if two fit equally many lines, the error asks for `--delimiter`. A header without commas settles it, as before. Cost: a file with no header and the same number of semicolons or bars in every row needs the option.

A lead was of the same kind. Between commas, a quoted list such as `"1,2"` settled the decimal mark, and 1.500 in another column became 1500. Such a value now needs `--decimal-mark`. A column of nothing but `"1,2"` is still read as numbers, as spreadsheets export them so.
Test: `TwoReadingsTest.inferenceRefuses`.
