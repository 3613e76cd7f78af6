package dev.firth.kafka.net;

import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.types.BoundField;
import org.apache.kafka.common.protocol.types.CompactArrayOf;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.TaggedFields;
import org.apache.kafka.common.protocol.types.Type;
import org.apache.kafka.common.utils.internals.ImplicitLinkedHashCollection;

/**
 * Looks through a request before Kafka's classes parse it. They put some lists into hash tables, by
 * each entry's first field, and take cubic time if those hashes crowd into the same slots.
 */
final class KeyedLists {
  /** Different names may share a hash, and a client may name a topic twice. */
  static final int MAX_REPEATS = 100;

  /** The steps that all of a request's hash tables may take to grow. */
  private static final long MAX_STEPS = 100_000_000;

  /** Kafka makes a table for at most so many entries at first. */
  private static final int FIRST_ENTRIES = 1_000;

  private final ByteBuffer bytes;
  private final ByteBufferAccessor in;
  private int nestedEntries;
  private long steps;

  private KeyedLists(ByteBuffer bytes) {
    this.bytes = bytes;
    this.in = new ByteBufferAccessor(bytes);
  }

  static boolean occurIn(ApiKeys api) {
    return Stream.of(api.messageType.newRequest().getClass().getClasses())
        .anyMatch(ImplicitLinkedHashCollection.class::isAssignableFrom);
  }

  /** Throws if a list is too long or its keys collide. It does not move the body's position. */
  static void check(ApiKeys api, short version, ByteBuffer body) {
    KeyedLists request = new KeyedLists(body.slice());
    for (BoundField field : api.messageType.requestSchemas()[version].fields()) {
      request.skip(field.def.type, false);
    }
  }

  /** Returns the hash of a plain value, and otherwise 0. */
  private int skip(Type type, boolean nested) {
    if (type instanceof TaggedFields) {
      for (int tags = in.readUnsignedVarint(); tags > 0; tags--) {
        in.readUnsignedVarint();
        in.readByteBuffer(in.readUnsignedVarint());
      }
    } else if (type.isArray()) {
      int length = type instanceof CompactArrayOf ? in.readUnsignedVarint() - 1 : in.readInt();
      skipList(type.arrayElementType().orElseThrow(), Math.max(0, length), nested);
    } else {
      Object value = type.read(bytes);
      return value instanceof String || value instanceof Number ? value.hashCode() : 0;
    }
    return 0;
  }

  private void skipList(Type entry, int length, boolean nested) {
    RequestLimits.check(nested ? 0 : length, nested ? (long) nestedEntries + length : 0);
    nestedEntries += nested ? length : 0;
    int[] hashes = new int[length];
    Set<Integer> distinct = new HashSet<>();
    for (int read = 1; read <= length; read++) {
      hashes[read - 1] = skipEntry(entry);
      distinct.add(hashes[read - 1]);
      if (read - distinct.size() > MAX_REPEATS) {
        throw new FirthException(
            ErrorCode.INVALID,
            "A list in a request repeats over " + MAX_REPEATS + " names or partitions");
      }
    }
    // A table for n entries has 2n + 1 slots, and grows as it gets the last of them.
    for (int full = Math.clamp(length, 2, FIRST_ENTRIES); full <= length; full = 2 * full + 1) {
      steps += stepsToGrow(hashes, full);
    }
    if (steps > MAX_STEPS) {
      throw new FirthException(
          ErrorCode.INVALID,
          "Too many of a request's names or partitions collide in a hash table. Name fewer at once");
    }
  }

  /**
   * A table grows by removing each entry, and each removal probes anew for all later entries in the
   * same run of full slots. This is the most that those probes can take.
   */
  private static long stepsToGrow(int[] hashes, int entries) {
    int[] bySlot = new int[2 * entries + 1];
    for (int i = 0; i < entries; i++) {
      bySlot[(hashes[i] & Integer.MAX_VALUE) % bySlot.length]++;
    }
    long steps = 0;
    long probing = 0;
    int run = 0;
    // The first round only finds the run that wraps around the table's end.
    for (int round = 0; round < 2; round++) {
      steps = 0;
      for (int arriving : bySlot) {
        probing = Math.max(0, probing - 1) + arriving;
        run = probing == 0 ? 0 : run + 1;
        steps += probing * run;
      }
    }
    return steps;
  }

  private int skipEntry(Type entry) {
    if (!(entry instanceof Schema struct)) {
      return skip(entry, true);
    }
    int hash = skip(struct.get(0).def.type, true);
    for (int field = 1; field < struct.numFields(); field++) {
      skip(struct.get(field).def.type, true);
    }
    return hash;
  }
}
