/**
 * Brings a store of the formats 1 to 5, which releases up to 0.5.0 wrote, to today's. Start at
 * {@code Migration}.
 *
 * <ol>
 *   <li>The roster's members must all be silent. A node that hears one gives up, having written
 *       nothing.
 *   <li>The roster gets a format that they refuse, so none can join again. There is no way back.
 *   <li>They are frozen, in case they are only paused. Then each table is migrated, and last its
 *       head gets such a format too.
 *   <li>The roster says that this is over, and new nodes may join.
 * </ol>
 *
 * <p>Any number of nodes may take these steps at once, and one may die after any of them. A table
 * whose head is damaged is passed over, and is migrated when that head is next read.
 *
 * <p>Logs, manifests, plans and write IDs are not written again. docs/storage-format.md lists their
 * earlier forms.
 */
package dev.firth.upgrade;
