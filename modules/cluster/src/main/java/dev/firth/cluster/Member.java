package dev.firth.cluster;

import dev.firth.tables.Peer;

/**
 * One incarnation of a node.
 *
 * @param id never used twice, unlike the name
 * @param url where it serves HTTP, the stream protocol and its peers
 */
public record Member(String id, String name, String url, String flightUrl) {
  public Peer peer() {
    return new Peer(id, name, url);
  }
}
