package dev.firth.cluster.routing;

import static java.util.Objects.requireNonNull;

import dev.firth.cluster.Context;
import dev.firth.cluster.KnownTables;
import dev.firth.cluster.Member;
import dev.firth.cluster.Writes;
import dev.firth.cluster.directory.BucketRecords.Read;
import dev.firth.cluster.directory.Directory;
import dev.firth.cluster.directory.OwnerNews;
import dev.firth.cluster.ingest.Ingest;
import dev.firth.cluster.ingest.OwnedBucket;
import dev.firth.cluster.ingest.Reroutable;
import dev.firth.cluster.ingest.Tickets;
import dev.firth.cluster.membership.Health;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.MemoryUse;
import dev.firth.runtime.Timing;
import dev.firth.store.DamagedException;
import dev.firth.tables.Owners;
import dev.firth.wire.Answer;
import dev.firth.wire.Ask;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Place;
import dev.firth.wire.Request;
import dev.firth.wire.Share;
import dev.firth.wire.TableRef;
import dev.firth.wire.Timeouts;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Takes each request to its bucket's owner: straight in when that is this node, else by a route.
 */
public final class Router {
  private static final String WRITTEN = "written";

  record Question(TableRef table, int bucket, List<String> ids) {}

  @SuppressWarnings("ArrayRecordComponent")
  private record Reply(Member owner, byte[] body) {}

  private final Context context;
  private final KnownTables tables;
  private final Ingest ingest;
  private final Directory directory;
  private final Detours detours;
  private final QuietOwners quiet;
  private final SenderProof senderProof;
  private final Map<TableRef, Map<Integer, Route>> routes = new LinkedHashMap<>();

  /** The tickets of the shares that came in here, and whose owners have durably taken them. */
  private final Tickets settled;

  private final ForwardingMemory memory;

  final RandomGenerator tickets;

  public Router(
      Context context,
      KnownTables tables,
      Owners owners,
      Ingest ingest,
      Directory directory,
      Health health) {
    this.context = context;
    this.tables = tables;
    this.ingest = ingest;
    this.settled = new Tickets(context);
    this.memory = new ForwardingMemory(MemoryUse.FORWARDED_WRITES.of(context.bufferBytes()));
    context.loop().heap().watch(MemoryUse.FORWARDED_WRITES, memory::used);
    this.tickets = new SplittableRandom(context.self().id().hashCode());
    this.directory = directory;
    this.senderProof = new SenderProof(context, health);
    this.detours = new Detours(context, owners, health, this::submitForwarded);
    this.quiet = new QuietOwners(context, this, health.links());
    detours.serve(WRITTEN, this::writtenAsked);
    directory.news().listen(this::heard);
    context
        .life()
        .onEnd(
            reason -> {
              Answer.Refusal refusal =
                  new Answer.Refusal(ErrorCode.UNAVAILABLE, "The node stopped, as " + reason);
              List.copyOf(routes.keySet()).forEach(table -> forget(table, refusal));
            });
  }

  public Detours detours() {
    return detours;
  }

  /** See {@link Writes#submit}. */
  public void submit(Request request, Consumer<Answer> sender) {
    submit(request, true, sender);
  }

  /** See {@link Writes#submitForwarded}. */
  public void submitForwarded(Request request, Consumer<Answer> sender) {
    senderProof.check(request, sender, (proven, callback) -> submit(proven, false, callback));
  }

  private void submit(Request request, boolean mayForward, Consumer<Answer> sender) {
    switch (request) {
      case Ask ask -> ask(ask, mayForward, mayForward, sender);
      case Share share -> {
        OwnedBucket local = ingest.accepting(share.table(), share.bucket());
        Consumer<Answer> callback =
            mayForward ? new Noting(this, share.table(), share.place().ticket(), sender) : sender;
        if (local != null && (memory.isEmpty() || route(share).isClear())) {
          local.accept(local.tookPrevious(share) ? share : vouchedFor(share), callback);
        } else {
          passOn(share, mayForward, answer -> callback.accept(advised(answer)));
        }
      }
    }
  }

