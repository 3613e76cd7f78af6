package dev.firth.cluster.ingest;

/** What has become of an owner's part of a bundle. */
public enum Vote {
  DURABLE,
  /** It will never be logged, as its reservation or its bucket has gone. */
  LOST,
  /** It will never be logged, as its rows would need too many files. Fewer writes may fit. */
  TOO_LARGE
}
