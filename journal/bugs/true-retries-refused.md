# True retries were refused as other rows

The test of the clients found three ways in which equal rows have other bytes, and so another checksum.

**Maps.** `Map.of` changes its order with each JVM. The owner now sorts maps before it logs a share, and compares a repeat both sorted and as it came, so stored checksums of unsorted rows still match.
Sorting in the encoders would be cheaper, but loses the order that those need. Shares over 32 KiB are sorted off the loop. Tables with maps pay a copy and a walk of each share, which was not measured, and readers get entries sorted.
A first try that 0.2.0 stored is still known only in its own order.

**NaN.** Java sent raw bits, and x86 gives 0.0 / 0.0 a sign. `RowWriter` now writes the standard NaN, and a repeat that differs is tried with all NaNs of either sign. That costs new writes nothing.
A first try of an older Java client with NaNs of mixed signs, or with payloads, is not recognised from this one.

**Floats.** A double halfway between two floats goes to the even one, and its shortest text may go to the other. One rounding for all would break the stored checksums of the other, so values stay as they are.
After a widening the owner tries both roundings. JSON that gets `id_reused` is compared once more, as its doubles would have been.
For JSON first and then a client, which sends only the float, see below.

Tests: `TrueRetriesTest`, `MapOrderTest`. My first test of the widening passed without the fix, as the node still parsed by its old schema.

**A double that came back as a float.** The work on revisions found that such a repeat is rounded before it is compared, and gets `conflict`. Over HTTP the node now converts it under up to 16 earlier schemas, and asks again with the claim `REPEAT`.
Arrow doubles that a float cannot hold are a misfit, and so are compared in the earlier schema too. Arrow floats have been rounded by their sender, and are other rows.

**From the Java client.** It rounds before it sends, so only it can mend either case. After `id_reused` or `conflict` it encodes its copy of the values again, with ties rounded as their text would be and,
for `conflict`, in the table's earlier schemas. It sends each form that differs with the claim `REPEAT`, on lanes of its own (`OtherForms`). The refused write keeps its place meanwhile, so futures still end in order.

| Option, not built | Why not |
|---|---|
| The owner widens the float by its shortest text | It finds 0.1, but no double with more digits than a float has |
| The owner tries each float's neighbours | Other rows would pass for a duplicate |
| JSON rounds as doubles do | `7.038531e-26` is a float's own shortest text, and would become another float |

Cost: such a refusal comes one encoding later, and `conflict` also after a lookup and a trip for each form. If those fail, the first refusal stands. Writes that are taken pay nothing.
Tests: `aDoubleThatLiesBetweenTwoFloatsAfterItsJson` and `aClientsRepeatAfterItsDoubleCameBackAsAFloat`, which were expected to fail, and `repeatsOfManyKeysThatAreComparedAgainEndInOrderAndAddNothing`.

**Python's dicts** were refused in both cases, as the client sent only the floats. Sending the write again on its stream would send all later ones again too, for each such repeat.
So a refused write is compared on a stream of its own (`_repeats.py`): with its ties rounded as JSON's text rounds them and, after a `conflict`, in each earlier schema. A form whose bytes have been tried is left out.
Sending every `float` as a `double` was the first idea. It would fail where another column has always been a `float`.
Cost: in a table with a `float`, the writer waits for a lookup and for a connection for each form before it reports such a refusal. Test: `tests/test_rounded_repeats.py`, of which two were expected to fail.

## The comparison starved other tables

The check of this fix found that the Java client looked the earlier schemas up once for each refused repeat, on two threads that all tables share. After 2,000 of them, a good write to a doubled table gave up.
One lookup now serves every refusal that came before it began (`OtherFormsTest`, which counts 100 lookups without that).

## The comparison waited for itself

The next check found that a Java repeat of 128 kB or more, with several keys, hung for two minutes and then got `id_reused`. Its comparison had queued in the [window for such writes](slow-link-flooded-by-whole-writes.md), behind the write that waited for it.
A comparison adds no rows and its parts are not tied, so it now stays out of the window. `aLargeRepeatOfManyKeysDoesNotHoldUpItsOwnComparison` fails without that.

Python's comparisons were [too slow for a backlog](python-compared-repeats-one-by-one.md).