  /** Asks the owner itself, for a bundle's part, which cannot wait there as a share does. */
  public void askOwner(Ask ask, Consumer<Answer> callback) {
    ask(ask, true, false, callback);
  }

  private void passOn(Share share, boolean mayForward, Consumer<Answer> callback) {
    Route route = route(share);
    if (memory.room(route.ownerUrl(), share.table()) <= 0) {
      refuseForMemory(callback);
    } else {
      route.add(share.detached(), memory.hold(route.ownerUrl(), share, callback), mayForward);
    }
  }

  /**
   * What is granted will pass through here, so the sender asks for no more than there is room for.
   */
  private void ask(Ask ask, boolean mayForward, boolean mayGrant, Consumer<Answer> callback) {
    if (ingest.accepting(ask.table(), ask.bucket()) instanceof OwnedBucket local) {
      local.ask(ask, callback);
      return;
    }
    Route route = route(ask);
    long room = memory.room(route.ownerUrl(), ask.table());
    // During a handoff an ask waits all the same, since the new owner will have room of its own.
    if (memory.isFull() || (room <= 0 && !route.stalled())) {
      refuseForMemory(callback);
    } else if (mayGrant && route.maySkipAsk()) {
      callback.accept(new Answer.Grant(ask.within(room).bytes(), route.ownerUrl()));
    } else {
      route.add(ask.within(room), memory.hold(route.ownerUrl(), ask, callback), mayForward);
    }
  }

  /**
   * Puts this node's advice in the owner's place, as the sender is connected here. Forwarding a
   * write costs about as much as owning it, and moving buckets away sheds none.
   */
  private Answer advised(Answer answer) {
    return answer instanceof Answer.Ack ack && !ack.owner().equals(context.self().url())
        ? ack.withAdvice(ack.crowded(), ingest.shortOfRoom(), ingest.backlog().lingerMs())
        : answer;
  }

  private void refuseForMemory(Consumer<Answer> callback) {
    context.overload().note("too many are waiting for their owners");

    callback.accept(
        new Answer.Refusal(ErrorCode.OVERLOADED, "Too many writes are waiting for their owners"));
  }

  static void deliver(OwnedBucket local, Request request, Consumer<Answer> callback) {
    switch (request) {
      case Share share -> local.accept(share, callback);
      case Ask ask -> local.ask(ask, callback);
    }
  }

  /** See {@link Writes#written}. */
  public CompletableFuture<List<Boolean>> written(TableRef table, int bucket, List<String> ids) {
    byte[] request = Json.write(new Question(table, bucket, ids));
    return askUntil(context.loop().nowMs() + Timeouts.HOLD_MS, table, bucket, request)
        .thenApply(reply -> List.of(Json.read(reply.body(), Boolean[].class)));
  }

  /**
   * See {@link Owners#awaitWriters}. Only an owner that takes writes answers a question. No route
   * or client then pauses for longer than a silence, after which its write must get through, unless
   * that owner has failed meanwhile.
   */
  public CompletableFuture<Void> awaitWriters(TableRef table, int buckets) {
    long untilMs = context.loop().nowMs() + Timeouts.HANDOFF_MS;
    return Futures.map(IntStream.range(0, buckets).boxed().toList(), b -> directory.peek(table, b))
        .thenCompose(
            reads -> {
              List<Integer> used =
                  reads.stream().filter(r -> r.record().epoch() > 0).map(Read::bucket).toList();
              long askedMs = context.loop().nowMs();
              return servingOwners(untilMs, table, used)
                  .thenCompose(owners -> awaitCalm(untilMs, table, used, owners, askedMs));
            });
  }

