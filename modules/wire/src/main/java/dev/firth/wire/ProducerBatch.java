package dev.firth.wire;

import java.nio.ByteBuffer;

/**
 * What an owner needs to judge an idempotent Kafka producer's batch, besides its ID and digest.
 *
 * @param hash that of all the batch's records, which is stored under its {@link ProducerIds#hashId}
 * @param answeredThrough the {@linkplain ProducerIds number} through which the producer has heard
 *     the outcomes of its batches, or 0 if that is not known
 * @param resumes whether the batches just before it may be unanswered on another connection
 * @param recordHashes the hash of each record, as longs on the heap, if the producer may have sent
 *     these records before under other sequence numbers. Otherwise it is empty.
 */
public record ProducerBatch(
    long hash, long answeredThrough, boolean resumes, ByteBuffer recordHashes) {
  /** Stands in every other write. */
  public static final ProducerBatch NONE = new ProducerBatch(0, 0, false, ByteBuffer.allocate(0));
}
