package dev.firth.tables;

/**
 * One incarnation of a node, as a head names its committer.
 *
 * @param id the incarnation's
 */
public record Peer(String id, String name, String url) {}
