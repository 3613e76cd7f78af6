package dev.firth.cluster.log;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a part of a segment says about bundles. Exactly one of the three is there. */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Note(@Nullable Tentative tentative, @Nullable Begin begin, @Nullable Abort abort) {
  /**
   * The part's entries count only if this bundle is committed.
   *
   * @param tie see {@link dev.firth.tables.Flush#tie}
   * @param oldestOpen the table's first part in this log that was undecided then, if any
   */
  public record Tentative(String coordinator, long bundle, long tie, @Nullable PartId oldestOpen) {}

  /**
   * The log's writer coordinates this bundle. The part has no entries.
   *
   * @param after the bundle that must be committed first, or 0
   * @param owners the incarnations whose logs get a part of it
   */
  public record Begin(long bundle, long after, List<String> owners) {}

  /**
   * An earlier part was aborted. The offsets of the parts between that and this one still count its
   * rows, and those of later parts do not. The part has no entries.
   *
   * @param rows how many it had in each bucket
   */
  public record Abort(PartId part, Map<Integer, Long> rows) {}

  public static Note of(Tentative tentative) {
    return new Note(tentative, null, null);
  }

  public static Note of(Begin begin) {
    return new Note(null, begin, null);
  }

  public static Note of(Abort abort) {
    return new Note(null, null, abort);
  }
}
