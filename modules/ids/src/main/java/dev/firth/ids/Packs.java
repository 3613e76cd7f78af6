package dev.firth.ids;

/**
 * The names of packs. A pack is what one checkpoint or merge writes: a run for each of many
 * buckets, in one or more objects ("parts") that live and die together. Each incarnation numbers
 * its packs from 0.
 */
public final class Packs {
  public static final String PREFIX = "ids/";

  private Packs() {}

  /** The pack that an object belongs to. */
  public static String of(String key) {
    return key.substring(0, key.lastIndexOf('.'));
  }

  public static String writer(String key) {
    return key.substring(PREFIX.length(), key.lastIndexOf('/'));
  }

  public static long number(String key) {
    return Long.parseLong(key, key.lastIndexOf('/') + 1, key.lastIndexOf('.'), 10);
  }

  static String name(String incarnation, long number) {
    return PREFIX + incarnation + "/" + number;
  }

  static String key(String pack, int part) {
    return pack + "." + part;
  }
}
