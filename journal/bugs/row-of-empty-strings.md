# A CSV row of empty strings was dropped

Found by the test of bulk imports. `"",""` was taken for a blank row, though the manual makes a quoted empty cell a string. It is now a row if it has all its cells.
A bare `,` stays a blank row, as spreadsheets save those so, and the manual says it. Test: `TwoReadingsTest.emptyStringsAreARow`.
