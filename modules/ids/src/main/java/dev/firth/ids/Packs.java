package dev.firth.ids;

/**
 * The names of packs. A pack is what one checkpoint or merge writes: a run for each of many
 * buckets, in one or more objects ("parts") that live and die together.
 */
final class Packs {
  static final String PREFIX = "ids/";

  private Packs() {}

  static String name(String incarnation, long number) {
    return PREFIX + incarnation + "/" + number;
  }

  static String key(String pack, int part) {
    return pack + "." + part;
  }

  static String of(String key) {
    return key.substring(0, key.lastIndexOf('.'));
  }
}
