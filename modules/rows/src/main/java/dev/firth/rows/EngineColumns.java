package dev.firth.rows;

import java.util.Locale;
import java.util.Set;
import org.apache.iceberg.MetadataColumns;

/** Engines cannot read a table whose column has the name of one that they add themselves. */
public final class EngineColumns {
  /** Arrow's datasets, which PyIceberg reads with, add these to every table. */
  private static final Set<String> ARROW_COLUMNS =
      Set.of("__filename", "__fragment_index", "__batch_index", "__last_in_fragment");

  private EngineColumns() {}

  public static boolean has(String name) {
    return MetadataColumns.isMetadataColumn(name.toLowerCase(Locale.ROOT))
        || ARROW_COLUMNS.contains(name);
  }
}
