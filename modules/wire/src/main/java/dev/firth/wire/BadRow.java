package dev.firth.wire;

/**
 * A row of an import's inputs that was set aside.
 *
 * @param line where it starts, counted from 1; in Parquet, the row's number
 * @param text the row as the input has it, or the start of a long one
 */
public record BadRow(String file, long line, String reason, String text) {}