  /** The owners are asked again so as to answer at the end of the pause, if they are as quick. */
  private CompletableFuture<Void> awaitCalm(
      long untilMs, TableRef table, List<Integer> buckets, List<Member> owners, long askedMs) {
    long pauseMs = Timeouts.SILENT_MS + Timeouts.OVERDUE_MS;
    long againMs = Math.max(context.loop().nowMs(), askedMs + pauseMs);
    return context
        .loop()
        .sleep(againMs - context.loop().nowMs())
        .thenCompose(_ -> servingOwners(untilMs, table, buckets))
        .thenCombine(context.loop().sleep(pauseMs), (next, _) -> next)
        .thenCompose(
            next ->
                Futures.map(owners.stream().filter(it -> !next.contains(it)).toList(), this::live)
                    .thenCompose(
                        live ->
                            live.contains(false) && context.loop().nowMs() < untilMs
                                ? awaitCalm(untilMs, table, buckets, next, againMs)
                                : Futures.done()));
  }

  /** The owners of these buckets, once each has answered. */
  private CompletableFuture<List<Member>> servingOwners(
      long untilMs, TableRef table, List<Integer> buckets) {
    return Futures.map(
            buckets,
            b -> askUntil(untilMs, table, b, Json.write(new Question(table, b, List.of()))))
        .thenApply(replies -> replies.stream().map(Reply::owner).distinct().toList());
  }

  /** A question waits for a bucket's next owner for as long as a write does. */
  private CompletableFuture<Reply> askUntil(
      long untilMs, TableRef table, int bucket, byte[] request) {
    return directory
        .locate(table, bucket)
        .thenCompose(
            read -> {
              Member owner = requireNonNull(read.record().owner());
              return (context.isSelf(owner)
                      ? writtenAsked(request)
                      : detours.call(owner.peer(), WRITTEN, request))
                  .thenApply(body -> new Reply(owner, body));
            })
        .exceptionallyCompose(
            error ->
                mayPass(Futures.cause(error))
                        && context.loop().nowMs() < untilMs
                        && !context.life().over()
                    ? context
                        .loop()
                        .sleep(Timing.TRIP_MS)
                        .thenCompose(_ -> askUntil(untilMs, table, bucket, request))
                    : CompletableFuture.failedFuture(error));
  }

  private static boolean mayPass(Throwable error) {
    return error instanceof FirthException e
        && e.code() == ErrorCode.UNAVAILABLE
        && !(e instanceof DamagedException);
  }

  /**
   * Completes when all that is now on its way through this node has been answered, or after as long
   * as a silent node is given. A node that left sooner would refuse writes that have already waited
   * out its handover, and they would start again elsewhere.
   */
  public CompletableFuture<Void> passedOn() {
    return passedOn(context.loop().nowMs());
  }

  private CompletableFuture<Void> passedOn(long byMs) {
    boolean waiting =
        routes.values().stream()
            .flatMap(ofTable -> ofTable.values().stream())
            .anyMatch(route -> route.holdsAnyFrom(byMs));
    return waiting && context.loop().nowMs() - byMs < Timeouts.SILENT_MS
        ? context.loop().sleep(Timing.TRIP_MS / 2).thenCompose(_ -> passedOn(byMs))
        : Futures.done();
  }

  /** Refuses all that waits for a table, and drops its routes. */
  public void forget(TableRef table, Answer.Refusal refusal) {
    Map<Integer, Route> dropped = routes.remove(table);
    if (dropped != null) {
      dropped.values().forEach(route -> route.refuseAll(refusal));
    }
  }

  @Nullable OwnedBucket accepting(TableRef table, int bucket) {
    return ingest.accepting(table, bucket);
  }

  CompletableFuture<Read> locate(TableRef table, int bucket) {
    return directory.locate(table, bucket);
  }

  int locating() {
    return directory.locating();
  }

  /** The routes to the other buckets that usually have the same owner as this one. */
  List<Route> companions(TableRef table, int bucket) {
    return directory.companions(table, bucket).mapToObj(other -> route(table, other)).toList();
  }

