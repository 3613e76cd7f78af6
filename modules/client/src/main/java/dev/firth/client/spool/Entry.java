package dev.firth.client.spool;

import java.util.Locale;

/** A stretch of a spool's file: one record, or bytes that are none. */
public final class Entry {
  public enum State {
    INTACT,
    /** The torn end of a file, which is not known to have been confirmed. */
    UNFINISHED,
    /** Unreadable or missing, though it was confirmed or a later record follows. */
    DAMAGED
  }

  final long start;
  final long end;
  final Segment segment;
  private final byte[] data;
  private final State state;

  Entry(Segment segment, long start, long end, byte[] data, State state) {
    this.segment = segment;
    this.start = start;
    this.end = end;
    this.data = data;
    this.state = state;
  }

  /** Unique in the spool, and sorted as the records were written. */
  public String name() {
    return String.format(Locale.ROOT, "%s-%010d", Folders.stem(segment.path), start);
  }

  /** What was appended or, if it is not intact, all of its bytes. */
  public byte[] data() {
    return data;
  }

  /** Whether its file ends before it does, or is gone. */
  public boolean isCut() {
    return state != State.INTACT && data.length < end - start;
  }

  public String where() {
    return (end - start) + " bytes at " + start + " of " + segment.path;
  }

  public State state() {
    return state;
  }
}
