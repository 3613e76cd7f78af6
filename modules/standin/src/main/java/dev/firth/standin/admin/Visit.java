package dev.firth.standin.admin;

/**
 * What counts and faults need to know of a request.
 *
 * @param key the object's key, or a list's prefix
 */
public record Visit(
    String accessKey, String operation, String key, boolean write, boolean conditional) {}
