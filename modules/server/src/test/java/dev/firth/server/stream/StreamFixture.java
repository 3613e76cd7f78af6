package dev.firth.server.stream;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.cluster.Writes;
import dev.firth.rows.StreamLayout;
import dev.firth.runtime.ManualLoop;
import dev.firth.server.auth.Caller;
import dev.firth.server.ingest.Intake;
import dev.firth.server.ingest.WriteStats;
import dev.firth.server.net.BodyBudget;
import dev.firth.tables.StreamTable;
import dev.firth.wire.Answer;
import dev.firth.wire.Ask;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.Frames;
import dev.firth.wire.Place;
import dev.firth.wire.Request;
import dev.firth.wire.RowWriter;
import dev.firth.wire.Share;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;

/** A stream server on a node that acknowledges every share at once. */
abstract class StreamFixture {
  static final TableRef TABLE = new TableRef(new UUID(1, 1), new TableName("a", "t"));
  static final TableRef OTHER = new TableRef(new UUID(2, 2), new TableName("a", "u"));
  static final long RELOAD_MS = 100;

  final ManualLoop loop = new ManualLoop(1);
  final BodyBudget budget = new BodyBudget(1 << 20, loop::nowMs);
  final List<String> submitted = new ArrayList<>();
  Answer pingAnswer = Answer.PONG;
  final Writes writes = new FakeWrites();
  final StreamServer server =
      new StreamServer(loop, loop, writes, newIntake(), budget, new WriteStats(loop::wallMs));
  final EmbeddedChannel channel = connect(Caller.UNRESTRICTED);

  final Intake newIntake() {
    return newIntake(loop);
  }

  final Intake newIntake(Executor parsers) {
    return new Intake(
        loop,
        writes,
        () -> {
          throw new AssertionError("No test adds columns");
        },
        parsers,
        budget);
  }

  /** Knows schema 0 of each table. A reload, which takes time, also finds schema 1. */
  private final class FakeWrites implements Writes {
    @Override
    public CompletableFuture<StreamTable> table(TableName name) {
      return completedFuture(described(name, 0));
    }

    @Override
    public CompletableFuture<StreamTable> reload(TableName name) {
      return loop.sleep(RELOAD_MS).thenApply(_ -> described(name, 1));
    }

    @Override
    public void onChange(Consumer<StreamTable> listener) {}

    @Override
    public Answer ping() {
      return pingAnswer;
    }

    @Override
    public void submit(Request request, Consumer<Answer> callback) {
      if (!(request instanceof Share share)) {
        callback.accept(new Answer.Grant(((Ask) request).bytes(), "http://owner"));
        return;
      }
      submitted.add(share.id());
      callback.accept(
          new Answer.Ack(0, 1, submitted.size(), 1, false, "http://owner", true, false, 0));
    }

    @Override
    public void submitForwarded(Request request, Consumer<Answer> callback) {
      if (request instanceof Share share) {
        callback.accept(new Answer.Refusal(ErrorCode.NOT_OWNER, share.id()));
      }
    }

    @Override
    public void readLate(long delayMs) {}

    @Override
    public long nextSegmentMs() {
      return -SEGMENT_MS;
    }

    @Override
    public CompletableFuture<List<Boolean>> written(TableRef table, int bucket, List<String> ids) {
      throw new UnsupportedOperationException();
    }
  }

  EmbeddedChannel connect(Caller caller) {
    EmbeddedChannel opened = new EmbeddedChannel();
    server.accept(opened, caller, Sender.CLIENT);
    return opened;
  }

  void send(EmbeddedChannel to, ByteBuf bytes) {
    to.writeInbound(bytes);
    loop.advance(0);
  }

  /** By tag: the kind of answer, or a refusal's code. */
  static Map<Integer, String> answers(EmbeddedChannel from) {
    return answers(from, _ -> {});
  }

  static Map<Integer, String> answers(EmbeddedChannel from, Consumer<Answer.Refusal> check) {
    Map<Integer, String> answers = new HashMap<>();
    for (ByteBuf out = from.readOutbound(); out != null; out = from.readOutbound()) {
      while (out.isReadable()) {
        ByteBuffer frame = out.readSlice(out.readInt()).nioBuffer();
        Answer answer = Frames.getAnswer(frame, "");
        if (answer instanceof Answer.Refusal refusal) {
          check.accept(refusal);
        }
        answers.put(
            Frames.tag(frame),
            answer instanceof Answer.Refusal r
                ? r.code().text()
                : answer.getClass().getSimpleName().toLowerCase(Locale.ROOT));
      }
      out.release();
    }
    return answers;
  }

  private static StreamTable described(TableName name, int schemaId) {
    Map<Integer, Schema> schemas = new HashMap<>();
    for (int id = 0; id <= schemaId; id++) {
      schemas.put(
          id,
          new Schema(
              id,
              Types.NestedField.required(1, "key", Types.StringType.get()),
              Types.NestedField.optional(2, "_bucket", Types.IntegerType.get()),
              Types.NestedField.optional(3, "_offset", Types.LongType.get())));
    }
    StreamLayout layout = new StreamLayout(schemas, schemaId, PartitionSpec.unpartitioned(), 1, 1);
    return new StreamTable(name.equals(OTHER.name()) ? OTHER : TABLE, layout, "data/", List.of(0L));
  }

  static Share share(String id) {
    return share(TABLE, id, 0, "k");
  }

  static Share share(TableRef table, String id, int schemaId, String key) {
    RowWriter row = new RowWriter(16);
    row.setPresent(row.putBitmap(1), 0);
    row.putString(key);
    return new Share(table, 0, id, Place.ALONE, schemaId, 1, row.bytes());
  }

  static ByteBuf frame(int tag, Request share) {
    ByteBuffer head = ByteBuffer.allocate(Frames.HEAD_BYTES);
    Frames.putHead(head, tag, share);
    return Unpooled.directBuffer().writeBytes(head.flip()).writeBytes(share.rows().duplicate());
  }
}
