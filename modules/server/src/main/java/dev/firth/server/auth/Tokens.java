package dev.firth.server.auth;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.jwk.source.ImmutableSecret;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import dev.firth.runtime.api.Access.Scope;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Makes and verifies JWTs, signed by HS256 with the cluster's secret. Safe for any thread. */
public final class Tokens {
  private static final int MIN_SECRET_BYTES = 32;
  private static final String AUDIENCE = "firth";
  private static final String SCOPE = "scope";
  private static final String TABLES = "tables";
  private static final String KEY = "key";
  private static final String NODE_SCOPE = "node";

  /** Long enough that nodes whose clocks disagree still accept each other. */
  private static final Duration NODE_LIFE = Duration.ofDays(1);

  private final byte[] secret;
  private final DefaultJWTProcessor<SecurityContext> processor = new DefaultJWTProcessor<>();

  public Tokens(String secret) {
    this.secret = secret.strip().getBytes(UTF_8);
    if (this.secret.length < MIN_SECRET_BYTES) {
      throw new IllegalArgumentException(
          "The token secret needs at least 32 bytes. Make one with: openssl rand -hex 32");
    }
    processor.setJWSKeySelector(
        new JWSVerificationKeySelector<>(JWSAlgorithm.HS256, new ImmutableSecret<>(this.secret)));
    var claims = new DefaultJWTClaimsVerifier<SecurityContext>(AUDIENCE, null, Set.of("exp"));
    claims.setMaxClockSkew(0);
    processor.setJWTClaimsSetVerifier(claims);
  }

  /** A token that allows what the arguments say, in the terms of {@link Caller}. */
  public String mint(Set<Scope> scopes, List<String> tables, @Nullable String key, Instant expiry) {
    new Caller(scopes, tables, key, false, expiry.toEpochMilli()).requireSound();
    String words = scopes.stream().sorted().map(Tokens::word).collect(joining(" "));
    return sign(
        new JWTClaimsSet.Builder().claim(SCOPE, words).claim(TABLES, tables).claim(KEY, key),
        expiry);
  }

  /** A token with which this node opens a connection to another. */
  public String forNode() {
    return forNode(Instant.now().plus(NODE_LIFE));
  }

  public String forNode(Instant expiry) {
    return sign(new JWTClaimsSet.Builder().claim(SCOPE, NODE_SCOPE), expiry);
  }

  /** Throws {@link ErrorCode#UNAUTHENTICATED}, with a message that quotes nothing of the token. */
  Caller verify(String token) {
    try {
      return callerOf(processor.process(token, null));
    } catch (BadJOSEException | IllegalArgumentException e) {
      throw new FirthException(
          ErrorCode.UNAUTHENTICATED, "The token is refused: " + e.getMessage());
    } catch (ParseException | JOSEException | RuntimeException _) {
      throw new FirthException(ErrorCode.UNAUTHENTICATED, "The token is not a well-formed JWT");
    }
  }

  @SuppressWarnings("JavaUtilDate") // The library's type.
  private static Caller callerOf(JWTClaimsSet claims) throws ParseException {
    List<String> words =
        List.of(Objects.requireNonNullElse(claims.getStringClaim(SCOPE), "").split(" "));
    if (words.equals(List.of(NODE_SCOPE))) {
      return Caller.node(claims.getExpirationTime().getTime());
    }
    Set<Scope> scopes = EnumSet.allOf(Scope.class);
    scopes.removeIf(scope -> !words.contains(word(scope)));
    List<String> tables =
        List.copyOf(Objects.requireNonNullElse(claims.getStringListClaim(TABLES), List.of()));
    Caller caller =
        new Caller(
            scopes,
            tables,
            claims.getStringClaim(KEY),
            false,
            claims.getExpirationTime().getTime());
    caller.requireSound();
    return caller;
  }

  private String sign(JWTClaimsSet.Builder claims, Instant expiry) {
    SignedJWT token =
        new SignedJWT(
            new JWSHeader(JWSAlgorithm.HS256),
            claims.audience(AUDIENCE).expirationTime(Date.from(expiry)).build());
    try {
      token.sign(new MACSigner(secret));
    } catch (JOSEException e) {
      throw new IllegalStateException(e);
    }
    return token.serialize();
  }

  private static String word(Scope scope) {
    return scope.name().toLowerCase(Locale.ROOT);
  }
}
