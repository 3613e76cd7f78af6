package dev.firth.bench.check;

/** A data file as a manifest lists it. */
public record DataFileRef(String path, long bytes, long rows) {}
