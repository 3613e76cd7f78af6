# A `#` header with spaces in its names was taken for a comment

**Found by** the test of the clients. Under `# robot name,range in km`, the row `rover,unknown` named the columns and was lost.

**Cause.** Any space marked the line as a sentence.

**Fix.** Inference asks about every `#` line that has as many cells as the line below, unless it has a space after each delimiter and that line has none.

**Test.** `HashHeaderTest`.

**Left.** `# robot, km` over `rover,unknown` is still a comment. Nothing tells it from `# by tool, v2` over `id,name`, which the manual says is skipped. The import's note names the skipped line.
