package dev.firth.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The frames of the stream protocol, as docs/stream-protocol.md lays them out.
 *
 * <p>Every buffer here is big-endian, as the JDK's and Netty's are by default. A <i>frame</i> that
 * is read starts at index 0 with its type, after the length. Malformed ones fail with {@link
 * ErrorCode#INVALID}.
 */
public final class Frames {
  public static final String PATH = "/api/stream";
  public static final String PROTOCOL = "firth/3";

  /** The same frames between nodes, whose shares must not be forwarded again. */
  public static final String PEER_PROTOCOL = "firth-peer/3";

  /** The incarnation of the node that opens, or accepts, a connection between nodes. */
  public static final String NODE_HEADER = "Firth-Node";

  /**
   * Names the cluster in its answers, and in a client's requests to addresses that it has learned.
   */
  public static final String CLUSTER_HEADER = "Firth-Cluster";

  /**
   * Names the cluster's <i>run</i> to a stream that opens. Once every node has stopped, as for a
   * restore, no earlier value is given again. Otherwise it seldom changes.
   */
  public static final String RUN_HEADER = "Firth-Run";

  /** Marks the upgrade of a client that has a connection already, and can do without this one. */
  public static final String OPTIONAL_HEADER = "Firth-Optional";

  public static final byte SHARE = 1;
  public static final byte ACK = 2;
  public static final byte REFUSAL = 3;
  public static final byte TICKETED_SHARE = 4;
  public static final byte GRANTED_SHARE = 5;
  public static final byte ADVISING_ACK = 6;
  public static final byte ASK = 7;
  public static final byte GRANT = 8;
  public static final byte PING = 9;
  public static final byte PONG = 10;
  public static final byte ACK_WITH_PARTS = 11;
  public static final byte SPREAD_SHARE = 12;
  public static final byte GRANTED_SPREAD_SHARE = 13;
  public static final byte SPREAD_ASK = 14;

  /** Holds {@link #GZIP} or {@link #ZSTD}, and then a share's frame, compressed. */
  public static final byte COMPRESSED = 15;

  public static final byte GZIP = 1;
  public static final byte ZSTD = 2;

  /** Added to a share's type when its {@link Basis} comes last before its rows. */
  private static final int SAYS_BASIS = 32;

  /** Added to a share's type if it has {@link Basis#schemaChecksum}. */
  private static final byte SAYS_CHECKSUM = (byte) 128;

  private static final int SAYS_ANY = SAYS_CHECKSUM | SAYS_BASIS;

  private static final List<Basis.Claim> CLAIMS = List.of(Basis.Claim.values());

  /** The tag of a refusal that ends the connection. No share has it. */
  public static final int NO_TAG = 0;

  /** The tag of a ping, of its answer, and of a sign of life that nobody asked for. */
  public static final int PING_TAG = -1;

  public static final int LENGTH_BYTES = Integer.BYTES;

  /** The type and the tag, which every frame has. */
  public static final int MIN_BYTES = 1 + Integer.BYTES;

  /** The most that precedes a share's rows, with the length and without its record hashes. */
  public static final int HEAD_BYTES = 8192;

  /** The most that the owners of an ack's parts take. Any more are left unnamed. */
  private static final int OWNERS_BYTES = 32 << 10;

  /** The most that an answer takes, with the length. */
  public static final int ANSWER_BYTES =
      HEAD_BYTES + OWNERS_BYTES + Limits.BUCKETS * 3 * Counts.MAX_BYTES;

  public static final int MAX_BYTES = HEAD_BYTES + Limits.WRITE_BYTES;

  private static final int CROWDED = 1;
  private static final int GO_DIRECT = 2;

  private static final int NAME_BYTES = 4096;
  private static final int MESSAGE_CHARS = 2000;

  private Frames() {}

  public static byte type(ByteBuffer frame) {
    return frame.get(0);
  }

  public static int tag(ByteBuffer frame) {
    return frame.getInt(1);
  }

  /** The tag that follows this one. */
  public static int nextTag(int tag) {
    return tag + 1 == PING_TAG ? NO_TAG + 1 : tag + 1;
  }

  /** Refuses text that cannot be a write ID. */
  public static void checkId(String id) {
    int bytes = RowWriter.utf8(id).length;
    if (bytes == 0 || bytes > Limits.WRITE_ID_BYTES) {
      throw new FirthException(
          bytes == 0 ? ErrorCode.INVALID : ErrorCode.TOO_LARGE,
          "A write ID takes 1 to " + Limits.WRITE_ID_BYTES + " bytes, not " + bytes);
    }
  }

  /**
   * As {@link #checkId}, for a write. HTTP trims its headers, which would make one ID of two. This
   * also keeps {@link ProducerIds} for producers.
   */
  public static void checkIdOfWrite(String id) {
    checkId(id);
    if (!id.equals(id.trim())) {
      throw invalid("A write ID cannot begin or end with a space or a control character");
    }
  }

  /** Whether a sender may send a frame of this type. */
  public static boolean isForNode(byte type) {
    return isShare(type) || isAsk(type) || type == PING || type == COMPRESSED;
  }

  public static boolean isAsk(byte type) {
    return type == ASK || type == SPREAD_ASK;
  }

  private static boolean isSpread(int kind) {
    return kind == SPREAD_SHARE || kind == GRANTED_SPREAD_SHARE;
  }

  public static boolean isShare(byte type) {
    int kind = type & ~SAYS_ANY;
    return kind == SHARE || kind == TICKETED_SHARE || kind == GRANTED_SHARE || isSpread(kind);
  }

  public static void putPing(ByteBuffer out, int tag) {
    end(out, begin(out, PING, tag), 0);
  }

  /** A cleared buffer for a request's head: the given one, unless record hashes need more room. */
  public static ByteBuffer roomForHead(Request request, ByteBuffer scratch) {
    return request instanceof Share share && share.batch().recordHashes().hasRemaining()
        ? ByteBuffer.allocate(HEAD_BYTES + share.batch().recordHashes().remaining())
        : scratch.clear();
  }

  /** Writes all of a request's frame but its rows, which the caller sends next. */
  public static void putHead(ByteBuffer out, int tag, Request request) {
    if (request instanceof Ask ask) {
      int start = begin(out, ask.spread() ? SPREAD_ASK : ASK, tag);
      putBucket(out, ask);
      Counts.put(out, ask.shares());
      Counts.put(out, ask.bytes());
      Counts.put(out, ask.firstBytes());
      Counts.put(out, Math.min(ask.waitedMs(), Integer.MAX_VALUE));
      end(out, start, 0);
    } else {
      putShareHead(out, tag, (Share) request);
    }
  }

  private static void putShareHead(ByteBuffer out, int tag, Share share) {
    Place place = share.place();
    boolean tickets = place.ticket() != Place.NO_TICKET || place.afterTicket() != Place.NO_TICKET;
    byte type = share.granted() ? GRANTED_SHARE : tickets ? TICKETED_SHARE : SHARE;
    if (share.spread()) {
      type = share.granted() ? GRANTED_SPREAD_SHARE : SPREAD_SHARE;
    }
    Basis basis = share.basis();
    int says = basis.revision() == 0 ? 0 : SAYS_BASIS;
    says |= basis.schemaChecksum() == 0 ? 0 : SAYS_CHECKSUM;
    int start = begin(out, (byte) (type | says), tag);
    if (type != SHARE) {
      out.putLong(place.ticket()).putLong(place.afterTicket());
    }
    putBucket(out, share);
    putText(out, share.id());
    putText(out, place.after() == null ? "" : place.after());
    Counts.put(out, share.schemaId());
    Counts.put(out, share.rowCount());

    if (basis.revision() != 0) {
      Counts.put(out, basis.revision());
      Counts.put(out, CLAIMS.indexOf(basis.claim()));
      Counts.put(out, basis.specId() + 1);
    }
    if (basis.schemaChecksum() != 0) {
      Counts.put(out, basis.schemaChecksum());
    }
    if (ProducerIds.isSequenced(share.id())) {
      out.putLong(share.digest()).putLong(share.batch().hash());
      out.putLong(share.batch().answeredThrough());
      Counts.put(out, share.batch().resumes() ? 1 : 0);
      Counts.put(out, share.batch().recordHashes().remaining() / Long.BYTES);
      out.put(share.batch().recordHashes().duplicate());
    }
    end(out, start, share.rows().remaining());
  }

  /**
   * Reads a share, whose rows are a view of the frame.
   *
   * @param known finds a table that the reader knows, which saves decoding its name
   */
  public static Share getShare(ByteBuffer frame, Function<UUID, @Nullable TableRef> known) {
    int kind = type(frame) & ~SAYS_ANY;
    boolean tickets = kind != SHARE;
    if (frame.position(MIN_BYTES).remaining() < (tickets ? 4 : 2) * Long.BYTES) {
      throw invalid("The frame is cut short");
    }
    long ticket = tickets ? frame.getLong() : Place.NO_TICKET;
    long afterTicket = tickets ? frame.getLong() : Place.NO_TICKET;
    TableRef table = getTable(frame, known);
    int bucket = Counts.getInt(frame);
    String id = getText(frame, Limits.WRITE_ID_BYTES, "write ID");
    String after = getText(frame, Limits.WRITE_ID_BYTES, "preceding write ID");
    int schemaId = Counts.getInt(frame);
    int rowCount = Counts.getInt(frame);
    Basis basis = (type(frame) & SAYS_BASIS) == 0 ? Basis.NONE : getBasis(frame);
    if ((type(frame) & SAYS_CHECKSUM) != 0) {
      basis = basis.withChecksum(Counts.getInt(frame));
    }
    long digest =
        ProducerIds.isSequenced(id) && frame.remaining() >= Long.BYTES ? frame.getLong() : 0;
    ProducerBatch batch = ProducerIds.isSequenced(id) ? getBatch(frame) : ProducerBatch.NONE;
    if (id.isEmpty() || rowCount == 0) {
      throw invalid("A share needs a write ID and at least one row");
    }
    if (frame.remaining() > Limits.WRITE_BYTES) {
      throw new FirthException(
          ErrorCode.TOO_LARGE, "A write may hold at most " + Limits.WRITE_BYTES + " bytes");
    }
    if (!after.isEmpty() && afterTicket == Place.NO_TICKET) {
      throw invalid("A share that follows another must give that one's ticket");
    }
    Place place = after.isEmpty() ? Place.first(ticket) : new Place(ticket, after, afterTicket);
    return new Share(
        table,
        bucket,
        id,
        place,
        schemaId,
        rowCount,
        frame.slice(),
        kind == GRANTED_SHARE || kind == GRANTED_SPREAD_SHARE,
        basis,
        isSpread(kind),
        digest,
        batch,
        Lease.NONE);
  }

  private static ProducerBatch getBatch(ByteBuffer frame) {
    if (frame.remaining() < 2 * Long.BYTES) {
      throw invalid("The frame is cut short");
    }
    long hash = frame.getLong();
    long answeredThrough = frame.getLong();
    boolean resumes = Counts.getInt(frame) != 0;
    int count = Counts.getInt(frame);
    if (count > frame.remaining() / Long.BYTES) {
      throw invalid("The frame is cut short");
    }
    byte[] hashes = new byte[count * Long.BYTES];
    frame.get(hashes);
    return new ProducerBatch(hash, answeredThrough, resumes, ByteBuffer.wrap(hashes));
  }

  private static Basis getBasis(ByteBuffer frame) {
    int revision = Counts.getInt(frame);
    int claim = Counts.getInt(frame);
    if (claim >= CLAIMS.size()) {
      throw invalid("A share cannot have the claim " + claim);
    }
    return new Basis(revision, Counts.getInt(frame) - 1, CLAIMS.get(claim));
  }

  /** Reads an ask. {@code known} is as for {@link #getShare}. */
  public static Ask getAsk(ByteBuffer frame, Function<UUID, @Nullable TableRef> known) {
    if (frame.position(MIN_BYTES).remaining() < 2 * Long.BYTES) {
      throw invalid("The frame is cut short");
    }
    TableRef table = getTable(frame, known);
    int bucket = Counts.getInt(frame);
    int shares = Counts.getInt(frame);
    long bytes = Counts.getLong(frame);
    int firstBytes = Counts.getInt(frame);
    int waitedMs = Counts.getInt(frame);
    if (shares == 0 || firstBytes > Math.min(bytes, Limits.WRITE_BYTES)) {
      throw invalid("An ask needs a first share, which fits both its total and a write");
    }
    return new Ask(table, bucket, shares, bytes, firstBytes, waitedMs, type(frame) == SPREAD_ASK);
  }

  /**
   * Writes an answer's frame.
   *
   * @param lastOwner the owner in this connection's previous ack or grant, which need not be named
   *     again
   */
  public static void putAnswer(ByteBuffer out, int tag, Answer answer, String lastOwner) {
    int start = begin(out, typeOf(answer), tag);
    if (answer instanceof Answer.Ack ack) {
      putPlace(out, ack);
      putText(out, ack.owner().equals(lastOwner) ? "" : ack.owner());
      if (ack.hasAdvice() || !ack.parts().isEmpty()) {
        Counts.put(out, (ack.crowded() ? CROWDED : 0) | (ack.goDirect() ? GO_DIRECT : 0));
        Counts.put(out, ack.lingerMs());
      }
      if (!ack.parts().isEmpty()) {
        putParts(out, ack.parts());
      }
    } else if (answer instanceof Answer.Grant grant) {
      Counts.put(out, grant.bytes());
      putText(out, grant.owner().equals(lastOwner) ? "" : grant.owner());
    } else if (answer instanceof Answer.Refusal refusal) {
      String message = refusal.message();
      putText(out, refusal.code().text());
      putText(out, message.substring(0, Math.min(message.length(), MESSAGE_CHARS)));
      if (refusal.firstSchemaId() != Answer.Refusal.NO_SCHEMA) {
        Counts.put(out, refusal.firstSchemaId());
      }
    }
    end(out, start, 0);
  }

  /** Reads an answer. {@code lastOwner} is as for {@link #putAnswer}. */
  public static Answer getAnswer(ByteBuffer frame, String lastOwner) {
    frame.position(MIN_BYTES);
    if (type(frame) == REFUSAL) {
      ErrorCode code = ErrorCode.parse(getText(frame, HEAD_BYTES, "error code"));
      String message = getText(frame, HEAD_BYTES, "message");
      return new Answer.Refusal(
          code, message, frame.hasRemaining() ? Counts.getInt(frame) : Answer.Refusal.NO_SCHEMA);
    } else if (type(frame) == GRANT) {
      return new Answer.Grant(Counts.getLong(frame), getOwner(frame, lastOwner));
    } else if (type(frame) == PONG) {
      return Answer.PONG;
    } else if (type(frame) != ACK && type(frame) != ADVISING_ACK && type(frame) != ACK_WITH_PARTS) {
      throw invalid("A frame of type " + type(frame) + " is not an answer");
    }
    Answer.Ack place = getPlace(frame, Answer.Ack.UNNAMED_OWNER);
    String owner = getOwner(frame, lastOwner);
    int advice = type(frame) == ACK ? 0 : Counts.getInt(frame);
    int lingerMs = type(frame) == ACK ? 0 : Counts.getInt(frame);
    return new Answer.Ack(
        place.bucket(),
        place.epoch(),
        place.offset(),
        place.rows(),
        place.duplicate(),
        owner,
        (advice & CROWDED) != 0,
        (advice & GO_DIRECT) != 0,
        lingerMs,
        type(frame) == ACK_WITH_PARTS ? getParts(frame) : List.of());
  }

  /** Writes where an acknowledgement says that its rows lie. */
  private static void putPlace(ByteBuffer out, Answer.Ack ack) {
    Counts.put(out, ack.bucket());
    Counts.put(out, ack.epoch());
    Counts.put(out, ack.offset() + 1);
    Counts.put(out, ack.rows());
    Counts.put(out, ack.duplicate() ? 1 : 0);
  }

  private static Answer.Ack getPlace(ByteBuffer frame, String owner) {
    return new Answer.Ack(
        Counts.getInt(frame),
        Counts.getLong(frame),
        Counts.getLong(frame) - 1,
        Counts.getInt(frame),
        Counts.getInt(frame) != 0,
        owner);
  }

  /** Each owner is named once, and has its number from then on. Number 0 is the unnamed one. */
  private static void putParts(ByteBuffer out, List<Answer.Ack> parts) {
    Map<String, Integer> numbers = new HashMap<>(Map.of(Answer.Ack.UNNAMED_OWNER, 0));
    int room = OWNERS_BYTES;
    Counts.put(out, parts.size());
    for (Answer.Ack part : parts) {
      String owner = part.owner();
      if (!numbers.containsKey(owner) && (room -= owner.getBytes(UTF_8).length) >= 0) {
        Counts.put(out, numbers.size());
        putText(out, owner);
        numbers.put(owner, numbers.size());
      } else {
        Counts.put(out, numbers.getOrDefault(owner, 0));
      }
      putPlace(out, part);
    }
  }

  private static List<Answer.Ack> getParts(ByteBuffer frame) {
    List<String> owners = new ArrayList<>(List.of(Answer.Ack.UNNAMED_OWNER));
    List<Answer.Ack> parts = new ArrayList<>();
    for (int left = Counts.getInt(frame); left > 0; left--) {
      int number = Counts.getInt(frame);
      if (number > owners.size()) {
        throw invalid("A part has an owner that has not been named");
      } else if (number == owners.size()) {
        owners.add(getText(frame, NAME_BYTES, "owner"));
      }
      parts.add(getPlace(frame, owners.get(number)));
    }
    return parts;
  }

  /** The {@code lastOwner} of the answer that follows this one. */
  public static String ownerAfter(Answer answer, String lastOwner) {
    if (answer instanceof Answer.Ack ack) {
      return ack.owner();
    }
    return answer instanceof Answer.Grant grant ? grant.owner() : lastOwner;
  }

  private static byte typeOf(Answer answer) {
    if (answer instanceof Answer.Ack ack) {
      return !ack.parts().isEmpty() ? ACK_WITH_PARTS : ack.hasAdvice() ? ADVISING_ACK : ACK;
    } else if (answer instanceof Answer.Grant) {
      return GRANT;
    }
    return answer instanceof Answer.Pong ? PONG : REFUSAL;
  }

  private static String getOwner(ByteBuffer frame, String lastOwner) {
    String owner = getText(frame, NAME_BYTES, "owner");
    return owner.isEmpty() ? lastOwner : owner;
  }

  private static void putBucket(ByteBuffer out, Request request) {
    out.putLong(request.table().uuid().getMostSignificantBits());
    out.putLong(request.table().uuid().getLeastSignificantBits());
    putText(out, request.table().name().toString());
    Counts.put(out, request.bucket());
  }

  private static TableRef getTable(ByteBuffer frame, Function<UUID, @Nullable TableRef> known) {
    UUID uuid = new UUID(frame.getLong(), frame.getLong());
    TableRef table = known.apply(uuid);
    if (table == null) {
      return new TableRef(uuid, TableName.parse(getText(frame, NAME_BYTES, "table name")));
    }
    int nameBytes = textBytes(frame, NAME_BYTES, "table name");
    frame.position(frame.position() + nameBytes);
    return table;
  }

  private static int begin(ByteBuffer out, byte type, int tag) {
    int start = out.position();
    out.putInt(0).put(type).putInt(tag);
    return start;
  }

  private static void end(ByteBuffer out, int start, int bytesToFollow) {
    out.putInt(start, out.position() - start - LENGTH_BYTES + bytesToFollow);
  }

  private static void putText(ByteBuffer out, String text) {
    byte[] bytes = text.getBytes(UTF_8);
    Counts.put(out, bytes.length);
    out.put(bytes);
  }

  private static int textBytes(ByteBuffer in, int maxBytes, String what) {
    int length = Counts.getInt(in);
    if (length > maxBytes) {
      throw new FirthException(
          ErrorCode.TOO_LARGE,
          "The " + what + " takes " + length + " bytes, and the limit is " + maxBytes);
    } else if (length > in.remaining()) {
      throw invalid("The frame is cut short in its " + what);
    }
    return length;
  }

  private static String getText(ByteBuffer in, int maxBytes, String what) {
    int length = textBytes(in, maxBytes, what);
    if (length == 0) {
      return "";
    }
    byte[] bytes = new byte[length];
    in.get(bytes);
    String text = new String(bytes, UTF_8);
    // Decoding is lenient, and would make one write ID of two different malformed ones.
    if (text.indexOf(0xfffd) >= 0 && !Arrays.equals(text.getBytes(UTF_8), bytes)) {
      throw invalid("The " + what + " is not valid UTF-8");
    }
    return text;
  }

  private static FirthException invalid(String message) {
    return new FirthException(ErrorCode.INVALID, message);
  }
}
