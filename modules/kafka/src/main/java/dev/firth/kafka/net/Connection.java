package dev.firth.kafka.net;

import dev.firth.server.auth.Caller;
import dev.firth.server.net.BodyBudget;
import dev.firth.server.net.Connections;
import dev.firth.server.net.Refusals;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Limits;
import dev.firth.wire.Timeouts;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.timeout.IdleStateEvent;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.ResponseHeader;
import org.jspecify.annotations.Nullable;

/**
 * One client's connection. Its requests are worked on side by side and answered in order. It is not
 * read while too many are unanswered, or while the client does not read its answers.
 */
final class Connection extends ChannelInboundHandlerAdapter {
  /** librdkafka sends a Produce for each partition, and all of them wait for the same segment. */
  static final int MAX_UNANSWERED = 1_024;

  private static final long MAX_UNANSWERED_BYTES = 2L * Limits.WRITE_BYTES;

  /** What an unanswered request takes beyond its bytes. */
  private static final int REQUEST_OVERHEAD_BYTES = 1_024;

  /** The requests whose answers are in proportion to their own size. */
  private static final Set<ApiKeys> BRIEF =
      Set.of(ApiKeys.PRODUCE, ApiKeys.OFFSET_COMMIT, ApiKeys.LIST_OFFSETS);

  /** Any other request is a query, which may take a few bytes to ask and megabytes to answer. */
  static final int MAX_UNANSWERED_QUERIES = 16;

  /** An answer of this size is sent even if memory is short, so that heartbeats go on. */
  private static final int SMALL_ANSWER_BYTES = 4 << 10;

  private record Exchange(
      RequestHeader header,
      int bytes,
      Call call,
      boolean wantsAnswer,
      boolean isQuery,
      CompletableFuture<? extends ApiMessage> answer) {
    void release() {
      call.memory().release();
      call.answerMemory().release();
    }
  }

  private final Channel channel;
  private final Apis apis;
  private final Session session;
  private final FrameReader frames;
  private final BodyBudget budget;
  private final BodyBudget answers;
  private final Traffic traffic;
  private final Deque<Exchange> unanswered = new ArrayDeque<>();
  private long unansweredBytes;
  private int unansweredQueries;
  private boolean advancing;

  /** Whether a request has been refused, and the connection only sends the answers before it. */
  private boolean ending;

