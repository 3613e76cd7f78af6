package dev.firth.wire;

/**
 * The write IDs of Kafka producers' batches. Each begins with a space, which {@link
 * Frames#checkIdOfWrite} refuses from any other sender, and names its partition as its {@link
 * Home}. This is part of the stored format.
 *
 * <p>An idempotent producer's batch has the number {@code epoch * 2^48 + end}, where {@code end} is
 * the sequence number after its last record. So a writer's highest number holds both its epoch and
 * the sequence number that must come next.
 */
public final class ProducerIds {
  /**
   * Kafka's protocol lets an idempotent producer have so many unanswered batches for a partition on
   * each connection.
   */
  public static final int MOST_UNANSWERED = 5;

  /** How many of a producer's earlier connections are taken to have unanswered batches. */
  public static final int EARLIER_CONNECTIONS = 16;

  private static final String ANY = " /kafka";
  private static final String SEQUENCED = ANY + "/";
  private static final String HASH = ANY + "#";
  private static final String RESUMPTION = ANY + "^";
  private static final int SEQUENCE_BITS = 48;
  private static final long SEQUENCE_MASK = (1L << SEQUENCE_BITS) - 1;

  /** Kafka's sequence numbers start again at 0 after so many. */
  private static final long WRAP = 1L << 31;

  /** The bits of a batch's digest that come from its last record alone. */
  private static final long LAST_RECORD_BITS = (1L << 56) - 1;

  private ProducerIds() {}

  /**
   * The ID of an idempotent producer's batch, until its owner has {@linkplain #unwrap unwrapped}
   * it.
   *
   * @param tokenKey the key that the producer's token is bound to, or else empty
   */
  public static String sequenced(
      String tokenKey, long producerId, int partition, short epoch, int baseSequence, int count) {
    long number = number(epoch, (long) baseSequence + count);
    return SEQUENCED + tokenKey + "/" + producerId + Home.suffix(partition) + ":" + number;
  }

  /** The ID of the claim that keeps the whole hash of an idempotent producer's batch. */
  public static String hashId(String batchId) {
    return HASH + batchId.substring(SEQUENCED.length());
  }

  /** The ID of the claim which says that a batch {@linkplain ProducerBatch#resumes resumes}. */
  public static String resumptionId(String batchId) {
    return RESUMPTION + batchId.substring(SEQUENCED.length());
  }

  /** An ID that a node makes up for the batch of a producer that is not idempotent. */
  public static String unsequenced(String run, int partition, long number) {
    return ANY + "-" + run + Home.suffix(partition) + ":" + number;
  }

  /** Whether a producer chose the write's bucket, whatever its rows' keys. */
  public static boolean isProduced(String id) {
    return id.startsWith(ANY);
  }

  /** Whether that producer is idempotent. */
  public static boolean isSequenced(String id) {
    return id.startsWith(SEQUENCED);
  }

  /** The text before the number, which stands for one producer in one partition. */
  public static String writer(String id) {
    return id.substring(0, id.lastIndexOf(':'));
  }

  public static long number(String id) {
    return Long.parseLong(id, id.lastIndexOf(':') + 1, id.length(), 10);
  }

  /** The number of the batch that ends just before a sequence number. */
  public static long number(short epoch, long sequence) {
    return ((long) epoch << SEQUENCE_BITS) + sequence;
  }

  public static int epoch(long number) {
    return (int) (number >>> SEQUENCE_BITS);
  }

  /** How many records the producer has sent to the partition in its epoch. */
  public static long sequence(long number) {
    return number & SEQUENCE_MASK;
  }

  /** A batch's digest, from the hashes of all its records and of its last one. It is never 0. */
  public static long digest(long batchHash, long lastRecordHash) {
    long digest = (batchHash & ~LAST_RECORD_BITS) | (lastRecordHash & LAST_RECORD_BITS);
    return digest == 0 ? ~LAST_RECORD_BITS : digest;
  }

  /**
   * Whether a logged batch ends with a record. For any other record, this is true with a chance of
   * {@code nextOffset} in 2^56.
   *
   * @param storedDigest the batch's digest plus its offset
   * @param nextOffset where its bucket ends
   */
  public static boolean endsWith(long storedDigest, long recordHash, long nextOffset) {
    return ((storedDigest - recordHash) & LAST_RECORD_BITS) < nextOffset;
  }

  /** Adds the multiple of 2^31 that brings a batch's number nearest to its writer's highest. */
  public static long unwrap(long number, long highest) {
    return epoch(number) != epoch(highest)
        ? number
        : number + Math.max(0, highest - number + WRAP / 2) / WRAP * WRAP;
  }
}
