package dev.firth.erasure;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.firth.tables.Conditions;
import dev.firth.tables.ErasureMark;
import dev.firth.tables.TableFiles.Version;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The record of one erasure. Any node can go on from it.
 *
 * @param terms the condition. It may be personal data, so a closed record has only its digest.
 * @param force whether tags, branches, staged writes and engines' uncommitted files may be lost
 * @param result null until it is closed. Until then, the counts are in the table's head.
 */
record Erasure(
    int format,
    String nonce,
    String id,
    long openedMs,
    List<Conditions.Term> terms,
    String digest,
    boolean force,
    Stage stage,
    Report report,
    @Nullable Result result) {
  static final int FORMAT = 1;

  Erasure {
    if (format != FORMAT) {
      throw new IllegalArgumentException("Unknown format " + format + " of an erasure");
    }
  }

  /**
   * In order. A broken seal takes EXPIRING back to REWRITING, and any open state can be cancelled.
   */
  enum State {
    STARTING,
    REWRITING,
    EXPIRING,
    DELETING,
    ERASED,
    CANCELLED
  }

  /** The version up to which streamed rows are erased, and where its buckets end. */
  record Cut(long sequence, List<Long> offsets) {}

  /** The version at which the head has sealed the erasure, and when that was first seen. */
  record Clean(long sequence, long atMs) {}

  /**
   * The head's counter and the store's time just after the earlier versions had expired. A restore
   * moves the time on.
   *
   * @param aheadMs the time of the table's newest object then, if that was later, or else 0
   */
  record Expired(
      long counter, long storeMs, @JsonInclude(JsonInclude.Include.NON_DEFAULT) long aheadMs) {}

  /** A state, with what the states before it have found. */
  record Stage(State state, @Nullable Cut cut, @Nullable Clean clean, @Nullable Expired expired) {
    static final Stage FIRST = new Stage(State.STARTING, null, null, null);

    static Stage rewriting(Cut cut) {
      return new Stage(State.REWRITING, cut, null, null);
    }

    Stage expiring(Clean found) {
      return new Stage(State.EXPIRING, cut, found, null);
    }

    Stage deleting(Expired done) {
      return new Stage(State.DELETING, cut, clean, done);
    }
  }

  /**
   * What users are told. Nothing is decided by it.
   *
   * @param obstacles what a person must resolve before the erasure can end
   */
  record Report(String progress, List<String> obstacles) {
    private static final int MAX_OBSTACLES = 20;

    static Report of(String progress) {
      return new Report(progress, List.of());
    }

    static List<String> openImports(Collection<String> ids) {
      return ids.stream()
          .map(
              "Import '%s' is open, and its files may have such rows. Commit or abort it"
                  ::formatted)
          .toList();
    }

    static Report blocked(List<String> obstacles) {
      return new Report(
          "Obstacles: " + obstacles.size(), obstacles.stream().limit(MAX_OBSTACLES).toList());
    }
  }

  record Result(long rows, long files, long closedMs) {}

  boolean closed() {
    return result != null;
  }

  Erasure with(Stage next, Report latest) {
    return new Erasure(format, nonce, id, openedMs, terms, digest, force, next, latest, result);
  }

  Erasure withForce() {
    return new Erasure(format, nonce, id, openedMs, terms, digest, true, stage, report, result);
  }

  Erasure withNonce(String fresh) {
    return new Erasure(format, fresh, id, openedMs, terms, digest, force, stage, report, result);
  }

  Erasure close(State state, Version latest, long nowMs) {
    ErasureMark mark = latest.erasures().getOrDefault(id, ErasureMark.NEW);
    return new Erasure(
        format,
        nonce,
        id,
        openedMs,
        List.of(),
        digest,
        force,
        new Stage(state, stage.cut, stage.clean, stage.expired),
        Report.of(""),
        new Result(mark.rows(), mark.files(), nowMs));
  }
}
