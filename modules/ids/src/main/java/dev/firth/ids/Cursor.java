package dev.firth.ids;

/** Walks ranges of one writer's numbers after another, in the order of their first keys. */
abstract class Cursor {
  long high;
  long low;
  long first;
  long last;

  /** Moves to the next range, if there is one. */
  abstract boolean next();

  final boolean before(Cursor other) {
    return IdKey.compare(high, low, first, other.high, other.low, other.first) < 0;
  }
}
