package dev.firth.cluster.membership;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_DEFAULT;
import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.firth.cluster.Context;
import dev.firth.cluster.Member;
import dev.firth.cluster.log.DeadLog;
import dev.firth.cluster.log.Segment;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Timing;
import dev.firth.store.Blob;
import dev.firth.store.DamagedException;
import dev.firth.store.Level;
import dev.firth.store.Listed;
import dev.firth.store.Marks;
import dev.firth.store.Storage;
import dev.firth.store.Stored;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The one object on the store in which the {@link Roster} changes. A key takes only a few swaps a
 * second, so in a crowd each node leaves a marker and waits for a random turn. Whoever comes first
 * makes all the marked changes, and the others hear of that from their peers.
 *
 * <p>Its format is the cluster's {@link Level}, so joining and raising the level cannot cross.
 */
public final class StoredRoster {

  private static final String KEY = Level.ROSTER;
  private static final String JOINING = "joining/";
  private static final String LEAVING = "leaving/";

  /** Ends the marker of a member that is too long for a key, and so must add itself. */
  private static final String UNNAMED = ".unnamed";

  private static final int MOST_MARKER_BYTES = 700;

  /** More versions than a node can lag by. No number may be given to two lists. */
  private static final long UNHEARD = 1_000_000;

  /**
   * The roster as it is stored.
   *
   * @param upgrading whether the members, and the heads, may still be an earlier release's
   */
  record Body(
      int format,
      long counter,
      String nonce,
      List<Member> members,
      @JsonInclude(NON_DEFAULT) boolean upgrading) {
    Body {
      if (format < 1) {
        throw new IllegalArgumentException("it has no format");
      }
    }

    boolean joinable() {
      return format >= Level.LOWEST && !upgrading;
    }
  }

  private static final int MOST_NAMED = 10;

  private static final Body NONE = new Body(Level.LOWEST, 0, "", List.of(), false);

  private final Context context;
  private final Storage storage;
  private final Roster roster;
  private final Upgrade upgrade;
  private final Set<Member> enrolling = new HashSet<>();
  private Optional<Blob> blob = Optional.empty();
  private Body body = NONE;

  public StoredRoster(Context context, Roster roster, Upgrade upgrade) {
    this.upgrade = upgrade;
    this.context = context;
    this.storage = context.storage();
    this.roster = roster;
  }

  /** Whether a key is only about the roster, which is advice: no bucket depends on reaching it. */
  static boolean holds(String key) {
    return key.equals(KEY)
        || key.equals(Marks.PREFIX + Level.MARK)
        || key.startsWith(JOINING)
        || key.startsWith(LEAVING);
  }

  /** Reads the roster and the level, and takes a store from below the lowest level up. */
  public CompletableFuture<Void> open() {

    return CompletableFuture.allOf(refresh(), context.level().readMark())
        .thenCompose(_ -> body.joinable() ? Futures.done() : upgrade().thenCompose(_ -> open()));
  }

  /** The members as of a moment after this call. */
  public CompletableFuture<List<Member>> readMembers() {
    return refresh().thenApply(_ -> roster.members());
  }

  /** The members, for a tool that is none. Fails if no cluster has ever run on the store. */
  public static CompletableFuture<List<Member>> members(Storage storage) {
    return storage
        .get(KEY)
        .thenApply(
            found -> {
              if (found.isEmpty()) {
                throw new FirthException(ErrorCode.NOT_FOUND, storage.uri("") + " has no cluster");
              }
              return Stored.require(KEY, found, Body.class).value().members();
            });
  }

  /** The format of the release that ran last. It is a level if no roster can be read. */
  public static CompletableFuture<Integer> storedFormat(Storage storage) {
    return storage
        .get(KEY)
        .thenApply(found -> Stored.require(KEY, found, Body.class).value().format())
        .exceptionallyCompose(
            error ->
                Futures.cause(error) instanceof DamagedException
                    ? CompletableFuture.completedFuture(Level.LOWEST)
                    : CompletableFuture.failedFuture(error));
  }

