# Hard links to one file were read twice

**Found by** the test of the import fixes. **Cause.** Files were told apart by their real paths, which hard links do not share.

**Fix.** A file with several links is known by its device, inode, size and time. Files with one link are not, since some mounted file systems give many files one inode number.

**Test.** `FindingInputsTest.aFileThatLinksLeadToIsFoundOnce`. **Cost.** Equal files that a tool has merged into hard links now count once, as the manual says.
