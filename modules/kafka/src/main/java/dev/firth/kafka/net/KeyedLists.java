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
 * each entry's first field, and take cubic time if those hashes are equal.
 */
final class KeyedLists {
  /** Different names may share a hash, and a client may name a topic twice. */
  static final int MAX_REPEATS = 100;

  private final ByteBuffer bytes;
  private final ByteBufferAccessor in;
  private int nestedEntries;

  private KeyedLists(ByteBuffer bytes) {
    this.bytes = bytes;
    this.in = new ByteBufferAccessor(bytes);
  }

  static boolean occurIn(ApiKeys api) {
    return Stream.of(api.messageType.newRequest().getClass().getClasses())
        .anyMatch(ImplicitLinkedHashCollection.class::isAssignableFrom);
  }

  /** Throws if a list is too long or repeats its keys. It does not move the body's position. */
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
    Set<Integer> hashes = new HashSet<>();
    for (int read = 1; read <= length; read++) {
      hashes.add(skipEntry(entry));
      if (read - hashes.size() > MAX_REPEATS) {
        throw new FirthException(
            ErrorCode.INVALID,
            "A list in a request repeats over " + MAX_REPEATS + " names or partitions");
      }
    }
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
