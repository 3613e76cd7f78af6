package dev.firth.server.flight;

import dev.firth.runtime.Loop;
import java.util.List;
import java.util.function.Supplier;

/** The URLs of the cluster's nodes, for any thread. It is the same list until they change. */
public final class NodeUrls implements Supplier<List<String>> {
  private static final long REFRESH_MS = 1_000;

  private final Loop loop;
  private final Supplier<List<String>> onLoop;
  private volatile List<String> urls = List.of();

  public NodeUrls(Loop loop, Supplier<List<String>> onLoop) {
    this.loop = loop;
    this.onLoop = onLoop;
    loop.execute(this::refresh);
  }

  @Override
  public List<String> get() {
    return urls;
  }

  private void refresh() {
    List<String> fresh = onLoop.get().stream().sorted().toList();
    if (!fresh.equals(urls)) {
      urls = fresh;
    }
    loop.schedule(REFRESH_MS, this::refresh);
  }
}
