package dev.firth.cluster.ownership;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.firth.cluster.Context;
import dev.firth.cluster.Counters;
import dev.firth.cluster.Member;
import dev.firth.cluster.NodeStatus;
import dev.firth.cluster.log.DeadLog;
import dev.firth.cluster.log.Part;
import dev.firth.cluster.membership.NodeRecord;
import dev.firth.cluster.membership.Progress;
import dev.firth.cluster.membership.Watch;
import dev.firth.cluster.membership.Watcher;
import dev.firth.cluster.ownership.BucketRecords.Read;
import dev.firth.ids.IdSnapshot;
import dev.firth.ids.WriteIds;
import dev.firth.runtime.Futures;
import dev.firth.store.Stored;
import dev.firth.tables.StreamTable;
import dev.firth.wire.TableRef;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One heir's part in the takeover of one incarnation:
 *
 * <ol>
 *   <li>Freeze its record, then seal its log.
 *   <li>For each table, commit the log's rows and store its write IDs, then hand each bucket on.
 *   <li>Retire the record.
 * </ol>
 *
 * The rows are written as Parquet during the first step. Anyone can repeat any step. The {@link
 * CoHeirs} share the tables out, and each later goes over the shares of the others, so none has to
 * hear that another has finished or died.
 */
final class Takeover {
  private static final Logger LOG = LoggerFactory.getLogger(Takeover.class);

  /**
   * How long an heir leaves a table to each heir before it that still seems well. It is doubled
   * while its own rescues are slow: the others' then are too, and repeating them would slow all.
   */
  private static final long TURN_MS = 3_500;

  /** The same, from the seal on, for a table that no heir has said it is at work on. */
  private static final long UNCLAIMED_TURN_MS = 400;

  private static final long LOOK_MS = 500;
  private static final long RETRY_MS = 1_000;

  /** The parts of an incarnation that takeovers work with. */
  record Tools(
      Context context, Watcher watcher, Directory directory, Rescue rescue, WriteIds ids) {}

  /** The log as it was before its seal, and the rescues that were begun from that. */
  private record Preview(
      Progress progress,
      CompletableFuture<List<Part>> parts,
      CompletableFuture<Holdings> holdings,
      Map<TableRef, CompletableFuture<Rescue.Begun>> begun) {}

  /** What one reading of the sealed log found. After a failure the log is read afresh. */
  private record Legacy(DeadLog log, long end, List<Estate> estates, long atMs) {}

  private final Tools tools;
  private final Context context;
  private final Watch watch;
  private final Member dead;
  private final CoHeirs others;
  private DeadLog log;

  private final Set<TableRef> running = new HashSet<>();
  private final Set<TableRef> finished = new HashSet<>();
  private @Nullable Legacy legacy;
  private String cause = "it gave up or was frozen by another heir";
  private @Nullable Preview preview;
  private boolean moving;
  private boolean sealing;
  private boolean toldOfSeal;
  private long startMs = -1;
  private long notBeforeMs = Long.MIN_VALUE;
  private long nextLookMs = Long.MIN_VALUE;
  private int handedOn;

  Takeover(Tools tools, Watch watch) {
    this.tools = tools;
    this.context = tools.context();
    this.watch = watch;
    this.dead = watch.member();
    this.others = new CoHeirs(context, tools.watcher(), watch);
    this.log = new DeadLog(context.loop(), context.storage(), dead.id());
  }

  /** Does whatever can be done now. It is called several times a second. */
  void advance() {
    if (context.life().over()
        || context.loop().nowMs() < notBeforeMs
        || watch.state() == NodeRecord.State.RETIRED) {
      return;
    }
    Stored<NodeRecord> record = watch.record().orElseThrow();
    Progress progress = record.value().progress();
    if (watch.state() == NodeRecord.State.LIVE) {
      Preview ahead = preview(progress);
      if (tools.watcher().dead(watch) && !moving) {
        startMs = context.loop().nowMs();
        cause = "its heartbeats stopped";
        move(record, NodeRecord.State.FROZEN, progress);
        begin(ahead);
      }
    } else if (!(legacy instanceof Legacy found)) {
      startMs = startMs < 0 ? context.loop().nowMs() : startMs;
      if (!sealing) {
        Preview ahead = preview(progress);
        seal(ahead);
        begin(ahead);
      }
    } else if (finished.size() < found.estates().size()) {
      List<Estate> due = found.estates().stream().filter(e -> ourTurn(found, e.table())).toList();
      others.claim(due.stream().map(Estate::table).toList());
      due.forEach(estate -> start(found, estate));
      maybeLookAtOthers(found);
    } else if (!moving) {
      long end = found.end();
      move(record, NodeRecord.State.RETIRED, new Progress(end, end, null, 0, false));
    }
  }

