package dev.firth.kafka.fetch;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.cluster.follow.BucketReader;
import dev.firth.kafka.metadata.OffsetShift;
import dev.firth.kafka.metadata.Redirects;
import dev.firth.kafka.metadata.TableLookups;
import dev.firth.kafka.net.Api;
import dev.firth.kafka.net.Call;
import dev.firth.kafka.net.RequestLimits;
import dev.firth.kafka.net.Session;
import dev.firth.node.Node;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.server.NodeServices;
import dev.firth.server.auth.Caller;
import dev.firth.server.net.BodyBudget;
import dev.firth.tables.BucketPage;
import dev.firth.tables.StreamTable;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import dev.firth.wire.TableRef;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;

/**
 * Answers Fetch. It declines fetch sessions. Both isolation levels get the same rows, since a log
 * shows only what is decided.
 */
public final class FetchApi {
  /** The most records in an answer, unless its first one is larger. */
  private static final int MAX_ANSWER_BYTES = 8 << 20;

  /** The wait of a Fetch that has an offset from before a restore, in case that gets an error. */
  private static final long MOVE_WAIT_MS = 100;

  /** A partition that may be read, and its part of the answer. */
  private record Wanted(Cursor cursor, long offset, int maxBytes, PartitionData answer) {}

  private record Found(Wanted wanted, BucketPage page) {}

  private final Loop loop;
  private final Node node;
  private final TableLookups lookups;
  private final Redirects redirects;
  private final Positions positions;
  private final BodyBudget budget;
  private final OffsetShift shift;
  private final StrayOffsets strays;

  /** {@code budget} is for the rows that are read ahead. */
  public FetchApi(
      NodeServices services,
      TableLookups lookups,
      Redirects redirects,
      Positions positions,
      BodyBudget budget,
      OffsetShift shift) {
    this.lookups = lookups;
    this.positions = positions;
    this.shift = shift;
    this.loop = services.loop();
    this.node = services.node();
    this.redirects = redirects;
    this.budget = budget;
    this.strays = new StrayOffsets(loop, node.reader(), shift);
  }

  public Api<?> api() {
    return new Api<>(
        ApiKeys.FETCH,
        4,
        12,
        FetchRequestData.class,
        (request, call) -> {
          RequestLimits.check(request.topics(), FetchTopic::partitions);
          request.topics().forEach(topic -> RequestLimits.checkName(topic.topic()));
          Cursors cursors = call.session().state(Cursors.class, () -> open(call));
          return Futures.enter(
              loop::admit, () -> cursors.inTurn(() -> fetch(request, call, cursors)));
        });
  }

  private Cursors open(Call call) {
    Session session = call.session();
    Cursors cursors =
        new Cursors(
            loop,
            node.reader(),
            name ->
                lookups.run(
                    session,
                    name.toString(),
                    TableLookups.WAIT_MS,
                    () -> node.reader().table(name)),
            budget,
            session.clientHost(),
            requireNonNullElse(call.clientId(), ""),
            positions::of);
    loop.admit(() -> positions.add(cursors));
    session.onClose(
        () ->
            loop.admit(
                () -> {
                  positions.remove(cursors);
                  cursors.close();
                }));
    return cursors;
  }

  private CompletableFuture<FetchResponseData> fetch(
      FetchRequestData request, Call call, Cursors cursors) {
    FetchResponseData answer = new FetchResponseData();
    if (request.sessionEpoch() > 0 || !call.session().isOpen()) {
      return completedFuture(answer.setErrorCode(Errors.FETCH_SESSION_ID_NOT_FOUND.code()));
    }
    boolean inService = !node.inService().isCompletedExceptionally();
    Map<Cursor, Wanted> wanted = new LinkedHashMap<>();
    List<CompletableFuture<?>> moves = new ArrayList<>();
    for (FetchTopic topic : request.topics()) {
      CompletableFuture<StreamTable> table = null;
      var ofTopic = new FetchableTopicResponse().setTopic(topic.topic());
      answer.responses().add(ofTopic);
      Errors ofAll = inService ? refusal(topic.topic(), call.caller()) : ReadErrors.RETRY;
      for (FetchPartition partition : topic.partitions()) {
        Errors refusal = ofAll == Errors.NONE ? refusal(partition.currentLeaderEpoch()) : ofAll;
        PartitionData data =
            new PartitionData()
                .setPartitionIndex(partition.partition())
                .setErrorCode(refusal.code())
                .setHighWatermark(-1)
                .setRecords(MemoryRecords.EMPTY);
        ofTopic.partitions().add(data);
        if (refusal == Errors.NONE && shift.isOld(partition.fetchOffset())) {
          table = table == null ? ListOffsetsApi.lookUp(node, lookups, topic.topic(), call) : table;
          moves.add(strays.answer(table, partition.fetchOffset(), data));
        } else if (refusal == Errors.NONE) {
          Cursor cursor =
              cursors.seek(
                  TableName.parse(topic.topic()),
                  partition.partition(),
                  shift.toRow(partition.fetchOffset()));
          wanted.put(
              cursor,
              new Wanted(cursor, partition.fetchOffset(), partition.partitionMaxBytes(), data));
        }
      }
    }
    long waitMs =
        moves.isEmpty()
            ? Math.clamp(request.maxWaitMs(), 0, BucketReader.MAX_WAIT_MS)
            : MOVE_WAIT_MS;
    return Futures.each(moves, move -> move)
        .thenCompose(_ -> cursors.confirm(wanted.keySet()))
        .thenCompose(_ -> cursors.await(List.copyOf(wanted.keySet()), request.minBytes(), waitMs))
        .thenCompose(
            _ -> fill(wanted.values(), Math.min(request.maxBytes(), MAX_ANSWER_BYTES), call))
        .thenCompose(_ -> judgeOutOfRange(wanted.values(), call))
        .thenApply(_ -> answer);
  }

