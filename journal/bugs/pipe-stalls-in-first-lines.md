# A pipe that stalled in its first lines was refused

Found by the test of the fixes for files. The [time limit on the sample](write-from-a-pipe.md) could end it within the header, or before the rows that `--skip-rows` leaves out.

For CSV the limit now applies only once there are 20 lines, which is as many as the header is sought in. A pause at the end of a line still ends the sample at once.
The cost: the first rows of a slow CSV pipe that pauses only within lines, or is in UTF-16LE, wait for those 20 lines or its end. Test: `OddInputsTest.aPipeMayStallInItsFirstLines`.
