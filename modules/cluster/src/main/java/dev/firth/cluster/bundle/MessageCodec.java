package dev.firth.cluster.bundle;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.firth.cluster.bundle.Messages.Envelope;
import dev.firth.cluster.bundle.Messages.Fenced;
import dev.firth.cluster.bundle.Messages.Parcel;
import dev.firth.cluster.bundle.Messages.Reply;
import dev.firth.cluster.bundle.Messages.Request;
import dev.firth.cluster.bundle.Messages.Status;
import dev.firth.cluster.bundle.Messages.Verb;
import dev.firth.cluster.ingest.BundlePart;
import dev.firth.cluster.ingest.Promise;
import dev.firth.cluster.ingest.Proposal;
import dev.firth.rows.BucketRows;
import dev.firth.runtime.BufferLease;
import dev.firth.runtime.Json;
import dev.firth.wire.Answer;
import dev.firth.wire.Basis;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of {@link Messages}: each record's fields in their order. What every bundle needs is
 * binary, as JSON took a quarter of a call's time. What only repeats and failures need is JSON.
 */
final class MessageCodec {
  private static final List<Verb> VERBS = List.of(Verb.values());
  private static final List<Status> STATUSES = List.of(Status.values());
  private static final List<Promise.State> STATES = List.of(Promise.State.values());
  private static final List<Basis.Claim> CLAIMS = List.of(Basis.Claim.values());

  private MessageCodec() {}

  /** The envelope and a list of the pieces, and then their rows, which are not copied. */
  static ByteBuf encode(Parcel parcel) {
    ByteBuf out = Unpooled.buffer();
    putText(out, parcel.envelope().to());
    putText(out, parcel.envelope().from());
    putRequest(out.writeLong(parcel.envelope().recordedBelow()), parcel.envelope().request());
    List<BucketRows> rows = parcel.rows();
    out.writeInt(rows.size());
    ByteBuffer[] all = new ByteBuffer[1 + rows.size()];
    for (int i = 0; i < rows.size(); i++) {
      BucketRows piece = rows.get(i);
      out.writeInt(piece.bucket()).writeInt(piece.rowCount()).writeInt(piece.bytes().remaining());
      all[1 + i] = piece.bytes();
    }
    all[0] = out.nioBuffer();
    return Unpooled.wrappedBuffer(all);
  }

  /** Its rows are views of the buffer, apart from those that span several of its components. */
  static Parcel parcel(ByteBuf in) {
    Envelope envelope = new Envelope(text(in), text(in), in.readLong(), request(in));
    int count = in.readInt();
    List<BucketRows> rows = new ArrayList<>();
    int at = in.readerIndex() + 3 * count * Integer.BYTES;
    while (rows.size() < count) {
      rows.add(new BucketRows(in.readInt(), in.readInt(), in.nioBuffer(at, in.readInt())));
      at += rows.getLast().bytes().remaining();
    }
    return new Parcel(envelope, rows, new BufferLease(in));
  }

  static byte[] encode(Reply reply) {
    ByteBuf out = Unpooled.buffer().writeByte(STATUSES.indexOf(reply.status()));
    putOptional(out, reply.promise(), MessageCodec::putPromise);
    putOptional(out, reply.placed(), MessageCodec::putPlaced);
    putOptional(out, reply.fenced(), MessageCodec::putJson);
    return ByteBufUtil.getBytes(out);
  }

  static Reply reply(byte[] bytes) {
    ByteBuf all = Unpooled.wrappedBuffer(bytes);
    return new Reply(
        STATUSES.get(all.readByte()),
        optional(all, MessageCodec::promise),
        optional(all, in -> new BundlePart.Placed(longs(in), longs(in))),
        optional(all, in -> Json.read(bytes(in), Fenced.class)));
  }

  private static void putRequest(ByteBuf out, Request request) {
    putText(out.writeByte(VERBS.indexOf(request.verb())), request.coordinator());
    putList(out, request.bundles(), ByteBuf::writeLong);
    putOptional(out, request.table(), MessageCodec::putTable);
    putOptional(out, request.proposal(), MessageCodec::putProposal);
    putOptional(out, request.part(), MessageCodec::putPart);
  }

  private static Request request(ByteBuf in) {
    return new Request(
        VERBS.get(in.readByte()),
        text(in),
        longs(in),
        optional(in, MessageCodec::table),
        optional(in, MessageCodec::proposal),
        optional(in, MessageCodec::part));
  }

  private static void putTable(ByteBuf out, TableRef table) {
    UUID uuid = table.uuid();
    out.writeLong(uuid.getMostSignificantBits()).writeLong(uuid.getLeastSignificantBits());
    putText(out, table.name().namespace());
    putText(out, table.name().name());
  }

  private static TableRef table(ByteBuf in) {
    return new TableRef(new UUID(in.readLong(), in.readLong()), new TableName(text(in), text(in)));
  }

  private static void putProposal(ByteBuf out, Proposal proposal) {
    out.writeLong(proposal.lastPart())
        .writeInt(proposal.buckets())
        .writeLong(proposal.grantedCost())
        .writeLong(proposal.patienceMs())
        .writeBoolean(proposal.thorough());
    putList(out, proposal.writes(), MessageCodec::putProposedWrite);
  }

