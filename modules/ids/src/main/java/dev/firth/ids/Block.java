package dev.firth.ids;

import org.jspecify.annotations.Nullable;

/** The part of a run that is read at once. {@link Memory} decides what of it stays in memory. */
final class Block {
  final IdKey first;
  final int part;
  final Extent filterAt;
  final Extent dataAt;
  byte @Nullable [] filter;
  byte @Nullable [] data;

  /** Set once no bucket uses the block, so that a late read does not cache it again. */
  boolean discarded;

  Block(IdKey first, int part, Extent filterAt, Extent dataAt) {
    this.first = first;
    this.part = part;
    this.filterAt = filterAt;
    this.dataAt = dataAt;
  }
}
