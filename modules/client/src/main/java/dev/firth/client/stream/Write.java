package dev.firth.client.stream;

import dev.firth.client.route.Route;
import dev.firth.wire.Answer;
import dev.firth.wire.FirthException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A write on its way. Once submitted, it belongs to the session's I/O thread. */
public final class Write {
  /** What a part takes in memory besides its rows. */
  private static final int PART_BYTES = 256;

  /** Hears, once, how the write ended. */
  public interface Listener {
    void acknowledged(Write write, List<Answer.Ack> acks);

    void refused(Write write, Answer.Refusal refusal);
  }

  final int schemaId;
  final List<Part> parts = new ArrayList<>(1);
  long submittedAtMs;

  /** Its place among the session's writes. */
  long number;

  /** Null if it is refused when its table is doubled. */
  @Nullable Splitter splitter;

  /** How many buckets its parts were made for. */
  int buckets;

  private final String id;
  private final Listener listener;
  private long bytes;

  public Write(String id, int schemaId, Listener listener) {
    this.id = id;
    this.schemaId = schemaId;
    this.listener = listener;
  }

  public void add(Route route, int rowCount, ByteBuffer rows) {
    parts.add(new Part(this, route, rowCount, rows.slice()));
    bytes += PART_BYTES + rows.remaining();
  }

  /** Lets it follow a doubling. Its parts are for a table of so many buckets. */
  public void splitWith(Splitter splitter, int buckets) {
    this.splitter = splitter;
    this.buckets = buckets;
  }

  /** Splits each part that has no last answer. None of them may be in a lane. */
  void splitAgain(int count) {
    if (splitter == null || count <= buckets) {
      return;
    }
    long charged = bytes;
    List<Part> old = List.copyOf(parts);
    parts.clear();
    for (Part part : old) {
      try {
        if (part.outcome == null) {
          splitter.split(part.rowCount, part.rows, count, this);
          continue;
        }
      } catch (FirthException e) {
        part.outcome = new Answer.Refusal(e.code(), e.getMessage());
      }
      parts.add(part);
    }
    buckets = count;
    // The client gives back what it was charged when the write was submitted.
    bytes = charged;
  }

  public String id() {
    return id;
  }

  public long bytes() {
    return bytes;
  }

  /** Tells the listener, now that every part has its last answer. */
  void end() {
    List<Answer.Ack> acks = new ArrayList<>(parts.size());
    for (Part part : parts) {
      if (part.outcome instanceof Answer.Refusal refusal) {
        listener.refused(this, refusal);
        return;
      }
      acks.add((Answer.Ack) part.outcome);
    }
    listener.acknowledged(this, acks);
  }
}
