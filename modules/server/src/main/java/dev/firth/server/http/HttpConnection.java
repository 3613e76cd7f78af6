package dev.firth.server.http;

import dev.firth.runtime.Futures;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.runtime.api.ApiResponse;
import dev.firth.runtime.api.LoadToken;
import dev.firth.server.auth.Caller;
import dev.firth.server.auth.Gate;
import dev.firth.server.ingest.WriteStats;
import dev.firth.server.net.BodyBudget;
import dev.firth.server.net.Connections;
import dev.firth.server.net.Refusals;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.Frames;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.timeout.IdleStateEvent;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads one connection's requests. Whatever the headers can refuse is refused before the body. */
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
  /**
   * One such head is part of what a connection is counted for, so probes and scrapes are served
   * even when the budget is spent.
   */
  private static final long USUAL_HEAD_BYTES = 2_500;

  /** A request whose body is arriving. */
  private record Incoming(
      HttpRequest head,
      Router.Match route,
      Router.Endpoint endpoint,
      Caller caller,
      Body body,
      Calls.Call call) {}

  private final Router router;
  private final Upgrades upgrades;
  private final Gate gate;
  private final BodyBudget budget;
  private final BooleanSupplier leaving;
  private final Calls calls;
  private final ResponseQueue responses;
  private final Map<Router.Upload, Router.Upload> uploads = new HashMap<>(0);
  private @Nullable Incoming incoming;
  private boolean upgrading;

  /**
   * The table of the request that is being read, if it is a write. Without a token, its name is not
   * believed.
   */
  private @Nullable String writtenTable;

  HttpConnection(
      Router router,
      Upgrades upgrades,
      Gate gate,
      BodyBudget budget,
      BooleanSupplier leaving,
      Calls calls,
      ResponseQueue responses) {
    this.router = router;
    this.upgrades = upgrades;
    this.gate = gate;
    this.budget = budget;
    this.leaving = leaving;
    this.calls = calls;
    this.responses = responses;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (upgrading || responses.isClosing()) {
      return;
    }
    HttpRequest head =
        message instanceof HttpRequest request
            ? request
            : incoming == null ? null : incoming.head();
    if (head == null) {
      return; // The body of a request that has been refused.
    }
    try {
      read(context, message);
    } catch (RuntimeException e) {
      refuse(head, e, message.decoderResult().isFailure());
    }
  }

  private void refuse(HttpRequest head, Throwable error, boolean last) {
    dropIncoming();
    FirthException reason = Refusals.of(error);
    if (writtenTable != null) {
      router.refusedWrite(writtenTable, reason);
      writtenTable = null;
    }
    FullHttpResponse refusal = Responses.error(head, reason);
    // A sender that waits for leave may or may not send its body, so the next byte is ambiguous.
    if (last
        || HttpUtil.is100ContinueExpected(head)
        || refusal.status().code() == ErrorCode.TOO_LARGE.httpStatus()) {
      HttpUtil.setKeepAlive(refusal, false);
    }
    responses.reserve().fill(refusal);
  }

  private void read(ChannelHandlerContext context, HttpObject message) {
    if (message.decoderResult().isFailure()) {
      throw new FirthException(
          ErrorCode.INVALID,
          "The request is not valid HTTP, or its headers are too long or too many");
    }
    if (message instanceof HttpRequest head) {
      begin(context, head);
    }
    Incoming request = incoming;
    if (request != null && message instanceof HttpContent chunk) {
      request.body().append(chunk.content());
      if (request.route().needsToken() && chunk.content().isReadable()) {
        Connections.used(context.channel());
      }
      if (message instanceof LastHttpContent) {
        dispatch(context, request);
      }
    }
  }

  private void begin(ChannelHandlerContext context, HttpRequest head) {
    HttpHeaders headers = head.headers();
    boolean inLobby = Connections.seatOf(context.channel()).isInLobby();
    if (inLobby) {
      HttpUtil.setKeepAlive(head, false);
    }
    gate.refuseOtherSites(
        headers.get(HttpHeaderNames.HOST, ""), headers.get(HttpHeaderNames.ORIGIN));
    String authorization = LoadToken.strip(headers.get(HttpHeaderNames.AUTHORIZATION, ""));
    if (Upgrades.isFor(head)) {
      writtenTable = headers.contains(Frames.NODE_HEADER) ? null : WriteStats.NO_TABLE;
      if (!responses.isEmpty()) {
        throw new FirthException(ErrorCode.INVALID, "An upgrade cannot follow unanswered requests");
      }
      CompletableFuture<Void> started =
          upgrades.start(context.channel(), head, gate.identify(authorization));
      upgrading = true;
      Futures.on(started, _ -> {}, error -> refuse(head, error, true));
      return;
    }
    Router.Match route = router.find(head.method().name(), Uris.segments(head));
    boolean isWrite = route.endpoint() instanceof Router.Upload;
    writtenTable = isWrite ? WriteStats.NO_TABLE : null;
    if (inLobby && route.needsToken()) {
      throw Connections.full();
    }
    Caller caller = route.needsToken() ? gate.identify(authorization) : Caller.NOBODY;
    writtenTable = isWrite ? route.arguments().getFirst() : null;
    if (!(route.endpoint() instanceof Router.Upload)
        && !headers
            .get(HttpHeaderNames.CONTENT_ENCODING, "identity")
            .equalsIgnoreCase("identity")) {
      throw new FirthException(
          ErrorCode.UNSUPPORTED_MEDIA_TYPE, "Only a write's body can be compressed");
    }
    long length =
        HttpUtil.isTransferEncodingChunked(head) ? -1 : HttpUtil.getContentLength(head, 0L);
    if (length == 0
        && route.endpoint() instanceof Router.Upload
        && !HttpUtil.isContentLengthSet(head)) {
      // Its rows may follow all the same, and would be read as another request.
      HttpUtil.setKeepAlive(head, false);
      throw new FirthException(
          ErrorCode.INVALID, "A write needs the header Content-Length, or a chunked body");
    }
    if (length != 0 && !route.needsToken()) {
      throw new FirthException(ErrorCode.INVALID, "This request takes no body");
    }
    if (route.needsToken()) {
      Connections.used(context.channel());
    }
    Body body = new Body(budget.openFor(Refusals.closer(context.channel())), length);
    Router.Endpoint endpoint =
        route.endpoint() instanceof Router.Upload shared
            ? uploads.computeIfAbsent(shared, Router.Upload::forConnection)
            : route.endpoint();
    Incoming request = new Incoming(head, route, endpoint, caller, body, calls.begin(endpoint));
    incoming = request;
    var _ = request.call().cutShort.thenRunAsync(() -> refuseIfArriving(head), context.executor());
    long headBytes = RequestDecoder.bytesOf(head);
    if (length != 0 || !responses.isEmpty() || headBytes > USUAL_HEAD_BYTES) {
      body.addHead(headBytes);
    }
    CompletableFuture<Router.Endpoint> turn =
        length != 0 && endpoint instanceof Router.Upload upload
            ? upload.awaitTurn(route.arguments(), headers, length, caller, context.executor())
            : null;
    if (turn == null) {
      invite(request);
    } else {
      await(turn, request);
    }
  }

  @SuppressWarnings("ReferenceEquality") // Two requests may have equal heads.
  private void refuseIfArriving(HttpRequest head) {
    if (incoming != null && incoming.head() == head) {
      refuse(
          head, new FirthException(ErrorCode.UNAVAILABLE, "The node has left; try another"), true);
    }
  }

  private void await(CompletableFuture<Router.Endpoint> turn, Incoming request) {
    HttpRequest head = request.head();
    responses.hold(true);
    request.body().awaitClient(false);
    Futures.on(
        turn,
        endpoint -> {
          if (request.equals(incoming)) {
            incoming =
                new Incoming(
                    head,
                    request.route(),
                    endpoint,
                    request.caller(),
                    request.body(),
                    request.call());
            request.body().awaitClient(true);
            try {
              invite(request);
            } catch (FirthException full) {
              refuse(head, full, false);
            }
          }
          responses.hold(false);
        },
        error -> {
          if (request.equals(incoming)) {
            refuse(head, error, false);
          }
          responses.hold(false);
        });
  }

  private void invite(Incoming request) {
    request.body().expect();
    if (HttpUtil.is100ContinueExpected(request.head())) {
      responses.reserve().fill(Responses.interim(HttpResponseStatus.CONTINUE));
    }
  }

  private void dispatch(ChannelHandlerContext context, Incoming request) {
    HttpRequest head = request.head();
    if (leaving.getAsBoolean()) {
      HttpUtil.setKeepAlive(head, false);
    }
    ApiRequest parsed =
        new ApiRequest(
            head.method().name(),
            request.route().arguments(),
            Uris.query(head.uri()),
            headersOf(head),
            request.body().bytes(),
            request.caller(),
            () -> !context.channel().isActive());
    CompletableFuture<ApiResponse> answer = handle(request, parsed, context.executor());
    writtenTable = null;
    incoming = null;
    ResponseQueue.Slot slot =
        request.route().endpoint() instanceof Router.Upload
            ? responses.reserve()
            : responses.reserveAlone();
    Futures.logFailure(
        answer
            .handleAsync(
                (response, error) -> {
                  request.body().release();
                  return error == null
                      ? Responses.to(head, response)
                      : Responses.error(head, error);
                },
                context.executor())
            .acceptEither(
                request
                    .call()
                    .cutShort
                    .thenApplyAsync(_ -> Responses.cutShort(head), context.executor()),
                slot::fill)
            .whenComplete((_, _) -> request.call().end()),
        "Answering a request");
  }

  /** Writes keep their order, and are refused in place of waiting for {@link Gate#freshness}. */
  private CompletableFuture<ApiResponse> handle(Incoming request, ApiRequest parsed, Executor io) {
    Caller caller = request.caller();
    if (!request.route().needsToken() || request.route().endpoint() instanceof Router.Upload) {
      return request.endpoint().handle(parsed, caller, io);
    }
    Supplier<CompletableFuture<ApiResponse>> call =
        () -> {
          gate.admit(caller);
          return request.endpoint().handle(parsed, caller, io);
        };
    CompletableFuture<Void> fresh = gate.freshness().confirmed();
    return fresh.state() == Future.State.SUCCESS
        ? call.get()
        : fresh.thenComposeAsync(_ -> call.get(), io);
  }

  private static Map<String, String> headersOf(HttpRequest head) {
    Map<String, String> headers = new HashMap<>();
    for (Map.Entry<String, String> header : head.headers()) {
      headers.put(header.getKey().toLowerCase(Locale.ROOT), header.getValue());
    }
    return headers;
  }

  private void dropIncoming() {
    if (incoming != null) {
      incoming.body().release();
      incoming.call().end();
      incoming = null;
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    responses.pace();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent && responses.isEmpty()) {
      var _ = context.close();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    dropIncoming();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    Refusals.hangUp(context, error);
  }
}
