package dev.firth.server.stream;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.server.net.Dialer;
import dev.firth.wire.Answer;
import dev.firth.wire.Frames;
import dev.firth.wire.Request;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Passes requests to other nodes, over one connection to each. Used on the loop. */
public final class Forwarder {
  private static final long CHECK_MS = 100;

  private final Loop loop;
  private final Dialer dialer;
  private final Map<String, ForwardLink> links = new HashMap<>();

  private final ByteBuffer scratch = ByteBuffer.allocate(Frames.HEAD_BYTES);
  private boolean checking;

  public Forwarder(Loop loop, Dialer dialer) {
    this.loop = loop;
    this.dialer = dialer;
  }

  /** See {@link dev.firth.runtime.Peers#forward}. */
  public void forward(String url, Request request, Consumer<Answer> callback) {
    withLink(url, link -> link.send(request, callback));
  }

  /** See {@link dev.firth.runtime.Peers#canForward}. */
  public CompletableFuture<Boolean> canForward(String url) {
    return withLink(url, _ -> {}).opened;
  }

  /** See {@link dev.firth.runtime.Peers#hangUp}. */
  public void hangUp(String url) {
    if (links.get(url) instanceof ForwardLink link) {
      link.fail("The connection to " + url + " was given up");
    }
  }

  /** A new link is used before it is dialled, as the dial may fail at once. */
  private ForwardLink withLink(String url, Consumer<ForwardLink> use) {
    ForwardLink known = links.get(url);
    if (known != null) {
      use.accept(known);
      return known;
    }
    ForwardLink link = new ForwardLink(loop, url, scratch, () -> links.remove(url));
    links.put(url, link);
    checkLater();
    use.accept(link);
    Futures.on(
        dialer.dial(url, Frames.PATH, Frames.PEER_PROTOCOL),
        link::connected,
        error -> link.fail(String.valueOf(error.getMessage())));
    return link;
  }

  /** One timer serves all links. A node may have one to every other, and each wake-up is dear. */
  private void checkLater() {
    if (!checking && !links.isEmpty()) {
      checking = true;
      loop.schedule(CHECK_MS, this::check);
    }
  }

  private void check() {
    checking = false;
    checkLater();
    long nowMs = loop.nowMs();
    List.copyOf(links.values()).forEach(link -> link.check(nowMs));
  }
}
