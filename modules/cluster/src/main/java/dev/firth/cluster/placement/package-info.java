/**
 * Decides which node should own each bucket. This is advice, on which no safety rests.
 *
 * <p>A <i>cell</i> is 8 to 16 nodes, or as many as one table needs. A <i>wide</i> table's buckets
 * are dealt out over one cell, so a write of many keys calls few owners, and a failure touches few
 * tables. A <i>narrow</i> table lies whole on one node. Nodes in no cell are <i>spares</i>.
 *
 * <p>One node, chosen by rendezvous hashing, is the {@code Planner}. Every node sends it a {@code
 * Report} of accepted load and CPU every 2 s, and gets the {@code Plan} in return if that has
 * changed. Each second the planner turns its {@code Observations} into a {@code Survey}, and runs
 * two pure functions: {@code Cells} makes the next plan, and {@code Packing} chooses the moves.
 *
 * <p>Nodes also tell the planner their {@code Pace}. By {@code Lateness} it finds a node that holds
 * writers up, and has it relieved, or has it give way to its heirs and go on {@code Probation}.
 *
 * <p>Failover never waits for the planner. Heirs {@code Deal} a dead node's buckets out in its cell
 * by their own copy of the plan, among the nodes that say that they are ready.
 *
 * <p>journal/decisions/cells-and-one-planner.md and planner-under-pressure.md have the measurements
 * behind each rule.
 */
package dev.firth.cluster.placement;