  /** Only the table tells why an offset is out of range, so it is looked up after the failure. */
  private CompletableFuture<Void> judgeOutOfRange(Collection<Wanted> all, Call call) {
    Map<TableName, CompletableFuture<StreamTable>> tables = new HashMap<>();
    return Futures.each(
        all.stream()
            .filter(wanted -> wanted.answer().errorCode() == Errors.OFFSET_OUT_OF_RANGE.code())
            .toList(),
        wanted ->
            strays.answer(
                tables.computeIfAbsent(
                    wanted.cursor().topic.name,
                    name -> ListOffsetsApi.lookUp(node, lookups, name.toString(), call)),
                wanted.offset(),
                wanted.answer()));
  }

  /**
   * A client that is fenced looks the epoch up, and asks the {@link EpochEndsApi} where to go on.
   */
  private Errors refusal(int itsEpoch) {
    if (itsEpoch < 0 || itsEpoch == shift.epoch()) {
      return Errors.NONE;
    }
    return itsEpoch < shift.epoch() ? Errors.FENCED_LEADER_EPOCH : Errors.UNKNOWN_LEADER_EPOCH;
  }

  private static Errors refusal(String topic, Caller caller) {
    try {
      caller.requireRows(TableName.parse(topic));
      return Errors.NONE;
    } catch (FirthException e) {
      return ReadErrors.of(e);
    }
  }

  private CompletableFuture<Void> fill(Collection<Wanted> all, int maxBytes, Call call) {
    if (!call.caller().isValid()) {
      return Futures.done();
    }
    List<Found> found = new ArrayList<>();
    for (Wanted wanted : all) {
      Cursor cursor = wanted.cursor();
      Errors error = needsMetadata(cursor, call.session()) ? ReadErrors.RETRY : cursor.takeError();
      wanted.answer().setErrorCode(error.code());
      if (error == Errors.NONE) {
        wanted
            .answer()
            .setHighWatermark(shift.toKafka(cursor.highWatermark()))
            .setLastStableOffset(shift.toKafka(cursor.highWatermark()));
        if (cursor.page() instanceof BucketPage page) {
          found.add(new Found(wanted, page));
        }
      }
    }
    return found.isEmpty()
        ? Futures.done()
        : loop.serve(() -> encode(found, maxBytes, call.answerMemory()))
            .thenAccept(sent -> sent.forEach(Cursor::advance));
  }

  /** Clients look up partitions and leaders only every five minutes, or after an error. */
  private boolean needsMetadata(Cursor cursor, Session session) {
    if (cursor.table() instanceof TableRef table) {
      node.reader()
          .ownerUrl(table, cursor.bucket)
          .ifPresent(url -> redirects.servedBy(session, table.name(), cursor.bucket, url));
    }
    return cursor.topic.takeDoubled() || redirects.take(session, cursor.topic.name, cursor.bucket);
  }

  /** Runs off the loop. As in Kafka, the answer's first record is sent however large it is. */
  private Map<Cursor, BatchWriter.Batch> encode(
      List<Found> all, int maxBytes, BodyBudget.Claim claim) {
    Map<Cursor, BatchWriter.Batch> sent = new HashMap<>();
    // Answers shrink as memory runs short, so that all consumers go on.
    int room = Math.clamp((budget.limit() - budget.used()) / 16, 0, Math.max(0, maxBytes));
    RecordColumns columns = null;
    for (Found found : all) {
      Wanted wanted = found.wanted();
      if (columns == null || !columns.table.hasLayoutOf(found.page().table())) {
        columns = new RecordColumns(found.page().table());
      }
      int share = Math.clamp(wanted.maxBytes(), 0, room);
      BatchMemory memory = new BatchMemory(budget, claim, found.page());
      try {
        if (!(BatchWriter.write(
                found.page(),
                shift,
                columns,
                share,
                sent.isEmpty() ? Integer.MAX_VALUE : room,
                memory)
            instanceof BatchWriter.Batch batch)) {
          break;
        }
        wanted.answer().setRecords(batch.records());
        room = Math.max(0, room - batch.records().sizeInBytes());
        sent.put(wanted.cursor(), batch);
      } catch (FirthException e) {
        wanted.answer().setErrorCode(ReadErrors.of(e).code());
      }
    }
    return sent;
  }
}
