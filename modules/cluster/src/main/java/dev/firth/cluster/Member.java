package dev.firth.cluster;

/**
 * One incarnation of a node.
 *
 * @param id never used twice, unlike the name
 * @param url where it serves HTTP, the stream protocol and its peers
 */
public record Member(String id, String name, String url, String flightUrl) {}