  CompletableFuture<Boolean> live(Member owner) {
    return directory.seemsLive(owner);
  }

  void forward(Member owner, Request request, Consumer<Answer> callback) {
    detours.forward(owner, senderProof.attach(request), quiet.expect(owner, callback));
  }

  /** Has the routes that wait for a frozen owner look for its successor. */
  void replaced(Member owner) {
    routes.values().stream()
        .flatMap(ofTable -> ofTable.values().stream())
        .filter(route -> route.waitsFor(owner))
        .toList()
        .forEach(Route::lookAgain);
  }

  boolean answersByLetter(Member owner) {
    return detours.answersByLetter(owner);
  }

  void doubt(Member owner) {
    detours.failed(owner);
  }

  /**
   * The share, freed from following one that this node has seen settled. A new owner has never seen
   * that one's ticket, and would otherwise send the share back to its sender.
   */
  Share vouchedFor(Share share) {
    Place place = share.place();
    return settled.contains(place.afterTicket()) ? share.at(Place.first(place.ticket())) : share;
  }

  /** Every client and every way in looks a table up again when it is told that it is stale. */
  private static Answer forClient(Answer answer) {
    return answer instanceof Answer.Refusal refusal && refusal.code() == ErrorCode.STALE_BUCKETS
        ? new Answer.Refusal(ErrorCode.STALE_TABLE, refusal.message())
        : answer;
  }

  private record Noting(Router router, TableRef table, long ticket, Consumer<Answer> sender)
      implements Reroutable {
    @Override
    public void reroute(Share share, Answer refusal) {
      if (router.context.life().over()) {
        accept(refusal);
      } else {
        router.passOn(share, true, answer -> accept(router.advised(answer)));
      }
    }

    @Override
    public void accept(Answer answer) {
      // An owner finds an ID reused only in the share's turn, and says so only when that is
      // durable.
      if (!(answer instanceof Answer.Refusal refusal) || refusal.code() == ErrorCode.ID_REUSED) {
        router.settled.add(ticket);
      }
      if (answer instanceof Answer.Refusal refusal && refusal.code() == ErrorCode.STALE_REVISION) {
        // This node may be the one that is behind, and must not check the share's next try so too.
        var _ = router.tables.refresh(table).whenComplete((_, _) -> sender.accept(answer));
      } else {
        sender.accept(forClient(answer));
      }
    }
  }

  /**
   * A node that was replaced without knowing it would say "no" of writes that its successor took,
   * so the answer stands only if the record, read after the question, still has our epoch.
   */
  private CompletableFuture<byte[]> writtenAsked(byte[] request) {
    Question question = Json.read(request, Question.class);
    return directory
        .locate(question.table(), question.bucket())
        .thenCompose(
            _ -> {
              OwnedBucket bucket = ingest.accepting(question.table(), question.bucket());
              if (bucket == null) {
                throw changingHands();
              }
              return ingest
                  .written(bucket, question.ids())
                  .thenCombine(
                      directory.peek(question.table(), question.bucket()),
                      (known, read) -> {
                        if (read.record().epoch() != bucket.epoch()) {
                          throw changingHands();
                        }
                        return Json.write(known);
                      });
            });
  }

  private static FirthException changingHands() {
    return new FirthException(ErrorCode.UNAVAILABLE, "The bucket is changing hands");
  }

  private void heard(OwnerNews.Change change) {
    if (routes.containsKey(change.table())) {
      route(change.table(), change.bucket()).heard(change.epoch(), change.owner());
    }
  }

  private Route route(Request request) {
    return route(request.table(), request.bucket());
  }

  private Route route(TableRef table, int bucket) {
    Map<Integer, Route> ofTable = routes.computeIfAbsent(table, _ -> new HashMap<>());
    Route route = ofTable.get(bucket);
    if (route == null) {
      route = new Route(this, context, table, bucket);
      ofTable.put(bucket, route);
    }
    return route;
  }
}
