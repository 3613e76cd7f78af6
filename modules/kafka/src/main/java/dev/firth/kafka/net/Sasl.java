package dev.firth.kafka.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Futures;
import dev.firth.server.auth.Caller;
import dev.firth.server.auth.Freshness;
import dev.firth.server.auth.Gate;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Authenticates connections by Firth's tokens, sent as PLAIN's password or by OAUTHBEARER. A client
 * is told when its token expires, and may authenticate again on the same connection. Used on the
 * connections' threads.
 */
final class Sasl {
  private static final Set<ApiKeys> WITHOUT_TOKEN =
      Set.of(ApiKeys.API_VERSIONS, ApiKeys.SASL_HANDSHAKE, ApiKeys.SASL_AUTHENTICATE);

  /** Where each mechanism's first message has the token: RFC 4616 and RFC 7628. */
  private static final Map<String, Pattern> MECHANISMS =
      Map.of(
          "PLAIN",
          Pattern.compile("^[^\\x00]*\\x00[^\\x00]*\\x00([^\\x00]+)$"),
          "OAUTHBEARER",
          Pattern.compile("\\x01auth=(?i:Bearer) ([^\\x01]+)\\x01"));

  private static final class Login {
    @Nullable Pattern mechanism;
    @Nullable Caller caller;
  }

  private final Gate gate;
  private final Traffic traffic;

  Sasl(Gate gate, Traffic traffic) {
    this.gate = gate;
    this.traffic = traffic;
  }

  List<Api<?>> apis() {
    return List.of(
        new Api<>(
            ApiKeys.SASL_HANDSHAKE,
            0,
            1,
            SaslHandshakeRequestData.class,
            (request, call) -> completedFuture(handshake(request, call))),
        new Api<>(
            ApiKeys.SASL_AUTHENTICATE,
            0,
            2,
            SaslAuthenticateRequestData.class,
            (request, call) -> completedFuture(authenticate(request, call))));
  }

  /** Completes when the node may serve clients. See {@link Freshness#afterPause}. */
  CompletableFuture<Void> afterPause() {
    return gate.freshness().afterPause();
  }

  /**
   * Completes when a request may be held against the rules. See {@link Freshness#confirmed}, whose
   * call to another node would slow producers.
   */
  CompletableFuture<Void> confirmed(ApiKeys key) {
    return key == ApiKeys.PRODUCE || WITHOUT_TOKEN.contains(key)
        ? Futures.done()
        : gate.freshness().confirmed();
  }

  /** Null if the connection needs a token and has shown none. */
  @Nullable Caller callerOf(Session session) {
    return gate.policy() == null ? Caller.UNRESTRICTED : login(session).caller;
  }

  /** Who makes a request. Throws if it needs a token, and that is missing, expired or revoked. */
  Caller admit(Session session, ApiKeys key) {
    if (WITHOUT_TOKEN.contains(key)) {
      return Caller.NOBODY;
    }
    Caller caller = callerOf(session);
    if (caller == null) {
      throw new FirthException(
          ErrorCode.UNAUTHENTICATED,
          "It must send a token by SASL, as PLAIN's password or by OAUTHBEARER");
    }
    caller.requireValid();
    return caller;
  }

  /** Version 0 is followed by unframed SASL messages. librdkafka needs it listed, but uses 1. */
  private static SaslHandshakeResponseData handshake(SaslHandshakeRequestData request, Call call) {
    Pattern mechanism = MECHANISMS.get(request.mechanism());
    login(call.session()).mechanism = mechanism;
    Errors error = mechanism == null ? Errors.UNSUPPORTED_SASL_MECHANISM : Errors.NONE;
    return new SaslHandshakeResponseData()
        .setErrorCode((call.version() == 0 ? Errors.UNSUPPORTED_VERSION : error).code())
        .setMechanisms(MECHANISMS.keySet().stream().sorted().toList());
  }

  private SaslAuthenticateResponseData authenticate(
      SaslAuthenticateRequestData request, Call call) {
    Login login = login(call.session());
    Pattern mechanism = login.mechanism;
    login.mechanism = null;
    login.caller = null;
    if (mechanism == null) {
      return refusal(Errors.ILLEGAL_SASL_STATE, "SaslHandshake must come first");
    }
    Matcher token = mechanism.matcher(new String(request.authBytes(), UTF_8));
    if (!token.find()) {
      return refusal(Errors.SASL_AUTHENTICATION_FAILED, "The SASL message holds no token");
    }
    try {
      Caller caller = gate.identify("Bearer " + token.group(1));
      login.caller = caller;
      long leftMs = Math.max(1, caller.expiresAtMs() - System.currentTimeMillis());
      // Clients turn the lifetime into nanoseconds, which must not overflow.
      return new SaslAuthenticateResponseData()
          .setSessionLifetimeMs(
              caller.expiresAtMs() == Caller.NEVER ? 0 : Math.min(leftMs, Integer.MAX_VALUE));
    } catch (FirthException e) {
      if (e.code().retry()) {
        // Clients retry when the connection closes, but give up on a refused token.
        throw e;
      }
      traffic.refused(call.session(), e);
      return refusal(Errors.SASL_AUTHENTICATION_FAILED, e.getMessage());
    }
  }

  private static SaslAuthenticateResponseData refusal(Errors error, String message) {
    return new SaslAuthenticateResponseData().setErrorCode(error.code()).setErrorMessage(message);
  }

  private static Login login(Session session) {
    return session.state(Login.class, Login::new);
  }
}
