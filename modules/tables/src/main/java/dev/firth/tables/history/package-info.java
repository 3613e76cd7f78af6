/**
 * Thins a table's history without breaking incremental reads.
 *
 * <p>After a checkpoint, the committer looks for runs of snapshots that the table need not retain.
 * In the background, a {@code Joiner} writes up to three synthetic snapshots that append and remove
 * the same files, and a later swap splices them in. Until then the run stays, so a branch never has
 * a gap.
 *
 * <p>The oldest snapshot is a <i>root</i>, which adds all the files of earlier times.
 * docs/history.md says what is retained.
 */
package dev.firth.tables.history;
