package dev.firth.runtime;

import org.jspecify.annotations.Nullable;

/**
 * Everything that takes much of a node's memory, with the most that it may have.
 *
 * <p>Direct memory is divided outright. The limits on the heap add up to several heaps, so that a
 * node with one kind of work can give most of it to that. {@link HeapBudget} keeps their sum within
 * one. See journal/decisions/one-heap-budget.md.
 */
public enum MemoryUse {
  /** Logged rows that are not yet in an uploaded file: the write buffer. */
  ROWS(Kind.DIRECT, 45, 100),
  /** Merged files that wait for their upload. */
  MERGED_FILES(Kind.DIRECT, 1, 6),

  CONNECTIONS(Kind.STATE, 20, 100),
  WRITE_IDS(Kind.STATE, 15, 100),
  /** Tables' cached metadata. */
  TABLES(Kind.STATE, 25, 100),
  /** The schemas of the tables that are being written. */
  SCHEMAS(Kind.STATE, 1, 1, TABLES),
  /** What followers have read from files, and keep for each other. */
  FOLLOWED_FILES(Kind.STATE, 1, 1, TABLES),
  /** An owner's copy of its latest rows, for followers. */
  FOLLOWED_ROWS(Kind.STATE, 1, 8, ROWS),
  TOKENS(Kind.STATE),
  CONSUMER_GROUPS(Kind.STATE),

  /** Requests from their first byte, and unread HTTP answers. */
  REQUESTS(Kind.WRITING, 20, 100),
  /** The copies that a large write takes while it is converted. */
  CONVERSIONS(Kind.WRITING),
  /** Writes of several buckets that their coordinator has yet to answer. */
  BUNDLED_WRITES(Kind.WRITING, 1, 2, ROWS),
  /** Writes that wait for room in the buffer. */
  WAITING_WRITES(Kind.WRITING, 1, 4, ROWS),
  FORWARDED_WRITES(Kind.WRITING, 1, 4, ROWS),
  /** The pages of files that are being encoded. */
  FLUSHES(Kind.WRITING),
  /** Rows that are read from a log to be flushed again. */
  REWRITES(Kind.WRITING, 1, 8, ROWS),
  /** Cached segments of dead nodes' logs. */
  DEAD_LOGS(Kind.WRITING, 1, 3, ROWS),
  /** Rows of those logs that are being flushed. */
  RESCUES(Kind.WRITING, 1, 3, ROWS),

  /** Rows read ahead for Kafka's consumers, and their unread answers. */
  KAFKA_ANSWERS(Kind.YIELDING, 1, 1, REQUESTS),
  /** Rows that wait to be printed for HTTP followers. */
  FOLLOWED_PAGES(Kind.YIELDING, 1, 2, REQUESTS),
  /** Files that are being decoded for followers. */
  DECODING(Kind.YIELDING, 1, 4, FOLLOWED_FILES),
  /** Decoded files of a partitioned table that wait for the others of their flush. */
  JOINING(Kind.YIELDING, 1, 4, FOLLOWED_FILES),
  /** The parsed bodies of calls on the catalog and on imports. */
  CALLS(Kind.YIELDING, 2, 1, REQUESTS),
  MERGES(Kind.YIELDING, 1, 6),
  /**
   * The copy that an erasure builds of another writer's file. The pages that it reads come on top.
   */
  ERASURES(Kind.YIELDING, 1, 6),
  /** The keys and the files of latest rows that are being made. The pages read come on top. */
  LATEST_ROWS(Kind.YIELDING, 1, 3),
  /** The footers of imported files that are being checked. Their pages come on top. */
  IMPORT_CHECKS(Kind.YIELDING, 1, 8),
  /** The manifest entries of those files. */
  IMPORT_ENTRIES(Kind.YIELDING, 1, 6);

  /** Where the memory is, and how its user fares when the heap is short. */
  public enum Kind {
    /** Outside the heap, in direct memory of the same size. */
    DIRECT,
    /** Kept between requests. Its caches shrink when the sum of this kind grows too large. */
    STATE,
    /** The write path, which may use all that is left. */
    WRITING,
    /** Readers and upkeep, which leave some room for the write path. */
    YIELDING
  }

  private final Kind kind;
  private final int numerator;
  private final int denominator;
  private final @Nullable MemoryUse basis;

  /** Its limit is no share of the heap, but a fixed size or a number of threads. */
  MemoryUse(Kind kind) {
    this(kind, 1, 1, null);
  }

  MemoryUse(Kind kind, int numerator, int denominator) {
    this(kind, numerator, denominator, null);
  }

  /** Its limit is in proportion to that of the basis, and comes on top of it. */
  MemoryUse(Kind kind, int numerator, int denominator, @Nullable MemoryUse basis) {
    this.kind = kind;
    this.numerator = numerator;
    this.denominator = denominator;
    this.basis = basis;
  }

  public Kind kind() {
    return kind;
  }

  /** Its limit, given that of its basis or, if it has none, the size of the heap. */
  public long of(long basisBytes) {
    return basisBytes / denominator * numerator;
  }

  /** Its limit on a node with this heap. */
  public long limit(long heapBytes) {
    return of(basis == null ? heapBytes : basis.limit(heapBytes));
  }
}
