package dev.firth.tables;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Calls through the store, between live nodes that cannot reach each other. Used on the loop. */
public interface Letters {
  /** Calls a handler that an incarnation registered with {@link #serveLetters}, by the store. */
  CompletableFuture<byte[]> callByLetter(String incarnation, String operation, byte[] request);

  void serveLetters(String operation, Function<byte[], CompletableFuture<byte[]>> handler);
}
