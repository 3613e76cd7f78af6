# A `written` question within its limits got 413

Found by the test of the fixes for stuck tables. The bound on parsed JSON had caused it: 10,000 long Cyrillic IDs, escaped as Python does by default, were refused.

**Cause.** Text was charged by its bytes in the body, and an escape has six bytes for one character.

**Fix.** `JsonBodies` charges an escape as the character that it stands for, in every call. Raising the question's limit to 48 MiB would have let three times as many parsed nodes through.

**Test.** `JsonBodiesTest.aQuestionsIdsMayBeWrittenAsEscapes`, which fails without the fix. The cost is one more pass over a body.
