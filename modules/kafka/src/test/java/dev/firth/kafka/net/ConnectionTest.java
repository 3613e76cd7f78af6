package dev.firth.kafka.net;

import static dev.firth.kafka.Probes.liveHeapBytes;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.runtime.Futures;
import dev.firth.runtime.api.Access.Scope;
import dev.firth.server.auth.AccessRules;
import dev.firth.server.auth.AccessRules.Kind;
import dev.firth.server.auth.AccessRules.Revocation;
import dev.firth.server.auth.Freshness;
import dev.firth.server.auth.Gate;
import dev.firth.server.auth.Tokens;
import dev.firth.server.net.BodyBudget;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Framing, order and limits, on a channel without a socket. */
class ConnectionTest {
  private final BodyBudget budget = new BodyBudget(8 << 20, () -> 0);
  private final List<CompletableFuture<ApiMessage>> answers = new ArrayList<>();
  private final List<Call> calls = new ArrayList<>();
  private EmbeddedChannel channel = connect(null);

  @AfterEach
  void aClosedConnectionHoldsNoMemory() {
    channel.finishAndReleaseAll();
    answers.forEach(answer -> answer.complete(new ProduceResponseData()));
    assertThat(budget.used()).isZero();
  }

  @Test
  void requestsRunSideBySideAndAreAnsweredInOrderUnlessTheyWantNoAnswer() {
    ByteBuf all = Unpooled.wrappedBuffer(produce(1, -1), produce(2, 0), produce(3, 1));
    while (all.isReadable()) {
      channel.writeInbound(all.readBytes(1));
    }
    assertThat(answers).hasSize(3);

    answer(2);
    answer(1);
    assertThat(answered()).isEmpty();
    answer(0);
    assertThat(answered()).containsExactly(1, 3);
  }

  @Test
  void readingStopsWhileTooManyAreUnansweredOrAHandlerAsksForAPause() {
    for (int i = 0; i < Connection.MAX_UNANSWERED + 1; i++) {
      channel.writeInbound(produce(i, 1));
    }
    assertThat(channel.config().isAutoRead()).isFalse();

    CompletableFuture<Void> pause = new CompletableFuture<>();
    calls.getFirst().session().pauseUntil(pause);
    answer(0);
    answer(1);
    assertThat(calls).hasSize(Connection.MAX_UNANSWERED);

    pause.complete(null);
    channel.runPendingTasks();
    assertThat(calls).hasSize(Connection.MAX_UNANSWERED + 1);
    assertThat(channel.config().isAutoRead()).isTrue();
  }

  @Test
  void memoryIsChargedForWhatArrivesAndNotForWhatIsAnnounced() {
    channel.writeInbound(Unpooled.buffer().writeInt(5 << 20).writeZero(100));
    assertThat(budget.used()).isBetween(100L, 1_000L);

    EmbeddedChannel second = connect(null);
    second.writeInbound(Unpooled.buffer().writeInt(5 << 20).writeZero(100));
    assertThat(second.isOpen()).as("one for which no room can be promised").isFalse();
    assertThat(channel.isOpen()).isTrue();
  }

  @Test
  void aRequestWithoutRoomEndsTheConnectionOnlyAfterTheAnswersBeforeIt() {
    channel.writeInbound(produce(1, 1), Unpooled.buffer().writeInt(9 << 20).writeZero(100));
    channel.writeInbound(Unpooled.buffer().writeZero(9 << 20), produce(3, 1));

    answer(0);

    assertThat(answered()).containsExactly(1);
    channel.advanceTimeBy(1, TimeUnit.MINUTES);
    channel.runScheduledPendingTasks();
    channel.runPendingTasks();
    assertThat(channel.isOpen()).isFalse();
    assertThat(calls).hasSize(1);
  }

  @Test
  void aSmallRequestOfManyFieldsIsChargedForWhatItBecomes() {
    channel.writeInbound(metadata(10_000));
    assertThat(budget.used()).isGreaterThan(2 << 20);

    channel.writeInbound(metadata(100_000));
    assertThat(channel.isOpen()).isFalse();
    assertThat(calls).hasSize(1);
  }

