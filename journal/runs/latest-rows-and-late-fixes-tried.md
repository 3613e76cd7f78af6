# The latest rows, the last fixes and JSON's plain values, tried by a user

At 1afa09af, on `firth dev` with two nodes and a grace of 5 s, unless a row says otherwise. The tables were small, and no node failed. It found two wrong answers, both fixed: [a lost list](../bugs/latest-rows-lost-a-list.md) and [a rescued field that an erasure missed](../bugs/erasure-missed-a-spaced-field.md).

## The latest rows

After each step, PyIceberg read the source and `NAME__latest`, and every column was compared.

| Tried | Result |
|---|---|
| Ties within a stream, within an import and between them; null, NaN, -0.0 and infinite values; null and empty keys | Equal |
| Keys of `string`, `int`, `long`, `uuid` and `binary`; times before 1970 | Equal |
| An engine's append, its delete of a latest row, and of all rows | Equal |
| Erasures, also after an engine's delete; retention that takes a key or leaves it an older row | Equal |
| A doubling, then ties with earlier rows | The later writes won |
| A widened ordering column; a renamed key; other columns renamed, dropped and added again | Equal |
| A struct that loses all its old fields | **Null, where the source had a struct** |
| Drop and create; another ordering column; unsetting the property | Empty; equal; gone |
| Seven tokens, and none, on one node | Only `read` on the source loads it. A token for `NAME__latest` alone gets 404. |

Renaming or dropping the ordering column is refused, which the manual did not say. It does now.

## The fixes

| Tried | Result |
|---|---|
| Decimals of 17 digits: negative, with an exponent, a decimal comma or a trailing zero, and in lists | Text, or refused. JSON's `12345678901234.567` became `…566`, which is [the stated term](../bugs/short-columns-were-rounded.md). |
| Columns that an import added, then values that they would change, also in a list or struct | All refused |
| A rescued field in an unknown object, with white space after its colon, and before it | An obstacle; **missed** |
| A rescued `1e3`, erased as `1000` | Missed, as the manual says of misspelled values |
| Followers after engines' appends and deletes, an import, a dropped column and a doubling, then an erasure | Each other streamed row, once and in order |
| Times of rows stored as 0.5.0 did, in `OneNode`: 16 mixes of position deletes, a doubling, hours of upkeep and thinned history, each with two erasures | No time changed, no offset came twice, and no search skipped a row. A store of the real 0.5.0 was not tried. |

**Not fixed:** when an engine's row without an offset makes followers lose old offsets, as the manual says it can, the log gives the reason as `column '_bucket' cannot be decoded`. By the code, `ChunkDecoder` wraps the true reason.

## JSON's plain values

| Tried | Result |
|---|---|
| 360,000 texts under 6,000 random nested schemas, with odd numbers, escapes and names, repeated fields, cuts and changed bytes; 187,143 were taken | The same bytes or the same refusal as Jackson's own parser |
| A million numbers of up to 18 digits beside the midpoint of two floats or doubles | The same bits as the JDK's |
| 5,000 Kafka records of 21 kinds in large batches, which share a parser: bad UTF-8, torn, doubled, with a byte-order mark | Each gave the row that it gave alone |

The printer was read, but not fuzzed.