  /**
   * Takes in another heir's word. If that has sealed the log, this one's own try is not awaited.
   */
  void hear(CoHeirs.Word word) {
    others.hear(word);
    if (word.end() instanceof Long end && !toldOfSeal) {
      toldOfSeal = true;
      sealing = false;
      log.sealedAt(end);
    }
  }

  /** Spends the wait for certainty on reads, which are harmless if the node turns out alive. */
  private Preview preview(Progress progress) {
    if (preview == null || !preview.progress().equals(progress)) {
      CompletableFuture<List<Part>> parts = log.peek(progress.replayStart(), progress.position());
      var _ = parts.thenCompose(read -> Futures.each(ours(read).keySet(), context.streams()::warm));
      preview = new Preview(progress, parts, holdings(progress), new HashMap<>());
    }
    return preview;
  }

  private CompletableFuture<Holdings> holdings(Progress progress) {
    return Holdings.read(context.storage(), progress.holdings());
  }

  /** What was read is an unbroken run of slots, so the sealed log will start with it. */
  private void begin(Preview ahead) {
    DeadLog source = log;
    Futures.on(
        ahead.parts(),
        read -> {
          Map<TableRef, List<Part>> ours = ours(read);
          ours.keySet().removeIf(table -> !waiting(table) || ahead.begun().containsKey(table));
          others.claim(List.copyOf(ours.keySet()));
          ours.forEach(
              (table, parts) ->
                  ahead.begun().put(table, tools.rescue().begin(source, table, parts)));
        },
        _ -> {});
  }

  /** The parts of the tables for which this heir comes first. */
  private Map<TableRef, List<Part>> ours(List<Part> parts) {
    Map<TableRef, List<Part>> byTable =
        parts.stream().collect(groupingBy(Part::table, LinkedHashMap::new, toList()));
    byTable.keySet().removeIf(table -> others.rank(table) > 0);
    return byTable;
  }

  private void move(Stored<NodeRecord> record, NodeRecord.State state, Progress progress) {
    moving = true;
    long sentMs = context.loop().nowMs();
    step(
        NodeRecord.move(context.loop(), context.storage(), record, state, progress)
            .whenComplete((_, _) -> moving = false)
            .thenAccept(
                seen -> {
                  watch.saw(seen, sentMs, context.loop().nowMs());
                  if (watch.state() == NodeRecord.State.FROZEN) {
                    others.tellFrozen();
                  }
                }));
  }

  private void seal(Preview ahead) {
    sealing = true;
    DeadLog source = log;
    Progress progress = ahead.progress();
    step(
        ahead
            .parts()
            .exceptionally(_ -> List.of())
            .thenCompose(_ -> source.seal(progress.replayStart(), progress.position()))
            .thenAcceptBoth(
                ahead.holdings().exceptionallyCompose(_ -> holdings(progress)),
                (result, holdings) -> {
                  if (legacy == null && source == log) {
                    List<Estate> estates = Estate.of(holdings, result.parts());
                    legacy = new Legacy(source, result.end(), estates, context.loop().nowMs());
                    tools.directory().sealed(dead, estates);
                    if (!toldOfSeal) {
                      others.tellSealed(result.end());
                    }
                  }
                }));
  }

  private void step(CompletableFuture<Void> step) {
    Futures.on(
        step,
        _ -> {
          if (tools.watcher().dead(watch)) {
            advance();
          }
        },
        this::failed);
  }

  private boolean ourTurn(Legacy found, TableRef table) {
    if (!waiting(table)) {
      return false;
    }
    int rank = preview != null && preview.begun().containsKey(table) ? 0 : others.rank(table);
    long nowMs = context.loop().nowMs();
    if (tools.rescue().slow()) {
      return nowMs - startMs >= 2 * TURN_MS * rank;
    }
    return nowMs - startMs >= rank * TURN_MS
        || (!others.claimed(table) && nowMs - found.atMs() >= rank * UNCLAIMED_TURN_MS);
  }

  private boolean waiting(TableRef table) {
    return !running.contains(table) && !finished.contains(table);
  }