  /** Adds this incarnation, whose record must exist, and follows the roster from then on. */
  public CompletableFuture<Void> join() {
    return swap(List.of(context.self()), Set.of())
        .thenRun(
            () -> {
              if (founded()) {
                Futures.logFailure(enrollWriters(), "Looking for owners that a lost roster named");
              }
            })
        .thenCompose(_ -> joined() ? Futures.done() : joinInCrowd())
        .thenCompose(_ -> context.level().raise(level()))
        .thenRun(this::follow);
  }

  /**
   * Raises the level to the highest that any member can run at. It fails, and changes nothing,
   * unless they all can. If a node joins meanwhile, the swap is lost and they are checked again.
   */
  public CompletableFuture<Void> raiseLevel() {
    return refresh()
        .thenCompose(
            _ -> {
              List<Member> all = Roster.merge(body.members(), List.of(context.self()), Set.of());
              int wanted = all.stream().mapToInt(Member::highestLevel).max().orElseThrow();
              if (wanted <= level()) {
                return context.level().raise(level());
              }
              requireAllReach(wanted, all);
              return write(wanted, body.members(), false).thenCompose(_ -> raiseLevel());
            });
  }

  /**
   * The cluster's level, for the next roster. The mark keeps it for a roster that is lost or has
   * gone back. A store that has never had a level starts at the highest.
   */
  public int level() {
    boolean stated = blob.isPresent() && body.format() >= Level.LOWEST;
    int known = Math.max(context.level().current(), stated ? body.format() : 0);
    return known > 0 ? known : context.level().highest();
  }

  /**
   * Puts an owner of buckets back on the list if it stays off it, as when the roster has gone back.
   * Only members have heirs.
   */
  public void enroll(Member owner) {
    if (!roster.contains(owner) && enrolling.add(owner)) {
      Futures.logFailure(
          context
              .loop()
              .sleep(Timing.SILENT_MS)
              .thenCompose(
                  _ ->
                      roster.contains(owner) || context.life().over()
                          ? Futures.done()
                          : addUnlessRetired(List.of(owner.id())))
              .whenComplete((_, _) -> enrolling.remove(owner)),
          "Putting an owner back on the roster");
    }
  }

  /** Tries once to take retired incarnations off the list, with any that others have marked. */
  public CompletableFuture<Void> remove(List<Member> retired) {
    BooleanSupplier removed = () -> retired.stream().noneMatch(roster::contains);
    return CompletableFuture.allOf(
            storage.delete(retired.stream().map(StoredRoster::marker).toList()),
            Futures.each(retired, member -> storage.put(LEAVING + member.id(), new byte[0])))
        .thenCompose(_ -> awaitTurn(LEAVING, removed))
        .thenCompose(
            _ ->
                removed.getAsBoolean()
                    ? storage.delete(retired.stream().map(m -> LEAVING + m.id()).toList())
                    : Futures.both(storage.list(LEAVING), refresh(), (all, _) -> swapOut(all)));
  }

  /** A member leaves the roster only once it is retired, so the records are read last. */
  private CompletableFuture<Void> addUnlessRetired(List<String> ids) {
    return refresh()
        .thenCompose(_ -> Futures.map(ids, id -> NodeRecord.read(storage, id)))
        .thenCompose(
            records -> {
              List<Member> missing =
                  records.stream()
                      .map(Stored::value)
                      .filter(record -> record.state() != NodeRecord.State.RETIRED)
                      .map(NodeRecord::member)
                      .filter(member -> !body.members().contains(member))
                      .toList();
              return missing.isEmpty() || context.life().over()
                  ? Futures.done()
                  : swap(missing, Set.of()).thenCompose(_ -> addUnlessRetired(ids));
            });
  }

  private boolean founded() {
    return body.counter() == 1 && joined();
  }

  /** A store that had no roster is new, unless it has logs. Their writers then need heirs. */
  private CompletableFuture<Void> enrollWriters() {
    return DeadLog.segments(storage)
        .thenApply(all -> all.stream().map(Segment::writer).distinct().toList())
        .thenCompose(ids -> ids.isEmpty() ? Futures.done() : addUnlessRetired(ids));
  }

