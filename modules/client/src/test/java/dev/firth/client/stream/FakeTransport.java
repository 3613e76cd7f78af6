package dev.firth.client.stream;

import dev.firth.client.route.Node;
import dev.firth.wire.Answer;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Frames;
import dev.firth.wire.Request;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** A clock and links that a test drives by hand. */
final class FakeTransport implements Transport {
  final List<FakeLink> links = new ArrayList<>();

  /** The URLs whose dials succeed, a tick later. Other dials get no answer. */
  Predicate<String> reachable = url -> true;

  boolean hasRoom = true;

  private final Map<Runnable, Long> timers = new LinkedHashMap<>();
  private final Random random = new Random(1);
  private Runnable ticker = () -> {};
  private long nowMs = 1;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private boolean busy;

  final class FakeLink implements Link {
    final String url;
    final Listener listener;
    final List<Tagged> sent = new ArrayList<>();
    final Queue<Integer> pingTags = new ArrayDeque<>();
    boolean open;
    boolean closed;
    boolean answersPings = true;
    int pings;
    private boolean pinged;

    FakeLink(String url, Listener listener) {
      this.url = url;
      this.listener = listener;
    }

    List<Request> requests() {
      return sent.stream().map(Tagged::request).toList();
    }

    Request last() {
      return sent.get(sent.size() - 1).request();
    }

    void answer(int index, Answer answer) {
      listener.answered(sent.get(index).tag(), answer);
    }

    void answerLast(Answer answer) {
      answer(sent.size() - 1, answer);
    }

    void fail() {
      closed = true;
      listener.failed(new FirthException(ErrorCode.UNAVAILABLE, "reset"));
    }

    @Override
    public void flushSoon() {
      for (Tagged next = listener.next(); next != null; next = listener.next()) {
        if (next.request() != null) {
          sent.add(next);
        } else {
          pingTags.add(next.tag());
        }
      }
    }

    @Override
    public void ping() {
      pings++;
      pinged = true;
    }

    @Override
    public void poll() {}

    @Override
    public void close() {
      closed = true;
    }

    private void step() {
      if (!closed && !open && reachable.test(url)) {
        open = true;
        listener.opened();
      } else if (!closed && pinged && answersPings) {
        pinged = false;
        listener.answered(Frames.PING_TAG, Answer.PONG);
      }
    }
  }

  void advance(long ms) {
    for (long left = ms; left > 0; left -= 100) {
      nowMs += 100;
      List.copyOf(links).forEach(FakeLink::step);
      for (Runnable task : List.copyOf(timers.keySet())) {
        if (timers.get(task) <= nowMs) {
          timers.remove(task);
          task.run();
        }
      }
      ticker.run();
    }
  }

  /** Tasks queue up meanwhile, as they do for a real thread, and then run in their order. */
  void whileBusy(Runnable events) {
    busy = true;
    events.run();
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
    busy = false;
  }

  List<FakeLink> unclosed() {
    return links.stream().filter(link -> !link.closed).toList();
  }

  FakeLink last() {
    return links.get(links.size() - 1);
  }

  @Override
  public long nowMs() {
    return nowMs;
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public void execute(Runnable task) {
    if (busy) {
      tasks.add(task);
    } else {
      task.run();
    }
  }

  @Override
  public void after(long delayMs, Runnable task) {
    timers.put(task, nowMs + delayMs);
  }

  @Override
  public void startTicks(Runnable task) {
    ticker = task;
  }

  @Override
  public void stopTicks(Runnable task) {
    ticker = () -> {};
  }

  @Override
  public boolean hasRoom() {
    return hasRoom;
  }

  @Override
  public Link dial(Node node, Link.Listener listener) {
    links.add(new FakeLink(node.url(), listener));
    return last();
  }
}
