package dev.firth.cluster.membership;

import dev.firth.cluster.Member;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Rendezvous hashing: a key goes to the member with which it hashes highest. A node that joins or
 * leaves moves only its own share of the keys, and one that restarts under its name moves none.
 */
public final class Rendezvous {
  private Rendezvous() {}

  /** There must be at least one member. */
  public static Member choose(String key, List<Member> members) {
    Member best = members.getFirst();
    long highest = Long.MIN_VALUE;
    for (Member member : members) {
      long seed = (long) key.hashCode() << 32 | Integer.toUnsignedLong(member.name().hashCode());
      long hash = new SplittableRandom(seed).nextLong();
      if (hash > highest) {
        best = member;
        highest = hash;
      }
    }
    return best;
  }
}
