package dev.firth.cluster.flush;

import static dev.firth.cluster.FlowLimits.FLUSH_MS;

import dev.firth.cluster.Context;
import dev.firth.cluster.Counters;
import dev.firth.cluster.KnownTables;
import dev.firth.cluster.Member;
import dev.firth.cluster.log.DeadLog;
import dev.firth.cluster.log.PartRef;
import dev.firth.cluster.log.Section;
import dev.firth.cluster.membership.Health;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Gate;
import dev.firth.runtime.Json;
import dev.firth.runtime.MemoryUse;
import dev.firth.tables.Flush;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableRef;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Lets other nodes write a hot table's flushes while its owner is short of room. They read the rows
 * from the owner's log on the store, which spares the owner the encoding and half of its sending.
 *
 * <p>The owner names only segments of its durable prefix, keeps its own copy of the rows, and
 * commits the files itself. So a helper that fails or is late costs only time. An heir shares out a
 * large rescue in the same way.
 */
public final class SharedFlushes {
  private static final String FLUSH = "flush";

  /** With less than this in each segment, a table's reads would cost more than they save. */
  private static final int HOT_SECTION_BYTES = 512 << 10;

  /**
   * Some of a table's parts of a log, and what {@link Flush} says of their times.
   *
   * @param from for each bucket, the first offset that is wanted; empty for all the rows
   */
  public record Request(
      TableRef table,
      String incarnation,
      List<PartRef> parts,
      List<Long> from,
      long bytes,
      long oldestAckMs,
      long throughMs) {}

  private final Context context;
  private final Backlog backlog;
  private final Backlog.Account account;
  private final ArrayDeque<Member> helpers = new ArrayDeque<>();
  private final Gate rewriting;
  private @Nullable Health health;
  private boolean shortOfRoom;

  SharedFlushes(Context context, Backlog backlog) {
    this.context = context;
    this.backlog = backlog;
    this.account = backlog.openAccount();
    this.rewriting = new Gate(MemoryUse.REWRITES.of(context.bufferBytes()));
    context.loop().heap().watch(MemoryUse.REWRITES, rewriting::used);
  }

  /** Starts to answer other nodes, and to ask them. */
  public void start(Health judge) {
    health = judge;
    context
        .peers()
        .serve(FLUSH, body -> help(Json.read(body, Request.class)).thenApply(Json::write));
  }

  /** Sets the nodes that have room to help. */
  public void setHelpers(List<Member> members) {
    helpers.clear();
    helpers.addAll(members);
  }

  public void setShortOfRoom(boolean isShort) {
    shortOfRoom = isShort;
  }

  /**
   * Has a helper write the flush of these sections, if that is worth it. An empty result leaves it
   * to the caller.
   */
  CompletableFuture<Optional<Flush>> delegate(
      List<Section> sections, long oldestAckMs, long throughMs) {
    long bytes = sections.stream().mapToLong(Section::memoryBytes).sum();
    long segments = sections.stream().mapToLong(Section::slot).distinct().count();
    boolean hot = bytes * context.loop().scale() > segments * HOT_SECTION_BYTES;
    if (!shortOfRoom || !hot) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    List<PartRef> parts = sections.stream().map(Section::ref).toList();
    TableRef table = sections.getFirst().table();
    return delegate(
        new Request(table, context.self().id(), parts, List.of(), bytes, oldestAckMs, throughMs));
  }

  /** Has a helper write a flush, if one will. */
  public CompletableFuture<Optional<Flush>> delegate(Request request) {
    Health judge = health;
    helpers.removeIf(member -> judge == null || !judge.seemsWell(member));
    if (judge == null || helpers.isEmpty()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    Member helper = helpers.removeFirst();
    helpers.addLast(helper);
    CompletableFuture<byte[]> reply = new CompletableFuture<>();
    Futures.pipe(
        context.peers().call(helper.url(), FLUSH, Json.write(request), 2 * FLUSH_MS), reply);
    watch(judge, helper, reply);
    return reply
        .thenApply(
            answer -> {
              context.counters().add(Counters.Name.SHARED_FLUSHES, 1);
              return Optional.of(Json.read(answer, Flush.class));
            })
        .exceptionally(
            _ -> {
              helpers.remove(helper);
              return Optional.empty();
            });
  }

  /** Takes note that this node has committed a table's rows from a dead node's log. */
  public void rescued() {
    backlog.rescued();
  }

  /** Fails if no node can write the table's files. */
  public void requireWritable(TableRef table) {
    if (backlog.unwritable().contains(table)) {
      throw backlog.unwritable().refusal(table);
    }
  }

  /** Writes one of this node's own flushes again, from its log. */
  CompletableFuture<Flush> rewrite(Request request) {
    return rewriting.run(
        request.bytes(),
        () -> {
          requireWritable(request.table());
          account.hold(request.bytes());
          return flush(request).whenComplete((_, _) -> account.hold(-request.bytes()));
        });
  }

  /** A helper that is late must show that it is well, or a pause would cost the whole timeout. */
  private void watch(Health judge, Member helper, CompletableFuture<byte[]> reply) {
    var _ =
        context
            .loop()
            .sleep(FLUSH_MS / 2)
            .thenCompose(_ -> judge.survey(reply.isDone() ? List.of() : List.of(helper)))
            .thenAccept(
                well -> {
                  if (well.isEmpty()) {
                    reply.completeExceptionally(
                        new FirthException(ErrorCode.UNAVAILABLE, helper.name() + " is unwell"));
                  } else {
                    watch(judge, helper, reply);
                  }
                });
  }

  /** The work is a debt like this node's own, so it takes room from new writes. */
  private CompletableFuture<Flush> help(Request request) {
    if (shortOfRoom || context.life().over() || backlog.room() < request.bytes()) {
      throw new FirthException(ErrorCode.OVERLOADED, context.self().name() + " has no room");
    }
    requireWritable(request.table());
    account.hold(request.bytes());
    account.owe(request.bytes());
    return account
        .pay(request.bytes(), context.loop().nowMs(), () -> flush(request))
        .whenComplete(
            (_, error) -> {
              account.hold(-request.bytes());
              account.owe(error == null ? 0 : -request.bytes());
            });
  }

  private CompletableFuture<Flush> flush(Request request) {
    DeadLog log = new DeadLog(context.loop(), context.storage(), request.incarnation());
    return Futures.both(
            context.streams().load(request.table()),
            log.named(request.table(), request.parts()),
            (found, parts) ->
                new LogFlushWriter(context)
                    .write(
                        found.orElseThrow(() -> KnownTables.gone(request.table())),
                        log,
                        parts,
                        request.from()))
        .thenApply(
            flush ->
                new Flush(
                    flush.ranges(),
                    flush.files(),
                    request.oldestAckMs(),
                    request.throughMs(),
                    flush.tie()));
  }
}