  Connection(
      Channel channel,
      Apis apis,
      BodyBudget budget,
      BodyBudget answers,
      Traffic traffic,
      LongSupplier wallMs) {
    this.channel = channel;
    this.apis = apis;
    this.budget = budget;
    this.answers = answers;
    this.traffic = traffic;
    Runnable closer = Refusals.closer(channel);
    frames = new FrameReader(() -> budget.openFor(closer));
    session = new Session(channel, this::advance, wallMs);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    if (ending) {
      ((ByteBuf) bytes).release();
    } else {
      frames.add((ByteBuf) bytes);
      advance();
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    advance();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent && (unanswered.isEmpty() || !channel.isWritable())) {
      var _ = context.close();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    Refusals.hangUp(context, error);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    frames.close();
    for (Exchange exchange : unanswered) {
      var _ = exchange.answer().whenComplete((_, _) -> exchange.release());
    }
    unanswered.clear();
  }

  private void advance() {
    // Writing can change the channel's writability, which calls back here.
    if (advancing || !channel.isOpen()) {
      return;
    }
    advancing = true;
    try {
      sendAnswers();
      while (takesRequests() && isCaughtUp() && nextFrame() instanceof FrameReader.Frame frame) {
        start(frame);
      }
      if (ending && unanswered.isEmpty()) {
        // Closing while the client still sends would reset the connection, and lose the answers.
        var _ =
            channel
                .eventLoop()
                .schedule(Refusals.closer(channel), Timeouts.SILENT_MS, TimeUnit.MILLISECONDS);
      }
      boolean reading = ending || takesRequests();
      frames.reading(reading);
      channel.config().setAutoRead(reading);
    } catch (RuntimeException e) {
      traffic.refused(session, Refusals.of(e));
      var _ = channel.flush().close();
    } finally {
      advancing = false;
    }
  }

  /**
   * A request for which there is no memory ends the connection, but only after the answers before
   * it. A producer would otherwise upload those requests again, and be refused at the same place.
   */
  private FrameReader.@Nullable Frame nextFrame() {
    try {
      return frames.next(apis.sasl().callerOf(session) != null);
    } catch (FirthException e) {
      if (e.code() != ErrorCode.OVERLOADED || unanswered.isEmpty()) {
        throw e;
      }
      traffic.refused(session, e);
      frames.close();
      ending = true;
      return null;
    }
  }

  /** After a pause of the node, requests wait until it has read the store. Throws if it cannot. */
  private boolean isCaughtUp() {
    CompletableFuture<Void> caughtUp = apis.sasl().afterPause();
    if (!caughtUp.isDone()) {
      session.pauseUntil(caughtUp);
      return false;
    }
    caughtUp.join();
    return true;
  }

  private boolean takesRequests() {
    boolean hasRoom =
        unanswered.size() < MAX_UNANSWERED
            && unansweredBytes < MAX_UNANSWERED_BYTES
            && unansweredQueries < MAX_UNANSWERED_QUERIES
            && budget.hasRoomToWait()
            && (answers.hasRoomToWait() || isProducing());
    return channel.isWritable() && !session.isPaused() && (hasRoom || unanswered.isEmpty());
  }

  /** Other requests take their memory from that for answers, which must not slow producers. */
  private boolean isProducing() {
    return unanswered.peekLast() instanceof Exchange last
        && last.header().apiKey() == ApiKeys.PRODUCE;
  }

  private void start(FrameReader.Frame frame) {
    BodyBudget.Claim answerMemory = answers.open();
    Exchange exchange;
    try {
      exchange = dispatch(frame, answerMemory);
    } catch (RuntimeException e) {
      frame.memory().release();
      answerMemory.release();
      throw e;
    }
    unanswered.add(exchange);
    unansweredBytes += exchange.bytes();
    unansweredQueries += exchange.isQuery() ? 1 : 0;
    var _ = exchange.answer().whenCompleteAsync((_, _) -> advance(), channel.eventLoop());
  }

  private Exchange dispatch(FrameReader.Frame frame, BodyBudget.Claim answerMemory) {
    int bytes = frame.bytes().remaining();
    frame.memory().force(REQUEST_OVERHEAD_BYTES);
    Apis.Request request =
        apis.parse(frame.bytes(), api -> api == ApiKeys.PRODUCE ? frame.memory() : answerMemory);
    RequestHeader header = request.header();
    Caller caller = apis.sasl().admit(session, header.apiKey());
    if (!caller.equals(Caller.NOBODY)) {
      Connections.used(channel);
    }
    Call call =
        new Call(
            header.apiVersion(), header.clientId(), caller, session, frame.memory(), answerMemory);
    traffic.requested(header.apiKey());
    boolean wantsAnswer =
        !(request.body() instanceof ProduceRequestData produce && produce.acks() == 0);
    boolean isQuery = !BRIEF.contains(header.apiKey());
    CompletableFuture<? extends ApiMessage> answer = handle(request, call);
    // A Fetch claims its records as it encodes them.
    if (isQuery && header.apiKey() != ApiKeys.FETCH) {
      answer = answer.thenApply(built -> claim(built, call));
    }
    return new Exchange(header, bytes, call, wantsAnswer, isQuery, answer);
  }

  /** While a request waits for the latest revocations, those behind it wait too. */
  private CompletableFuture<? extends ApiMessage> handle(Apis.Request request, Call call) {
    CompletableFuture<Void> confirmed = apis.sasl().confirmed(request.header().apiKey());
    if (confirmed.state() == Future.State.SUCCESS) {
      return request.api().handle(request.body(), call);
    }
    CompletableFuture<Void> admitted =
        confirmed.thenRunAsync(call.caller()::requireValid, channel.eventLoop());
    session.pauseUntil(admitted);
    return admitted.thenCompose(_ -> request.api().handle(request.body(), call));
  }

  /** Claims the room for encoding an answer. A refusal closes the connection. */
  private static ApiMessage claim(ApiMessage answer, Call call) {
    int bytes = answer.size(new ObjectSerializationCache(), call.version());
    if (bytes > SMALL_ANSWER_BYTES) {
      call.answerMemory().grow(bytes);
    }
    return answer;
  }

  private void sendAnswers() {
    while (channel.isWritable()
        && unanswered.peek() instanceof Exchange exchange
        && exchange.answer().isDone()) {
      unanswered.remove();
      unansweredBytes -= exchange.bytes();
      unansweredQueries -= exchange.isQuery() ? 1 : 0;
      exchange.release();
      ApiMessage answer = exchange.answer().join();
      if (exchange.wantsAnswer()) {
        send(exchange.header().apiKey(), encode(exchange.header(), answer));
      }
      if (!channel.isWritable()) {
        channel.flush();
      }
    }
    channel.flush();
  }

  private void send(ApiKeys api, ByteBuf frame) {
    int bytes = frame.readableBytes();
    traffic.answered(api, bytes);
    BodyBudget.Claim unsent = answers.openFor(Refusals.closer(channel));
    unsent.force(bytes);
    var _ = channel.write(frame).addListener(_ -> unsent.release());
  }

  private ByteBuf encode(RequestHeader request, ApiMessage answer) {
    ResponseHeader header = request.toResponseHeader();
    ObjectSerializationCache cache = new ObjectSerializationCache();
    int length =
        header.data().size(cache, header.headerVersion())
            + answer.size(cache, request.apiVersion());
    ByteBuf frame = channel.alloc().ioBuffer(Integer.BYTES + length).writeInt(length);
    try {
      ByteBufferAccessor out = new ByteBufferAccessor(frame.nioBuffer(Integer.BYTES, length));
      header.data().write(out, cache, header.headerVersion());
      answer.write(out, cache, request.apiVersion());
      return frame.writerIndex(Integer.BYTES + length);
    } catch (RuntimeException e) {
      frame.release();
      throw e;
    }
  }
}
