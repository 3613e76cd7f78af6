# `--exclude` ignored a whole path, and data with a document's name could not be loaded

**Found by** doing as a message said. It named `s3://lake/in/a.1.gz`, and `--exclude` with that path left nothing out. On a disk, the rows of the excluded file were loaded with exit 0. In the same run, `citation.txt` was left out as a document, though `--include '*.txt'` asked for it. A misspelt `--include` gave "no new files" and no other word.

**Cause.** Patterns were matched only below the given folder. Documents were known in any case of letters, and no option overruled that.

**Fix.** A pattern with a slash is also matched against the whole path, unless it ends above the given folder. A note counts the files that patterns left out. Apart from `README`, a document's name must be in capitals, and the same name in small letters stops the command. A file whose own name `--include` matches is data.

**Test:** `SideFilesTest`.

**Later.** `--include 'data/**/*.csv'` left out `data/a.csv`, and `--exclude` let it in. In Java's globs, unlike a shell's or git's, `/**/` needs a folder. It now stands for none too, except within braces, which Java cannot nest.
