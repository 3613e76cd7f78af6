package dev.firth.cluster;

import dev.firth.runtime.Loop;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Times the calls that carry rows to other nodes, which show a slow node or a slow link. */
public final class RowCalls {
  private static final class Call {
    final String url;
    final long sentMs;

    Call(String url, long sentMs) {
      this.url = url;
      this.sentMs = sentMs;
    }
  }

  private final Loop loop;
  private final Set<Call> open = new LinkedHashSet<>();
  private Map<String, Long> longestMs = new TreeMap<>();

  RowCalls(Loop loop) {
    this.loop = loop;
  }

  /** Times a call that has just been sent. */
  public <T> CompletableFuture<T> time(String url, CompletableFuture<T> answer) {
    Call call = new Call(url, loop.nowMs());
    open.add(call);
    return answer.whenComplete(
        (_, _) -> {
          open.remove(call);
          note(call);
        });
  }

  /** By address, the longest that a call has taken or is taking, since this was last asked. */
  public Map<String, Long> takeLongestMs() {
    open.forEach(this::note);
    Map<String, Long> taken = longestMs;
    longestMs = new TreeMap<>();
    return taken;
  }

  private void note(Call call) {
    longestMs.merge(call.url, loop.nowMs() - call.sentMs, Math::max);
  }
}
