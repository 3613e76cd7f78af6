package dev.firth.tables;

/** All that tables need of the cluster. A class that needs only one part takes that. */
public interface Owners extends Membership, Letters, BucketLogs, TableChanges {}
