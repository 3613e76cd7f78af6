/**
 * Takes over a failed node: freeze, seal, hand over, rescue and retire. Start at {@code Takeover}.
 *
 * <p>Work overlaps the waits. While a node is only suspected, its heirs read its log's indexes and
 * its tables' heads. While they freeze and seal it, they write its uncommitted rows as Parquet
 * ({@code ReadAhead}).
 *
 * <p>Up to four {@code CoHeirs} then share out the tables by their room. Each table is recovered by
 * itself, oldest rows first, at the pace of a {@code RecoveryQueue}. Other nodes help to write a
 * long tail ({@code PieceWriter}).
 *
 * <p>The new owner takes writes before the {@code Rescue} has committed the tail. The tail's age
 * counts as that owner's own, so the table takes no writes while it is over 6.5 s old. A tail
 * passes on with its bucket through further takeovers and moves, and a doubling waits for it. The
 * log may also hold the tails of buckets that the dead node had moved, which are rescued alike.
 */
package dev.firth.cluster.recovery;
