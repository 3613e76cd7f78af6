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
 * stay in a few objects: three or fewer packs in each tier of size, with tiers a factor of four
 * apart. A pack's size is what this node's buckets use of it.
 */
final class MergePolicy {
  private static final int MIN_INPUTS = 4;
  private static final int MAX_INPUTS = 32;

  /** A merge to run. Its tier is closed to others until it is passed to {@link #ended}. */
  record Choice(int tier, Set<String> packs, List<Merge.Job> jobs) {}

  private final long smallBytes;
  private final Map<Integer, Choice> running = new TreeMap<>();

  MergePolicy(long smallBytes) {
    this.smallBytes = smallBytes;
  }

  List<Choice> choose(Collection<HeldIds> buckets) {
    Map<String, Long> sizes = new LinkedHashMap<>();
    for (HeldIds bucket : buckets) {
      bucket.runs().forEach(run -> sizes.merge(run.pack(), run.storedBytes(), Long::sum));
    }
    running.values().forEach(choice -> sizes.keySet().removeAll(choice.packs()));
    Map<Integer, List<String>> tiers = new TreeMap<>();
    sizes.forEach(
        (pack, size) -> tiers.computeIfAbsent(tier(size), _ -> new ArrayList<>()).add(pack));
    List<Choice> chosen = new ArrayList<>();
    tiers.forEach(
        (tier, packs) -> {
          if (packs.size() >= MIN_INPUTS && !running.containsKey(tier)) {
            Set<String> inputs =
                new HashSet<>(packs.subList(0, Math.min(packs.size(), MAX_INPUTS)));
            Choice choice = new Choice(tier, inputs, jobs(buckets, inputs));
            running.put(tier, choice);
            chosen.add(choice);
          }
        });
    return chosen;
  }

  void ended(Choice choice) {
    running.remove(choice.tier());
  }

  private int tier(long bytes) {
    return (65 - Long.numberOfLeadingZeros(bytes / smallBytes)) / 2;
  }

  private static List<Merge.Job> jobs(Collection<HeldIds> buckets, Set<String> packs) {
    List<Merge.Job> jobs = new ArrayList<>();
    for (HeldIds bucket : buckets) {
      List<SortedRun> inputs =
          bucket.runs().stream().filter(run -> packs.contains(run.pack())).toList();
      if (!inputs.isEmpty()) {
        jobs.add(new Merge.Job(bucket, inputs, new ArrayList<>()));
      }
    }
    return jobs;
  }
}
