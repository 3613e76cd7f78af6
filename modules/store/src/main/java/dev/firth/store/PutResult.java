package dev.firth.store;

/** The three outcomes of a conditional put. */
public sealed interface PutResult {
  /** The bytes were stored. */
  record Won(String etag) implements PutResult {}

  /** The bytes were not stored, and never will be. */
  record Lost() implements PutResult {}

  /** The bytes may have been stored, or may yet be. Delete nothing on this outcome. */
  record Unknown(String reason) implements PutResult {}
}