  @Test
  void listsThatWouldFillHashTablesSlowlyAreRefusedBeforeTheyAreParsed() {
    int repeats = KeyedLists.MAX_REPEATS + 2;
    // "Aa" and "BB" have the same hash.
    IntFunction<String> colliding =
        i -> Integer.toBinaryString(256 + i).replace("0", "Aa").replace("1", "BB");
    for (ByteBuf bad :
        List.of(
            createTopics(RequestLimits.MAX_TOPICS + 1, i -> "t.t" + i, 0, i -> ""),
            createTopics(repeats, _ -> "t.t", 0, i -> ""),
            createTopics(repeats, colliding, 0, i -> ""),
            createTopics(1, _ -> "t.t", repeats, _ -> "setting"),
            createTopics(100, i -> "t.t" + i, 100, i -> "setting" + i),
            produceTo(repeats, colliding))) {
      channel = connect(null);
      channel.writeInbound(bad);
      assertThat(channel.isOpen()).isFalse();
    }
    assertThat(calls).isEmpty();

    channel = connect(null);
    channel.writeInbound(produceTo(RequestLimits.MAX_TOPICS, i -> "t.t" + i));
    answer(0);
    channel.writeInbound(
        createTopics(RequestLimits.MAX_TOPICS, i -> "t.t" + i, 2, i -> "setting" + i));
    assertThat(calls).hasSize(2);
  }

  /** Kafka's table has 2,001 slots for the first 1,000 entries, and then 4,003 for 2,001. */
  @ParameterizedTest
  @ValueSource(ints = {1_000, 2_001})
  void keysThatAreChosenToShareASlotAreRefused(int count) {
    int slots = 2 * count + 1;
    var partitions = new CreateTopicsRequestData.CreatableReplicaAssignmentCollection(3 * count);
    for (int i = 0; i < count; i++) {
      partitions.add(
          new CreateTopicsRequestData.CreatableReplicaAssignment().setPartitionIndex(i * slots));
    }
    var create = new CreateTopicsRequestData();
    create.topics().add(new CreateTopicsRequestData.CreatableTopic().setAssignments(partitions));
    channel.writeInbound(request(create, 2, 0));
    assertThat(calls).isEmpty();
  }

  private static ByteBuf createTopics(
      int topics, IntFunction<String> name, int settings, IntFunction<String> setting) {
    var create = new CreateTopicsRequestData();
    for (int i = 0; i < topics; i++) {
      var topic = new CreateTopicsRequestData.CreatableTopic().setName(name.apply(i));
      for (int j = 0; j < settings; j++) {
        topic
            .configs()
            .add(new CreateTopicsRequestData.CreatableTopicConfig().setName(setting.apply(j)));
      }
      create.topics().add(topic);
    }
    return request(create, 2, 0);
  }

  private static ByteBuf produceTo(int topics, IntFunction<String> name) {
    var produce = new ProduceRequestData();
    for (int i = 0; i < topics; i++) {
      produce.topicData().add(new ProduceRequestData.TopicProduceData().setName(name.apply(i)));
    }
    return request(produce, 8, 0);
  }

  @Test
  void fewQueriesAreUnderWayAtOnce() {
    for (int i = 0; i < 100; i++) {
      channel.writeInbound(metadata(i % 2));
    }
    assertThat(calls).hasSize(Connection.MAX_UNANSWERED_QUERIES);

    answers.getFirst().complete(new MetadataResponseData());
    channel.runPendingTasks();
    assertThat(calls).hasSize(Connection.MAX_UNANSWERED_QUERIES + 1);
  }

  @Test
  void wideCommitsWaitForMemoryWhileProducersGoOn() {
    BodyBudget forAnswers = new BodyBudget(8 << 20, () -> 0);
    var topic =
        new OffsetCommitRequestData.OffsetCommitRequestTopic()
            .setPartitions(List.of(new OffsetCommitRequestData.OffsetCommitRequestPartition()));
    var commit = new OffsetCommitRequestData().setTopics(Collections.nCopies(1_000, topic));
    channel = connect(new Gate(null, true), forAnswers);
    for (int i = 0; i < 20 && channel.isOpen(); i++) {
      channel.writeInbound(request(commit, 8, i));
    }
    assertThat(channel.isOpen()).isTrue();

    int commits = calls.size();
    EmbeddedChannel producer = connect(new Gate(null, true), forAnswers);
    producer.writeInbound(produce(1, 1), produce(2, 1));
    assertThat(calls).hasSize(commits + 2);
    answer(commits);
    answer(commits + 1);
    producer.finishAndReleaseAll();

    for (int i = 0; i < answers.size(); i++) {
      answers.get(i).complete(new OffsetCommitResponseData());
      channel.runPendingTasks();
    }
    assertThat(answered()).hasSize(20);
  }

