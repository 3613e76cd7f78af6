package dev.firth.sim.world;

/** A request on its way to the store. Whoever holds it decides what becomes of it. */
public interface Exchange {
  Request request();

  /** Takes effect after the usual latency, and is answered unless the sender has been already. */
  void deliver();

  /** Takes effect after the usual latency, but the sender hears only of an error. */
  void deliverAndLoseReply();

  /** Tells the sender of an error, such as a 409, a 503 or a timeout. It may still be delivered. */
  void failAfter(long delayMs);
}
