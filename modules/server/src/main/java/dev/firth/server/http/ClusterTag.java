package dev.firth.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.firth.server.peer.Introductions;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What a client takes from its cluster's answers, and shows at the addresses that it has learned,
 * since another cluster's node may have taken one over. Safe for any thread.
 *
 * <p>A tag is a hash of where the store is, and the incarnation of the node that gave it. The first
 * tells a copy from its original, which has the same objects. The second tells apart two stores
 * that go by one name on different networks.
 */
public final class ClusterTag {
  private final String prefix;
  private final Introductions introductions;
  private final Set<String> known = ConcurrentHashMap.newKeySet();
  private volatile String own;

  /** Until {@link #joined}, its own tag names only the place. */
  public ClusterTag(String storePlace, Introductions introductions) {
    this.introductions = introductions;
    prefix = UUID.nameUUIDFromBytes(storePlace.getBytes(UTF_8)) + "/";
    own = prefix;
    known.add(own);
  }

  public void joined(String incarnation) {
    known.add(prefix + incarnation);
    own = prefix + incarnation;
  }

  String own() {
    return own;
  }

  boolean isKnown(String tag) {
    return known.contains(tag);
  }

  /** Fails unless a node of this cluster gave the tag. */
  CompletableFuture<Void> check(String tag) {
    if (!tag.startsWith(prefix)) {
      return CompletableFuture.failedFuture(new IllegalArgumentException("Another store"));
    }
    return introductions.vouch(tag.substring(prefix.length())).thenRun(() -> known.add(tag));
  }
}