  private static Proposal proposal(ByteBuf in) {
    return new Proposal(
        in.readLong(),
        in.readInt(),
        in.readLong(),
        in.readLong(),
        flag(in),
        list(in, MessageCodec::proposedWrite));
  }

  private static void putProposedWrite(ByteBuf out, Proposal.Write write) {
    putText(out, write.id());
    putBasis(out, write.basis());
    putList(out, write.buckets(), ByteBuf::writeInt);
    out.writeInt(write.home()).writeBoolean(write.repeat()).writeBoolean(write.lookAhead());
  }

  private static Proposal.Write proposedWrite(ByteBuf in) {
    return new Proposal.Write(
        text(in), basis(in), list(in, ByteBuf::readInt), in.readInt(), flag(in), flag(in));
  }

  private static void putPart(ByteBuf out, BundlePart part) {
    out.writeLong(part.token()).writeLong(part.stampMs()).writeLong(part.tie());
    putList(out.writeBoolean(part.tentative()), part.writes(), MessageCodec::putLoggedWrite);
  }

  private static BundlePart part(ByteBuf in) {
    return new BundlePart(
        in.readLong(), in.readLong(), in.readLong(), flag(in), list(in, MessageCodec::loggedWrite));
  }

  private static void putLoggedWrite(ByteBuf out, BundlePart.Write write) {
    putText(out, write.id());
    out.writeLong(write.digest()).writeLong(write.ticket()).writeInt(write.schemaId());
    putBasis(out, write.basis());
    out.writeInt(write.pieces());
  }

  private static BundlePart.Write loggedWrite(ByteBuf in) {
    return new BundlePart.Write(
        text(in), in.readLong(), in.readLong(), in.readInt(), basis(in), in.readInt());
  }

  private static void putBasis(ByteBuf out, Basis basis) {
    out.writeInt(basis.revision()).writeInt(basis.specId());
    out.writeByte(CLAIMS.indexOf(basis.claim())).writeInt(basis.schemaChecksum());
  }

  private static Basis basis(ByteBuf in) {
    return new Basis(in.readInt(), in.readInt(), CLAIMS.get(in.readByte()), in.readInt());
  }

  private static void putPromise(ByteBuf out, Promise promise) {
    out.writeLong(promise.token()).writeLong(promise.wallMs());
    out.writeBoolean(promise.full()).writeBoolean(promise.doubled());
    putList(out, promise.moved(), ByteBuf::writeInt);
    putOptional(out, promise.refusal(), MessageCodec::putJson);
    putList(out, promise.findings(), MessageCodec::putFinding);
  }

  private static Promise promise(ByteBuf all) {
    return new Promise(
        all.readLong(),
        all.readLong(),
        flag(all),
        flag(all),
        list(all, ByteBuf::readInt),
        optional(all, in -> Json.read(bytes(in), Answer.Refusal.class)),
        list(all, MessageCodec::finding));
  }

  private static void putFinding(ByteBuf out, Promise.Finding finding) {
    putList(out.writeByte(STATES.indexOf(finding.state())), finding.seen(), MessageCodec::putJson);
  }

  private static Promise.Finding finding(ByteBuf all) {
    return new Promise.Finding(
        STATES.get(all.readByte()), list(all, in -> Json.read(bytes(in), Promise.Seen.class)));
  }

  private static void putPlaced(ByteBuf out, BundlePart.Placed placed) {
    putList(out, placed.epochs(), ByteBuf::writeLong);
    putList(out, placed.offsets(), ByteBuf::writeLong);
  }

  private static List<Long> longs(ByteBuf in) {
    return list(in, ByteBuf::readLong);
  }

  private static <T> void putList(ByteBuf out, List<T> items, BiConsumer<ByteBuf, T> put) {
    out.writeInt(items.size());
    for (T item : items) {
      put.accept(out, item);
    }
  }

  private static <T> List<T> list(ByteBuf in, Function<ByteBuf, T> get) {
    List<T> items = new ArrayList<>();
    for (int left = in.readInt(); left > 0; left--) {
      items.add(get.apply(in));
    }
    return items;
  }

  private static <T> void putOptional(ByteBuf out, @Nullable T item, BiConsumer<ByteBuf, T> put) {
    out.writeBoolean(item != null);
    if (item != null) {
      put.accept(out, item);
    }
  }

  private static <T> @Nullable T optional(ByteBuf in, Function<ByteBuf, T> get) {
    return flag(in) ? get.apply(in) : null;
  }

  private static boolean flag(ByteBuf in) {
    return in.readByte() != 0;
  }

  private static void putJson(ByteBuf out, Object value) {
    putBytes(out, Json.write(value));
  }

  private static void putText(ByteBuf out, String text) {
    putBytes(out, text.getBytes(UTF_8));
  }

  private static String text(ByteBuf in) {
    return new String(bytes(in), UTF_8);
  }

  private static void putBytes(ByteBuf out, byte[] bytes) {
    out.writeInt(bytes.length).writeBytes(bytes);
  }

  private static byte[] bytes(ByteBuf in) {
    byte[] bytes = new byte[in.readInt()];
    in.readBytes(bytes);
    return bytes;
  }
}
