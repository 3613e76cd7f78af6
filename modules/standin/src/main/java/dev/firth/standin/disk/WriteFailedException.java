package dev.firth.standin.disk;

import java.io.IOException;

/** The disk cannot take a change just now. After a restart the change may yet be there. */
public final class WriteFailedException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  WriteFailedException(IOException cause) {
    super(cause.getMessage(), cause);
  }
}
