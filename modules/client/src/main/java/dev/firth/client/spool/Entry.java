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

  /** Its end, or that of the gap behind it. */
  final long nextStart;

  final Segment segment;
  private final byte[] data;
  private final State state;

  Entry(Segment segment, long start, long end, long nextStart, byte[] data, State state) {
    this.segment = segment;
    this.start = start;
    this.end = end;
    this.nextStart = nextStart;
    this.data = data;
    this.state = state;
  }

  /** Sorted by place, and unique in the spool though an entry may move to another's. */
  public String name() {
    return String.format(
        Locale.ROOT, "%s-%010d-%08x", Folders.stem(segment.path), start, Segment.checksum(data));
  }

  long length() {
    return end - start;
  }

  /** What was appended or, if it is not intact, all of its bytes. */
  public byte[] data() {
    return data;
  }

  /** Whether its file ends before it does, or is gone. */
  public boolean isCut() {
    return state != State.INTACT && data.length < length();
  }

  public String where() {
    return length() + " bytes at " + start + " of " + segment.path;
  }

  public State state() {
    return state;
  }
}
