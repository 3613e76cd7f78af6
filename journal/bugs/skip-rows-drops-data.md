# `--skip-rows` left out data when the row of units was empty

Found by the test of bulk imports. Blank rows were dropped before counting, so under `,,` the first row of data was skipped.

A row of empty cells now counts. An empty line does not, as before, since files have them between header and units. If one was passed and the skipped row looks like data, the file is refused.
Tests: `TwoReadingsTest.onlyTheRowOfUnitsIsSkipped` and `dataIsNotSkippedInThePlaceOfAnEmptyLine`.
