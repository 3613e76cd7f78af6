# Starting from a class archive

**Problem.** An import of one 110 MB file took 6.5 to 7.5 CPU seconds, of which the rows needed about one. A profile gave 29% to the main thread,
mostly loading classes and reading options, and 29% to the compilers. Nodes pay the same when they start, which is when they have least CPU to spare.

All figures are from a 32-vCPU VM under a load of 20 to 75, where one run differs from the next by up to twofold. Our first comparison, of runs on
different cores, showed a gain of 2.5 s and a clear winner. Neither held once the variants ran at once on one core, and so met the same noise:

| Option | That import, CPU seconds | Making it, CPU seconds | Size |
|---|---|---|---|
| None | 6.7 | | |
| The AOT cache of JDK 25, with classes linked | 5.6 | 21 | 68 MB |
| A static archive from a list of classes | 5.8 | 29 | 68 MB |
| **A dynamic archive, on top of the JDK's own** | 5.7 | 11 to 16 | 48 MB |

The dynamic archive takes one step to make, and a JVM that it does not fit still has the JDK's own. The AOT cache loads all of its classes at every
start: trained on `firth scan` too, it held 13,000 and made `firth --version` no cheaper than no cache at all. Its method profiles did not help. Trained on the very job, it took
4.7 to 5.4 s with them and 4.4 to 4.7 without.

A node that had just become ready had used 6.6, 4.9 and 5.6 CPU seconds with the archive, and 8.8, 7.4 and 7.6 without. Each pair started together on one core.

**What it is made from.** `TrainingRun` runs a store, a node, a write and an import in one JVM, so that one archive serves every command.
If that fails, the build goes on without an archive, and says so.

**What it needs.**

- The same jars in the same order. A wildcard gives the order of the folder, which unpacking changes. So the command's jar names the others.
- The same width of references. `MaxRAMPercentage` on a large machine had given every command but `serve` a heap too large for 32 bits.
  A limit of 30 GB looked right and was not: references stayed wide, the archive was made for wide ones, and nodes passed it over in silence. The limit is 24 GB,
  and the test of the release now looks for the archive among each process's mappings.

**No gain:** mapping the archive at a fixed address, not generating code for native calls, less inlining in the first compiler, no huge pages, and
higher or lower thresholds for either compiler. Reading the options of only the command that was named did help: in profiles that step fell from about 0.5 s to 0.3.

**What is left** of a short import is about 1.5 s of compiling, the slow code that runs meanwhile, and most of a second in the main thread. No archive of this JDK keeps compiled methods.
