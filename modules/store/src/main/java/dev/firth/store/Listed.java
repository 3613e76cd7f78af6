package dev.firth.store;

/** An object in a listing. */
public record Listed(String key, long size, long modifiedMs, String etag) {}
