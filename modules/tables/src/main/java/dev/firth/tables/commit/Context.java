package dev.firth.tables.commit;

import dev.firth.runtime.Loop;
import dev.firth.store.Storage;
import dev.firth.tables.Owners;
import dev.firth.tables.head.Heads;

/** What the parts of a node's catalog share. */
public record Context(Loop loop, Storage storage, Heads heads, Owners owners, Counters counters) {
  /** The URI that the store's keys are relative to. */
  public String root() {
    return storage.uri("");
  }
}
