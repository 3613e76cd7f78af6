package dev.firth.ids;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Chooses what to merge. It merges whole packs, never single buckets, so that all of a node's runs
 * stay in a few objects: fewer than the fan-in in each tier of size, with tiers that factor apart.
 * A pack's size is what this node's buckets use of it.
 */
final class MergePolicy {

  /** The smallest packs cost their requests and names, not their bytes, so they never wait long. */
  private static final int SMALL_FAN_IN = 4;

  private static final int MAX_INPUTS = 32;

  /** A merge to run. Its tier is closed to others until {@code end} is run. */
  record Choice(int tier, Set<String> packs, List<Merge.Job> jobs, Runnable end) {}

  private final long smallBytes;
  private final int fanIn;
  private final Map<Integer, Choice> running = new TreeMap<>();

  /** The fan-in is a power of two. */
  MergePolicy(long smallBytes, int fanIn) {
    this.fanIn = fanIn;
    this.smallBytes = smallBytes;
  }

  List<Choice> choose(Collection<? extends Runs> buckets) {
    Map<String, Long> sizes = new LinkedHashMap<>();
    for (Runs bucket : buckets) {
      bucket.runs().forEach(run -> sizes.merge(run.pack(), run.storedBytes(), Long::sum));
    }
    running.values().forEach(choice -> sizes.keySet().removeAll(choice.packs()));
    Map<Integer, List<String>> tiers = new TreeMap<>();
    sizes.forEach(
        (pack, size) -> tiers.computeIfAbsent(tier(size), _ -> new ArrayList<>()).add(pack));
    List<Choice> chosen = new ArrayList<>();
    tiers.forEach(
        (tier, packs) -> {
          if (packs.size() >= (tier == 0 ? SMALL_FAN_IN : fanIn) && !running.containsKey(tier)) {
            Set<String> inputs =
                new HashSet<>(packs.subList(0, Math.min(packs.size(), MAX_INPUTS)));
            Choice choice =
                new Choice(tier, inputs, jobs(buckets, inputs), () -> running.remove(tier));
            running.put(tier, choice);
            chosen.add(choice);
          }
        });
    return chosen;
  }

  private int tier(long bytes) {
    int bits = Long.SIZE - Long.numberOfLeadingZeros(bytes / smallBytes);
    return Math.ceilDiv(bits, Integer.numberOfTrailingZeros(fanIn));
  }

  private static List<Merge.Job> jobs(Collection<? extends Runs> buckets, Set<String> packs) {
    List<Merge.Job> jobs = new ArrayList<>();
    for (Runs bucket : buckets) {
      List<SortedRun> inputs =
          bucket.runs().stream().filter(run -> packs.contains(run.pack())).toList();
      if (!inputs.isEmpty()) {
        jobs.add(new Merge.Job(bucket, inputs, new ArrayList<>()));
      }
    }
    return jobs;
  }
}