  /**
   * Buckets that the dead node was given but never wrote to are in no estate, and only its heirs
   * can tell that until it is retired. So the first heir does not sit out its turns: it goes over
   * each table as soon as another has begun to hand that on.
   */
  private void maybeLookAtOthers(Legacy found) {
    if (!others.selfIsFirst() || !running.isEmpty() || context.loop().nowMs() < nextLookMs) {
      return;
    }
    nextLookMs = context.loop().nowMs() + LOOK_MS;
    for (Estate estate : found.estates().stream().filter(e -> waiting(e.table())).toList()) {
      Futures.on(
          tools.directory().records().read(estate.table(), estate.anyBucket()),
          read -> {
            if (!read.record().ownedBy(dead) && waiting(estate.table()) && found.equals(legacy)) {
              start(found, estate);
            }
          },
          _ -> {});
    }
  }

  private void start(Legacy found, Estate estate) {
    running.add(estate.table());
    Futures.on(
        recover(found.log(), estate).whenComplete((_, _) -> running.remove(estate.table())),
        _ -> {
          finished.add(estate.table());
          if (running.isEmpty()) {
            report();
          }
        },
        this::failed);
  }

  private CompletableFuture<Void> recover(DeadLog source, Estate estate) {
    BucketRecords records = tools.directory().records();
    CompletableFuture<Optional<StreamTable>> rescued = rescue(source, estate);
    return Futures.map(
            estate.entries().keySet(),
            bucket -> records.read(estate.table(), bucket, estate.lastEpoch(bucket)))
        .thenCompose(
            all -> {
              List<Read> left = all.stream().filter(r -> r.record().ownedBy(dead)).toList();
              // An owner that has heard of a drop stops keeping the table's write IDs, so these may
              // fail.
              CompletableFuture<List<IdSnapshot>> extended =
                  Futures.done()
                      .thenCompose(
                          _ -> tools.ids().extend(left.stream().map(estate::ids).toList()));
              return rescued.thenCompose(
                  head ->
                      head.isEmpty()
                          ? Futures.each(left, records::close)
                          : extended.thenCompose(ids -> handOn(left, ids, head.get())));
            });
  }

  private CompletableFuture<Optional<StreamTable>> rescue(DeadLog source, Estate estate) {
    CompletableFuture<Rescue.Begun> begun =
        preview == null ? null : preview.begun().remove(estate.table());
    return tools
        .rescue()
        .finish(
            source,
            estate.parts(),
            begun != null ? begun : tools.rescue().begin(source, estate.table(), estate.parts()));
  }

  private CompletableFuture<Void> handOn(List<Read> left, List<IdSnapshot> ids, StreamTable head) {
    Directory directory = tools.directory();
    List<Integer> indexes = IntStream.range(0, left.size()).boxed().toList();
    return Futures.map(indexes, i -> handOn(left.get(i), ids.get(i), head))
        .thenAccept(
            swapped -> {
              handedOn += swapped.size();
              directory.news().announce(swapped);
            });
  }

  private CompletableFuture<Read> handOn(Read read, IdSnapshot ids, StreamTable head) {
    Directory directory = tools.directory();
    long committed = head.committed().get(read.bucket());
    if (committed < ids.through()) {
      throw new IllegalStateException(
          "Bucket %d of %s is committed to %d, short of %d"
              .formatted(read.bucket(), read.table(), committed, ids.through()));
    }
    Member next = directory.place(read, head.layout().buckets());
    return directory.records().handOver(read, next, ids);
  }

  private void report() {
    if (handedOn > 0) {
      long tookMs = context.loop().nowMs() - startMs;
      LOG.warn(
          "Took over {} buckets from {} in {} ms, as {}", handedOn, dead.name(), tookMs, cause);
      context.counters().add(Counters.Name.TAKEOVERS, 1);
      context
          .counters()
          .record(
              new NodeStatus.Handoff(
                  context.loop().wallMs(), dead.name(), cause, handedOn, tookMs));
      handedOn = 0;
    }
  }

  /** Starts again from the seal, with nothing cached, in case what was read has been repaired. */
  private void failed(Throwable error) {
    if (watch.state() != NodeRecord.State.RETIRED && !context.life().over()) {
      LOG.error("The takeover of {} failed, and will be tried again: {}", dead.name(), "" + error);
    }
    notBeforeMs = context.loop().nowMs() + RETRY_MS;
    log = new DeadLog(context.loop(), context.storage(), dead.id());
    preview = null;
    sealing = false;
    legacy = null;
  }
}
