package dev.firth.cluster.recovery;

import dev.firth.cluster.Context;
import dev.firth.cluster.bundle.Bundles;
import dev.firth.cluster.directory.Directory;
import dev.firth.cluster.log.ReplayMemory;
import dev.firth.cluster.membership.Health;
import dev.firth.cluster.membership.NodeRecord;
import dev.firth.cluster.membership.Progress;
import dev.firth.cluster.membership.Watch;
import dev.firth.ids.WriteIds;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Timing;
import dev.firth.store.DamagedException;
import dev.firth.store.Stored;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One heir's part in the takeover of one incarnation.
 *
 * <pre>
 * Suspected -> Frozen     its record is frozen, by any heir or by itself
 * Frozen    -> Sealed     its log is sealed, and its indexes are read
 * Sealed    -> Retired    every table's buckets are handed on, and its rows committed
 * </pre>
 *
 * Anyone can repeat any step, so a step that fails is simply tried again, and no heir has to hear
 * that another has finished or died.
 */
final class Takeover {
  private static final Logger LOG = LoggerFactory.getLogger(Takeover.class);

  /** The pause after a failure, which is mostly damage that someone must repair. */
  static final long RETRY_MS = 5 * Timing.TRIP_MS;

  /** The parts of an incarnation that takeovers work with. */
  record Tools(
      Context context,
      Health health,
      Directory directory,
      Rescue rescue,
      WriteIds ids,
      Bundles bundles,
      ReplayMemory memory) {}

  private sealed interface State {}

  /** The node may be alive, so its log is only read. */
  private record Suspected(ReadAhead log) implements State {}

  /** The record can no longer change, so it says for good where the log must be read from. */
  private record Frozen(ReadAhead log) implements State {}

  /** The node can acknowledge nothing more. */
  private record Sealed(SealedLog log) implements State {}

  /** Nothing is left that anyone needs. */
  private record Retired() implements State {}

  private final Tools tools;
  private final Context context;
  private final Watch watch;
  private final CoHeirs others;
  private State state;

  /**
   * The version of the record that is being swapped. A newer one need not wait for that to lose.
   */
  private @Nullable Stored<NodeRecord> swapping;

  private @Nullable Progress sealedBy;
  private long notBeforeMs = Long.MIN_VALUE;
  private long startMs;
  private String cause = "it gave up or was frozen by another heir";

  Takeover(Tools tools, Watch watch) {
    this.tools = tools;
    this.context = tools.context();
    this.watch = watch;
    this.others = new CoHeirs(context, tools.health(), watch);
    this.state = new Suspected(readAfresh());
  }

  /** Does whatever can be done now. It is called several times a second. */
  void advance() {
    if (watch.state() == NodeRecord.State.RETIRED) {
      state = new Retired();
    } else if (!(state instanceof Suspected) && !record().value().progress().equals(sealedBy)) {
      // The frozen record had gone back, and the true one has been restored.
      state = new Suspected(readAfresh());
    }
    if (context.life().over() || context.loop().nowMs() < notBeforeMs) {
      return;
    }
    others.review();
    switch (state) {
      case Suspected(ReadAhead log) -> {
        if (watch.state() == NodeRecord.State.LIVE) {
          freezeIfDead(log);
        } else {
          startMs = swapping != null ? startMs : context.loop().nowMs();
          seal(log);
        }
      }
      case Sealed(SealedLog log) -> {
        log.advance();
        if (log.recovered() && !record().equals(swapping)) {
          swap(NodeRecord.State.RETIRED, Progress.retired(log.end()));
        }
      }
      case Frozen _ -> others.report(true);
      case Retired _ -> {}
    }
  }

  /** Takes in another heir's report. If that has sealed the log, this one's try is not awaited. */
  void hear(CoHeirs.Report report) {
    boolean knewOfSeal = others.seal().isPresent();
    others.hear(report);
    if (!knewOfSeal && others.seal().isPresent() && state instanceof Frozen(ReadAhead log)) {
      seal(log);
    }
  }

  private ReadAhead readAfresh() {
    return new ReadAhead(tools, others, watch.member());
  }

  private Stored<NodeRecord> record() {
    return watch.record().orElseThrow();
  }

  private void freezeIfDead(ReadAhead log) {
    log.read(watch.progress());
    if (tools.health().dead(watch) && !record().equals(swapping)) {
      startMs = context.loop().nowMs();
      cause = watch.died() ? "it had ended or rejoined" : "its heartbeats stopped";
      swap(NodeRecord.State.FROZEN, watch.progress());
      log.beginRescues();
    }
  }

  private void seal(ReadAhead log) {
    state = new Frozen(log);
    sealedBy = record().value().progress();
    // An heir that lost the race for the freeze would need a second trip to learn of it.
    others.report(true);
    var takers = tools.directory().placement().takersFrom(watch.member());
    Futures.on(
        log.seal(record().value().progress()),
        contents -> {
          if (state instanceof Frozen(ReadAhead current) && current == log) {
            state = new Sealed(new SealedLog(tools, others, log, contents, takers, startMs, cause));
            others.sealedHere(contents.end());
            advance();
          }
        },
        error -> {
          if (state instanceof Frozen(ReadAhead current) && current == log) {
            // Nothing is kept, in case what was read is repaired.
            state = new Suspected(readAfresh());
            failed(error);
          }
        });
    log.beginRescues();
  }

  private void swap(NodeRecord.State to, Progress progress) {
    Stored<NodeRecord> from = record();
    swapping = from;
    long sentMs = context.loop().nowMs();
    CompletableFuture<Stored<NodeRecord>> swap =
        NodeRecord.move(context.loop(), context.storage(), from, to, progress);
    Futures.on(
        swap,
        seen -> {
          watch.saw(seen, sentMs, context.loop().nowMs());
          if (watch.state() == NodeRecord.State.FROZEN && state instanceof Suspected) {
            advance();
          }
          swapping = from.equals(swapping) ? null : swapping;
          advance();
        },
        error -> {
          swapping = from.equals(swapping) ? null : swapping;
          failed(error);
        });
  }

  /**
   * A slow heir finds the log erased by one that has finished. The register of damage logs an
   * object that stays missing.
   */
  static boolean worthLogging(Throwable error) {
    return !(error instanceof DamagedException damage && damage.isMissing());
  }

  private void failed(Throwable error) {
    if (watch.state() != NodeRecord.State.RETIRED
        && !context.life().over()
        && worthLogging(error)) {
      String name = watch.member().name();
      LOG.error("The takeover of {} failed, and will be tried again: {}", name, "" + error);
    }
    notBeforeMs = context.loop().nowMs() + RETRY_MS;
  }
}
