# Retention never dropped an imported file that had no statistics

**Found by** the test of everything that deletes, on 0.4.0. Rows of 400 days ago stayed under a limit of 90 days, and nothing said so.

**Cause:** a copied chunk had bounds only if its input did, and retention keeps a file without bounds.

**Fix:** the importer [finds bounds in the pages](../decisions/statistics-from-pages.md). For a worker's file, a node puts what it has found in the pages into the manifest.
It reads dates and timestamps that lack bounds even under `"check_pages": false`, and again if the file was handed in earlier.

Reading every column that lacks bounds was rejected: columns of pictures have none, so a node would download most of such an import.

**Cost:** a node reads those columns of times up to twice.

**Test:** `FalseStatisticsTest.timesWithoutStatisticsGetBoundsFromTheImporterAndFromANode`.
