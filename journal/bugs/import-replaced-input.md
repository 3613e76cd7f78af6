# An import mixed two versions of an input

**Found by** the test of what Firth assumes of S3, in 0.2.0.

**How it showed.** Two uploads of one key began in the same second, and the second ended between two parts. The import committed 600,000 rows with 300,000 IDs.

**Cause.** A plan pinned size and time. S3 gives the time in seconds, and dates an upload in parts by its start.

**Fix.** The plan also pins the ETag, and each piece ends with a listing that must show it, as it had to show the size and time. A file on a disk is still pinned by its size and its time in milliseconds, since inodes differ between workers' machines.

**Test.** `FindingInputsTest.anObjectThatIsReplacedAtTheSameSizeAndTimeHasChanged`. **Cost.** About 45 bytes more for each range in a plan.
