package dev.firth.upkeep;

import dev.firth.tables.history.TableErasures;

/** What all of a node's erasures share. */
record ErasureTools(
    Context context,
    TableErasures history,
    Erasures.OtherCopies others,
    FileEraser eraser,
    Leftovers leftovers) {}