  /** Takes the next step of an {@link Upgrade}. Its swap is lost if a node has joined meanwhile. */
  private CompletableFuture<Void> upgrade() {
    Body from = body;

    CompletableFuture<Void> step =
        from.upgrading() ? upgrade.migrate(from.members()) : upgrade.requireStopped(from.members());
    return step.thenCompose(_ -> write(level(), from.members(), !from.upgrading()));
  }

  /** Fails unless every member can run at this level. */
  private static void requireAllReach(int level, List<Member> members) {
    List<String> behind =
        members.stream()
            .filter(m -> m.highestLevel() < level)
            .map(Member::name)
            .distinct()
            .toList();
    if (!behind.isEmpty()) {
      throw new FirthException(
          ErrorCode.CONFLICT,
          ("The release of %s%s cannot run at level %d. Restart every node with the new release."
                  + " One that has stopped counts until its rows are committed.")
              .formatted(
                  String.join(", ", behind.stream().limit(MOST_NAMED).toList()),
                  behind.size() > MOST_NAMED ? " and others" : "",
                  level));
    }
  }

  private boolean joined() {
    return roster.contains(context.self());
  }

  /** This brings a new level. Peers bring changes of members sooner, if they can be reached. */
  private void follow() {
    long pauseMs = Math.max(Timing.SPARE_BEAT_MS, roster.sharedReadPauseMs());
    context
        .life()
        .after(
            context.loop().random().nextLong(pauseMs / 2, pauseMs + pauseMs / 4),
            () ->
                Futures.logFailure(
                    refresh()
                        .thenCompose(_ -> context.level().raise(level()))
                        .whenComplete((_, error) -> followOn(error)),
                    "Reading the roster"));
  }

  /** The level passes a running node only if a roster that was lost or went back left it out. */
  private void followOn(@Nullable Throwable error) {
    if (error != null && Futures.cause(error) instanceof Level.TooHigh) {
      context.life().end("the cluster has been upgraded without it");
    } else {
      follow();
    }
  }

  private CompletableFuture<Void> joinInCrowd() {
    String marker = marker(context.self());
    return storage
        .put(marker, new byte[0])
        .thenCompose(_ -> addMarked())
        .thenRun(() -> Futures.logFailure(storage.delete(List.of(marker)), "Deleting a marker"));
  }

  private CompletableFuture<Void> addMarked() {
    BooleanSupplier over = () -> joined() || context.life().over();
    return awaitTurn(JOINING, over)
        .thenCompose(
            _ ->
                over.getAsBoolean()
                    ? Futures.done()
                    : Futures.both(storage.list(JOINING), refresh(), (all, _) -> swapIn(all)))
        .thenCompose(_ -> over.getAsBoolean() ? Futures.done() : addMarked());
  }

  /** Waits longer the more markers there are, but no longer than it takes another to do the job. */
  private CompletableFuture<Void> awaitTurn(String markers, BooleanSupplier done) {
    return storage
        .listPage(markers, "")
        .thenCompose(
            crowd -> {
              long spreadMs = 1 + 1_000L * crowd.size() / Roster.SHARED_READS_PER_SECOND;
              return await(
                  context.loop().nowMs() + context.loop().random().nextLong(spreadMs), done);
            });
  }

  private CompletableFuture<Void> await(long untilMs, BooleanSupplier done) {
    long leftMs = untilMs - context.loop().nowMs();
    return leftMs <= 0 || done.getAsBoolean()
        ? Futures.done()
        : context
            .loop()
            .sleep(Math.min(leftMs, Timing.TRIP_MS))
            .thenCompose(_ -> await(untilMs, done));
  }

  private CompletableFuture<Void> swapIn(List<Listed> markers) {
    List<Member> marked = new ArrayList<>(List.of(context.self()));
    for (Listed marker : markers) {
      if (!marker.key().endsWith(UNNAMED)) {
        String encoded = marker.key().substring(JOINING.length()).replace("/", "");
        marked.add(Json.read(Base64.getUrlDecoder().decode(encoded), Member.class));
      }
    }
    // The level may have risen since a marker was left.
    marked.removeIf(member -> member.highestLevel() < level() && !context.isSelf(member));
    return joined() ? Futures.done() : swap(marked, Set.of());
  }

