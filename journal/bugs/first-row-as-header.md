# A first row of data became the header

Found by the test of bulk imports. `robot-1,north,parked,ok,17,2027-01-05` gave columns named `17` and `2027-01-05`, and one row fewer. The guard wanted half of the cells to look like data.

One cell is now enough if it is of its column's type: a number above numbers, a date above dates. The error asks for `--no-header` or `--schema`.
Cost: a true header such as `city,region,2026` needs a `--schema`. A file of text alone still shows nothing that tells a row from a header.

Two leads of the same test were real. The header `,,v` above rows of text was skipped as a title, and is now refused. A header that came again in a file of text columns became a row, with `--schema` or after a byte-order mark:
only inference looked for it. Now every record is compared with the header, which for most ends at one cell's length.
Tests: `TwoReadingsTest.inferenceRefuses`, `inferenceTakes` and `aRepeatedHeaderIsNoRow`.
