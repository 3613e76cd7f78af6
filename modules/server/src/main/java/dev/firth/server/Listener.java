package dev.firth.server;

import java.io.IOException;

/** A further port of a node, whose protocol another module speaks. It closes with the threads. */
public interface Listener {
  /** Binds the port. It is called once, off the loop, before the node joins its cluster. */
  void listen(NodeServices services) throws IOException;
}
