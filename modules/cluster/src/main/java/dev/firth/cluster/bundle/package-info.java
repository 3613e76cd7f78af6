/**
 * Two-phase commit for writes whose rows and home span several buckets. A {@code Coordinator} packs
 * the writes that wait with it into a bundle, at most one for each beat of the logs:
 *
 * <ol>
 *   <li><b>Propose.</b> It names the writes to their owners, without rows. They answer from memory:
 *       new, seen, not known yet, or no room. Each home reserves its IDs. A write that cannot be
 *       judged yet waits for a later bundle.
 *   <li><b>Log.</b> Each owner logs its rows as a tentative part, and votes when that is durable.
 *       The coordinator logs a note that names the owners and the bundle before.
 *   <li><b>Commit.</b> With all votes, and the bundle before it committed, it counts. The owners
 *       are told, and answer with the offsets.
 * </ol>
 *
 * <p>If all of a bundle falls to the coordinator, it is logged plainly. Logging never waits for an
 * outcome: an entry gets the offset that it has if all before it commit, and an abort lowers the
 * offsets behind it. The writes of an aborted bundle go into a later one.
 *
 * <p><b>Outcomes.</b> A live coordinator publishes them in its heartbeat ({@code DecisionLog}). For
 * a frozen one, its heirs derive them from the logs ({@code Inquest}) and store a {@code Verdict}.
 * An owner keeps a part's segment until the outcome is on the store.
 *
 * <p><b>Versions.</b> All parts of a bundle bear one time, so a cut in time holds all or none of
 * them. That rests on clocks, so it is also checked: the parts carry random <i>ties</i> that add up
 * to zero, and the committer takes only flushes whose ties do.
 */
package dev.firth.cluster.bundle;