  @Test
  void answersAreEncodedOnlyWhileTheClientReads() {
    channel.writeInbound(produce(1, 1), produce(2, 1));
    channel.unsafe().outboundBuffer().setUserDefinedWritability(1, false);
    answer(0);
    answer(1);
    assertThat(answered()).isEmpty();

    channel.unsafe().outboundBuffer().setUserDefinedWritability(1, true);
    channel.runPendingTasks();
    assertThat(answered()).containsExactly(1, 2);
  }

  @Test
  void answersThatFindNoRoomCloseTheConnection() {
    var large = new MetadataResponseData();
    for (int i = 0; i < 100; i++) {
      large
          .topics()
          .add(new MetadataResponseData.MetadataResponseTopic().setName(i + "x".repeat(10_000)));
    }
    for (int i = 0; i < 10; i++) {
      channel.writeInbound(metadata(1));
    }
    answers.forEach(answer -> answer.complete(large));
    assertThat(budget.used()).isBetween(budget.limit() / 2, budget.limit());

    channel.runPendingTasks();
    assertThat(answered()).hasSizeBetween(4, 8);
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void whatIsTooLargeOrMalformedOrNotServedClosesTheConnection() {
    for (ByteBuf bad :
        List.of(
            Unpooled.buffer().writeInt(FrameReader.MAX_PRODUCE_BYTES + 1).writeZero(4),
            Unpooled.buffer()
                .writeInt(FrameReader.MAX_BYTES + 1)
                .writeShort(ApiKeys.METADATA.id)
                .writeZero(2),
            Unpooled.buffer().writeInt(-1).writeZero(4),
            Unpooled.copiedBuffer("POST / HTTP/1.1\r\n", UTF_8),
            produce(1, 1).setInt(0, 12),
            request(new EndTxnRequestData(), 1, 1))) {
      channel = connect(null);
      channel.writeInbound(bad);
      assertThat(channel.isOpen()).isFalse();
    }
    assertThat(calls).isEmpty();
  }

  @Test
  void aNewerClientIsToldWhichVersionsToUse() {
    channel.writeInbound(request(new ApiVersionsRequestData(), 4, 1).setShort(6, 99));

    ByteBuf answer = channel.readOutbound();
    var versions =
        new ApiVersionsResponseData(
            new ByteBufferAccessor(answer.skipBytes(8).nioBuffer()), (short) 0);
    answer.release();
    assertThat(versions.errorCode()).isEqualTo(Errors.UNSUPPORTED_VERSION.code());
    assertThat(versions.apiKeys().find(ApiKeys.API_VERSIONS.id).maxVersion()).isEqualTo((short) 4);
  }

  @Test
  void nothingOfAnAnsweredRequestIsKept() {
    var named = new ApiVersionsRequestData().setClientSoftwareName("x".repeat(32_000));
    List<EmbeddedChannel> channels = Stream.generate(() -> connect(null)).limit(1_000).toList();
    long before = liveHeapBytes();
    for (EmbeddedChannel each : channels) {
      each.writeInbound(request(named, 4, 1));
      assertThat(each.releaseOutbound()).isTrue();
    }

    assertThat(liveHeapBytes() - before).isLessThan(16_000_000);
    channels.forEach(EmbeddedChannel::finishAndReleaseAll);
  }

  @Test
  void withTokensOnlyTheLastLoginCounts() {
    Tokens tokens = new Tokens("a secret that is long enough for a test");
    channel = connect(tokens);
    channel.writeInbound(produce(1, 1));
    assertThat(channel.isOpen()).isFalse();

    channel = connect(tokens);
    for (Scope scope : List.of(Scope.READ, Scope.WRITE)) {
      logIn(tokens.mint(Set.of(scope), List.of("*"), null, Instant.now().plusSeconds(600)));
      channel.writeInbound(produce(1, 1));
      assertThat(calls.getLast().caller().scopes()).containsExactly(scope);
    }
    logIn("no token");
    channel.writeInbound(produce(1, 1));
    assertThat(calls).hasSize(2);
    assertThat(channel.isOpen()).isFalse();
  }

  /** After a stop of its machine's clocks, only an answer tells a node that its rules are old. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRequestWaitsForTheLatestRevocationsAndKeepsItsPlace(boolean revoked) {
    Tokens tokens = new Tokens("a secret that is long enough for a test");
    String token =
        tokens.mint(Set.of(Scope.ADMIN), List.of("*"), null, Instant.now().plusSeconds(600));
    CompletableFuture<Void> confirmed = new CompletableFuture<>();
    Freshness freshness =
        new Freshness() {
          @Override
          public CompletableFuture<Void> afterPause() {
            return Futures.done();
          }

          @Override
          public CompletableFuture<Void> confirmed() {
            return confirmed;
          }
        };
    Gate gate = new Gate(tokens, true, freshness);
    channel = connect(gate, budget);
    logIn(token);

    channel.writeInbound(produce(1, 1), createTopics(1, _ -> "t.t", 0, _ -> ""), produce(3, 1));
    answer(0);
    assertThat(calls).as("only the first, as producers do not wait").hasSize(1);

    if (revoked) {
      var rule = new Revocation(Kind.ID, Tokens.identityOf(token).id(), null, null);
      gate.policy().enforce(new AccessRules(1, 1, "", List.of(rule), List.of()));
    }
    confirmed.complete(null);
    channel.runPendingTasks();

    assertThat(calls.stream().map(Call::version).map(Short::intValue).toList())
        .isEqualTo(revoked ? List.of(8) : List.of(8, 2, 8));
    assertThat(channel.isOpen()).isEqualTo(!revoked);
  }

  private void logIn(String token) {
    channel.writeInbound(
        request(new SaslHandshakeRequestData().setMechanism("OAUTHBEARER"), 1, 0),
        request(
            new SaslAuthenticateRequestData()
                .setAuthBytes(("n,,\1auth=Bearer " + token + "\1\1").getBytes(UTF_8)),
            1,
            0));
  }

  private EmbeddedChannel connect(@Nullable Tokens tokens) {
    return connect(new Gate(tokens, true), budget);
  }

  private EmbeddedChannel connect(Gate gate, BodyBudget forAnswers) {
    List<Api<?>> served =
        List.of(
            new Api<>(ApiKeys.PRODUCE, 3, 8, ProduceRequestData.class, this::hold),
            new Api<>(ApiKeys.CREATE_TOPICS, 2, 2, CreateTopicsRequestData.class, this::hold),
            new Api<>(ApiKeys.OFFSET_COMMIT, 8, 8, OffsetCommitRequestData.class, this::hold),
            new Api<>(ApiKeys.METADATA, 1, 1, MetadataRequestData.class, this::hold));
    Traffic traffic = new Traffic();
    Apis apis = new Apis(served, new Sasl(gate, traffic));
    EmbeddedChannel opened = new EmbeddedChannel();
    opened.pipeline().addLast(new Connection(opened, apis, budget, forAnswers, traffic, () -> 0));
    return opened;
  }

  private CompletableFuture<ApiMessage> hold(ApiMessage request, Call call) {
    calls.add(call);
    answers.add(new CompletableFuture<>());
    return answers.getLast();
  }

  private static ByteBuf metadata(int topics) {
    var topic = new MetadataRequestData.MetadataRequestTopic();
    return request(new MetadataRequestData().setTopics(Collections.nCopies(topics, topic)), 1, 0);
  }

  private void answer(int index) {
    answers.get(index).complete(new ProduceResponseData());
    channel.runPendingTasks();
  }

  private List<Integer> answered() {
    List<Integer> correlationIds = new ArrayList<>();
    while (channel.readOutbound() instanceof ByteBuf frame) {
      correlationIds.add(frame.getInt(Integer.BYTES));
      frame.release();
    }
    return correlationIds;
  }

  private static ByteBuf produce(int correlationId, int acks) {
    return request(new ProduceRequestData().setAcks((short) acks), 8, correlationId);
  }

  private static ByteBuf request(ApiMessage body, int version, int correlationId) {
    var header =
        new RequestHeader(ApiKeys.forId(body.apiKey()), (short) version, "test", correlationId);
    ByteBuffer bytes =
        RequestUtils.serialize(header.data(), header.headerVersion(), body, (short) version);
    return Unpooled.buffer().writeInt(bytes.remaining()).writeBytes(bytes);
  }
}