  private CompletableFuture<Void> swapOut(List<Listed> markers) {
    List<String> keys = markers.stream().map(Listed::key).toList();
    Set<String> gone = keys.stream().map(key -> key.substring(LEAVING.length())).collect(toSet());
    BooleanSupplier listed = () -> body.members().stream().anyMatch(m -> gone.contains(m.id()));
    return (listed.getAsBoolean() ? swap(List.of(), gone) : Futures.done())
        .thenCompose(_ -> listed.getAsBoolean() ? Futures.done() : storage.delete(keys));
  }

  private CompletableFuture<Void> swap(List<Member> added, Set<String> removed) {
    if (!body.joinable()) {
      // A node of an earlier release has made the first roster since this one looked.
      return open().thenCompose(_ -> swap(added, removed));
    }
    return write(level(), Roster.merge(body.members(), added, removed), false);
  }

  private CompletableFuture<Void> write(int level, List<Member> members, boolean upgrading) {
    Body next = new Body(level, body.counter() + 1, context.loop().nonce(), members, upgrading);
    return storage
        .swap(KEY, blob.map(Blob::etag).orElse(null), Json.write(next))
        .thenAccept(swap -> learn(swap.current(), next.counter()));
  }

  private CompletableFuture<Void> refresh() {
    long floor = roster.counter();
    return blob.map(known -> storage.refresh(KEY, known))
        .orElseGet(() -> storage.get(KEY))
        .thenCompose(
            found -> {
              Body read = parse(found);
              if (read.counter() < floor || isFork(read)) {
                return writeOver(found, read);
              }
              keep(found, read);
              return Futures.done();
            })
        .whenComplete((_, error) -> storage.damage().report(null, error));
  }

  /** Whether it went back, and changes have since given the known number to another list. */
  private boolean isFork(Body read) {
    return read.counter() == roster.counter()
        && !Set.copyOf(read.members()).equals(Set.copyOf(roster.members()));
  }

  /**
   * Replaces a roster that is lost or has gone back. Nodes go by the highest version that any of
   * them has heard of, so they would never follow it, and nor would a node that it let in.
   */
  private CompletableFuture<Void> writeOver(Optional<Blob> found, Body old) {
    return storage
        .requireSameDisk()
        .thenCompose(
            _ -> {
              if (context.life().over()) {
                return Futures.done();
              }
              long floor = roster.counter();
              List<Member> members = Roster.merge(old.members(), roster.members(), Set.of());
              int level = Math.max(level(), old.format());
              Body next = new Body(level, floor + UNHEARD, context.loop().nonce(), members, false);
              return storage
                  .swap(KEY, found.map(Blob::etag).orElse(null), Json.write(next))
                  .thenAccept(swap -> learn(swap.current(), floor));
            });
  }

  private Body parse(Optional<Blob> found) {
    if (found.isEmpty()) {
      return NONE;
    }
    return found.map(Blob::etag).equals(blob.map(Blob::etag))
        ? body
        : Stored.require(KEY, found, Body.class).value();
  }

  /** The roster is never deleted, so one older than the floor, which was seen before, is damage. */
  private void learn(Optional<Blob> found, long floor) {
    if (found.map(Blob::etag).equals(blob.map(Blob::etag))) {
      return;
    }
    Body read = Stored.require(KEY, found, Body.class).value();
    if (read.counter() < floor) {
      throw DamagedException.wentBack(KEY, floor, read.counter());
    }
    keep(found, read);
  }

  private void keep(Optional<Blob> found, Body read) {
    // A roster that has been restored may have its old counter under a new ETag.
    if (read.counter() >= body.counter()) {
      blob = found;
      body = read;
      roster.learn(read.counter(), read.members());
    }
  }

  /** MinIO takes at most 255 bytes between two slashes, and any store 1,024 in a whole key. */
  private static String marker(Member member) {
    String encoded = Base64.getUrlEncoder().withoutPadding().encodeToString(Json.write(member));
    return JOINING
        + (encoded.length() > MOST_MARKER_BYTES
            ? member.id() + UNNAMED
            : encoded.replaceAll(".{200}(?=.)", "$0/"));
  }
}
