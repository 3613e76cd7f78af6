package dev.firth.sim.world;

import org.jspecify.annotations.Nullable;

/**
 * One attempt at a store request.
 *
 * @param from null for an import worker
 * @param key the prefix of a listing, or the first key of a delete
 * @param body empty for all but puts
 */
public record Request(@Nullable Host from, Verb verb, String key, byte[] body) {
  /** What is asked. */
  public enum Verb {
    GET,
    LIST,
    PUT,
    PUT_IF,
    DELETE
  }

  public boolean writes() {
    return verb != Verb.GET && verb != Verb.LIST;
  }

  @Override
  public String toString() {
    return (from == null ? "worker" : from) + " " + verb + " " + key;
  }
}
