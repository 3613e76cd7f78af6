package dev.firth.client;

import java.util.List;

/** Lets tests ask which IDs a key's bucket knows, whatever their rows. */
public final class UsedIds {
  private UsedIds() {}

  public static List<Boolean> of(TableWriter writer, Object key, List<String> ids) {
    return writer.used(key, ids);
  }
}
