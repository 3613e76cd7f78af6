package dev.firth.cluster.membership;

import dev.firth.cluster.Context;
import dev.firth.cluster.Member;
import dev.firth.runtime.Futures;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Reads the records of the few nodes whose heir this one is: its predecessors on the ring. It looks
 * further back only when they fall silent, so every dead node has a live watcher however many die
 * together, and the cost does not grow with the cluster.
 */
public final class Watcher {
  private static final int HEIRS = 4;
  private static final long READ_EVERY_MS = 200;

  /** Long enough for one late heartbeat. From here on, heirs read ahead and others avoid it. */
  private static final long SUSPECT_AFTER_MS = 700;

  /** With the last read and the freeze, which fails on any change, this makes about 2 s. */
  private static final long DEAD_AFTER_MS = 1_500;

  private final Context context;
  private final Roster roster;
  private final Pulse pulse;
  private Map<String, Watch> watches = new LinkedHashMap<>();

  public Watcher(Context context, Roster roster, Pulse pulse) {
    this.context = context;
    this.roster = roster;
    this.pulse = pulse;
  }

  /** Starts to watch. {@code changed} runs after each round, and after each read of a suspect. */
  public void start(Runnable changed) {
    Runnable round =
        () -> {
          chooseWatches();
          watches.values().forEach(watch -> read(watch, changed));
          changed.run();
        };
    context.life().every(READ_EVERY_MS, round);
    context.life().after(0, round);
  }

  public List<Watch> watches() {
    return List.copyOf(watches.values());
  }

  /** Whether a node has been seen frozen, or to miss a heartbeat. */
  public boolean suspect(Member member) {
    return watches.get(member.id()) instanceof Watch watch && silentFor(watch, SUSPECT_AFTER_MS);
  }

  public boolean retired(Member member) {
    return watches.get(member.id()) instanceof Watch watch
        && watch.state() == NodeRecord.State.RETIRED;
  }

  /** Whether a node is on the roster, with nothing seen against it. */
  public boolean seemsWell(Member member) {
    return roster.contains(member) && !suspect(member);
  }

  public boolean dead(Watch watch) {
    return silentFor(watch, DEAD_AFTER_MS);
  }

  /** The members that may be given buckets, by name. */
  public List<Member> healthy() {
    return roster.members().stream().filter(m -> !suspect(m) && !draining(m)).toList();
  }

  /** A few healthy nodes, drawn at random, that are neither this one nor the one in question. */
  List<Member> witnesses(Member about, int most) {
    List<Member> others = new ArrayList<>(healthy());
    others.removeIf(other -> context.isSelf(other) || other.url().equals(about.url()));
    Collections.shuffle(others, context.loop().random());
    return others.stream().limit(most).toList();
  }

  /** The nodes that share the takeover of a member: its nearest successors that seem well. */
  public List<Member> heirs(Member member) {
    return successors(member).filter(m -> !suspect(m)).limit(HEIRS).toList();
  }

  private boolean draining(Member member) {
    return watches.get(member.id()) instanceof Watch watch
        && watch.record().filter(r -> r.value().progress().draining()).isPresent();
  }

  private boolean silentFor(Watch watch, long ms) {
    return watch.state() != NodeRecord.State.LIVE || watch.silenceMs(pulse.landingSinceMs()) >= ms;
  }

  private void chooseWatches() {
    Set<Member> chosen = new LinkedHashSet<>();
    List<Member> ring = roster.ring();
    int self = indexOf(context.self());
    int reach = HEIRS;
    for (int step = 1; step <= reach && step < ring.size(); step++) {
      Member member = ring.get(Math.floorMod(self - step, ring.size()));
      chosen.add(member);
      if (suspect(member)) {
        // Its other heirs may have died with it, and their shares then fall to us.
        successors(member).takeWhile(notAfter(heirs(member))).forEach(chosen::add);
        // Silence near at hand makes us an heir further back; a run of it widens the look fast.
        reach += step <= reach - HEIRS + 1 ? 3 : 1;
      }
    }
    chosen.remove(context.self());
    Map<String, Watch> next = new LinkedHashMap<>();
    for (Member member : chosen) {
      next.put(member.id(), watches.getOrDefault(member.id(), new Watch(member)));
    }
    watches = next;
  }

  /** Passes members up to and including the last of the heirs. */
  private static Predicate<Member> notAfter(List<Member> heirs) {
    Set<Member> unseen = new HashSet<>(heirs);
    return member -> unseen.remove(member) || !unseen.isEmpty();
  }

  private Stream<Member> successors(Member member) {
    List<Member> ring = roster.ring();
    int from = indexOf(member);
    return IntStream.range(1, ring.size()).mapToObj(step -> ring.get((from + step) % ring.size()));
  }

  private int indexOf(Member member) {
    int found = Collections.binarySearch(roster.ring(), member, Comparator.comparing(Member::id));
    return found < 0 ? -found - 1 : found;
  }

  private void read(Watch watch, Runnable changed) {
    if (watch.reading || watch.state() == NodeRecord.State.RETIRED) {
      return;
    }
    watch.reading = true;
    long sentMs = context.loop().nowMs();
    Futures.on(
        NodeRecord.read(context.storage(), watch.member().id()),
        found -> {
          watch.reading = false;
          watch.saw(found, sentMs, context.loop().nowMs());
          if (suspect(watch.member()) && !context.life().over()) {
            changed.run();
          }
        },
        _ -> watch.reading = false);
  }
}
