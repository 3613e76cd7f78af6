package dev.firth.rows;

import java.nio.ByteBuffer;

/** The encoded rows of one write that fall in one bucket, in the order written. */
public record BucketRows(int bucket, int rowCount, ByteBuffer bytes) {}
