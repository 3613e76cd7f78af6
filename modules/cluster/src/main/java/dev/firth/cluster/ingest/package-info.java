/**
 * What an owner does with a share: admit it, check its ID, order and revision, and log it. Start at
 * {@code OwnedBucket}.
 *
 * <p><b>Admission.</b> Room goes fairly to tables, then to a table's buckets, then to the oldest
 * sender. A fresh write to a calm bucket is simply sent. With a backlog, a sender first sends an
 * <i>ask</i>, and then only the bytes that the owner <i>grants</i>, so the backlog crosses the
 * network once. Both clients ask for themselves. For HTTP and Flight the node asks, before it reads
 * a body or takes another batch. A node without idle CPU grants little at a time, and has Java
 * senders linger so that their writes share packets.
 *
 * <p><b>Order.</b> A share is accepted only if the ticket that it names has been. {@code Tickets}
 * are kept only in memory, since losing one can only cause an {@code out_of_order} retry.
 *
 * <p><b>Revisions.</b> A share names the table's revision that it was checked under. An owner that
 * is behind reads the head. A repeat is answered as ever, but a new share of an earlier revision is
 * turned back to whoever has the caller's values. The log keeps each share's partition spec, and
 * flushes write it under that.
 *
 * <p>{@code Participant} is the owner's side of a bundle.
 */
package dev.firth.cluster.ingest;
