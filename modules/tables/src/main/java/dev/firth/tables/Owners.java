package dev.firth.tables;

/** The cluster as this module sees it. Prefer one of the narrower interfaces that it extends. */
public interface Owners extends Membership, Letters, BucketLogs, TableChanges {}
