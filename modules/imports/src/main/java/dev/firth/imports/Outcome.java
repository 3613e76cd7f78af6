package dev.firth.imports;

import dev.firth.tables.ImportTables.Mark;

/** The mark of a closed import, copied out of the table's head so that the head can forget it. */
record Outcome(int format, String nonce, long closedMs, Mark mark) implements Versioned {}
