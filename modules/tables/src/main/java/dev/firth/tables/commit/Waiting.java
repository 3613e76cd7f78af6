package dev.firth.tables.commit;

import java.util.concurrent.CompletableFuture;

/**
 * A change in a committer's queue.
 *
 * @param limitMs the time beyond which it is not held back for an outside writer
 * @param urgent whether writers wait for it
 */
record Waiting(Change change, long limitMs, boolean urgent, CompletableFuture<Outcome> outcome) {}
