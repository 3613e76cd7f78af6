package dev.firth.server.auth;

import static java.util.stream.Collectors.joining;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import dev.firth.runtime.api.Access.Scope;
import dev.firth.runtime.api.LoadToken;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Makes JWTs with the cluster's secrets, and verifies them with those and its public keys. Safe for
 * any thread.
 */
public final class Tokens {
  private static final String AUDIENCE = "firth";
  private static final String SCOPE = "scope";
  private static final String TABLES = "tables";
  private static final String GROUPS = "consumer_groups";
  private static final String KEY = "key";
  private static final String ISSUER_KEY = "issuer_key";
  private static final String NODE_SCOPE = "node";

  /** A token that names no key is tried against all of them. */
  private static final int MAX_KEYS = 32;

  /** A node sends a token for each secret in one header. */
  private static final int MAX_SECRETS = 8;

  /** Long enough that nodes whose clocks disagree still accept each other. */
  private static final Duration NODE_LIFE = Duration.ofDays(1);

  private static final DefaultJOSEObjectTypeVerifier<SecurityContext> TYPES =
      new DefaultJOSEObjectTypeVerifier<>(
          JOSEObjectType.JWT,
          new JOSEObjectType("at+jwt"),
          new JOSEObjectType("application/at+jwt"),
          null);

  /** It allows an issuer's clock to be a minute off. {@link Caller} holds to the exact expiry. */
  private static final DefaultJWTClaimsVerifier<SecurityContext> CLAIMS =
      new DefaultJWTClaimsVerifier<>(AUDIENCE, null, Set.of("exp"));

  /** What is needed to revoke a token. */
  public record Identity(String id, @Nullable Instant expiry) {}

  private final ReloadedFiles<List<TokenKey>> keys;

  public Tokens(String secret) {
    this(secret, null);
  }

  /** With a secret that has no ID, the keys in a folder, or both. */
  public Tokens(@Nullable String secret, @Nullable Path folder) {
    ReloadedFiles.Source<List<Path>> files =
        () -> folder == null ? List.of() : TokenKey.filesIn(folder);
    try {
      keys = new ReloadedFiles<>("the token keys", files, () -> readKeys(secret, files.read()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public ReloadedFiles<?> files() {
    return keys;
  }

  /** A token that allows what the arguments say, in the terms of {@link Caller}. */
  public String mint(Set<Scope> scopes, List<String> tables, @Nullable String key, Instant expiry) {
    return mint(scopes, tables, key, expiry, null, null);
  }

  /**
   * As the other, for a subject. {@code keyId} names the secret, and may be null if there is only
   * one.
   */
  public String mint(
      Set<Scope> scopes,
      List<String> tables,
      @Nullable String key,
      Instant expiry,
      @Nullable String subject,
      @Nullable String keyId) {
    return mint(new Caller(scopes, tables, key, false, expiry.toEpochMilli()), subject, keyId);
  }

  /** A token that allows what this caller may do. */
  public String mint(Caller grant, @Nullable String subject, @Nullable String keyId) {
    grant.requireSound();
    return sign(
        secretNamed(keyId),
        claimsOf(grant, UUID.randomUUID().toString(), System.currentTimeMillis(), subject),
        Instant.ofEpochMilli(grant.expiresAtMs()));
  }

  /**
   * A caller's token, cut down to one table and no consumer groups. It keeps the ID, subject, dates
   * and key of the caller's own, so that whatever ends that ends it too. Every node with the same
   * secrets gives the same text. Another issuer's key cannot sign here, so each secret then does,
   * as in {@link #forNode}.
   */
  String narrow(Caller caller, Credential own, TableName table) {
    long expiresAtMs = caller.expiresAtMs();
    Caller grant =
        new Caller(
            caller.scopes(),
            List.of(table.toString()),
            List.of(),
            caller.key(),
            false,
            expiresAtMs,
            own);
    JWTClaimsSet.Builder claims = claimsOf(grant, own.id(), own.issuedAtMs(), own.subject());
    List<TokenKey> signers =
        secrets().stream().filter(secret -> secret.thumbprint().equals(own.issuer())).toList();
    if (signers.isEmpty()) {
      signers = secrets();
      claims.claim(ISSUER_KEY, own.issuer());
    }
    return signers.stream()
        .map(secret -> sign(secret, claims, Instant.ofEpochMilli(expiresAtMs)))
        .collect(joining(","));
  }

  private static JWTClaimsSet.Builder claimsOf(
      Caller grant, String id, long issuedAtMs, @Nullable String subject) {
    return new JWTClaimsSet.Builder()
        .jwtID(id)
        .issueTime(Date.from(Instant.ofEpochMilli(issuedAtMs)))
        .subject(subject)
        .claim(SCOPE, grant.scopes().stream().sorted().map(Tokens::word).collect(joining(" ")))
        .claim(TABLES, grant.tables())
        .claim(GROUPS, grant.groups())
        .claim(KEY, grant.key());
  }

  /**
   * What this node opens a connection to another with: a token for each of its secrets, with commas
   * between. So two nodes accept each other for as long as they have any secret in common.
   */
  public String forNode() {
    return forNode(Instant.now().plus(NODE_LIFE));
  }

  public String forNode(Instant expiry) {
    return secrets().stream()
        .map(secret -> sign(secret, new JWTClaimsSet.Builder().claim(SCOPE, NODE_SCOPE), expiry))
        .collect(joining(","));
  }

  /** Reads a token, which may be a load's, without verifying it. */
  public static Identity identityOf(String token) {
    try {
      SignedJWT parsed = SignedJWT.parse(LoadToken.unwrap(token).split(",", 2)[0]);
      Date expiry = parsed.getJWTClaimsSet().getExpirationTime();
      return new Identity(idOf(parsed), expiry == null ? null : expiry.toInstant());
    } catch (ParseException e) {
      throw new IllegalArgumentException("The token is not a well-formed JWT", e);
    }
  }

  boolean trusts(String thumbprint) {
    for (TokenKey key : keys.get()) {
      if (key.thumbprint().equals(thumbprint)) {
        return true;
      }
    }
    return false;
  }

  /** Throws {@link ErrorCode#UNAUTHENTICATED}, with a message that quotes nothing of the token. */
  Caller verify(String bearer, Policy policy) {
    try {
      String[] tokens = bearer.split(",", MAX_SECRETS);
      for (String text : tokens) {
        SignedJWT token = SignedJWT.parse(text);
        for (TokenKey key : candidates(tokens.length == 1 ? keys.get() : secrets(), token)) {
          if (key.hasSigned(token)) {
            TYPES.verify(token.getHeader().getType(), null);
            CLAIMS.verify(token.getJWTClaimsSet(), null);
            return callerOf(token, key, policy);
          }
        }
      }
      throw new BadJOSEException("None of this node's keys has signed it");
    } catch (BadJOSEException | IllegalArgumentException e) {
      throw new FirthException(
          ErrorCode.UNAUTHENTICATED, "The token is refused: " + e.getMessage());
    } catch (ParseException | JOSEException | RuntimeException _) {
      throw new FirthException(ErrorCode.UNAUTHENTICATED, "The token is not a well-formed JWT");
    }
  }

  /** A {@code kid} only saves work: the issuer may know a key by another ID than this node does. */
  private static List<TokenKey> candidates(List<TokenKey> all, SignedJWT token) {
    String id = token.getHeader().getKeyID();
    List<TokenKey> named = all.stream().filter(key -> id != null && id.equals(key.id())).toList();
    return named.isEmpty() ? all : named;
  }

  @SuppressWarnings("JavaUtilDate") // The library's type.
  private static Caller callerOf(SignedJWT token, TokenKey signer, Policy policy)
      throws ParseException {
    JWTClaimsSet claims = token.getJWTClaimsSet();
    long expiresAtMs = claims.getExpirationTime().getTime();
    long issuedAtMs = claims.getIssueTime() == null ? 0 : claims.getIssueTime().getTime();
    String issuer =
        Objects.requireNonNullElse(claims.getStringClaim(ISSUER_KEY), signer.thumbprint());
    Credential credential =
        new Credential(
            idOf(token), claims.getSubject(), issuedAtMs, signer.thumbprint(), issuer, policy);
    List<String> words =
        List.of(Objects.requireNonNullElse(claims.getStringClaim(SCOPE), "").split(" "));
    if (words.equals(List.of(NODE_SCOPE)) && signer.isSecret()) {
      return Caller.node(expiresAtMs, credential);
    }
    Set<Scope> scopes = EnumSet.allOf(Scope.class);
    scopes.removeIf(scope -> !words.contains(word(scope)));
    List<String> tables =
        List.copyOf(Objects.requireNonNullElse(claims.getStringListClaim(TABLES), List.of()));
    List<String> groups =
        Optional.ofNullable(claims.getStringListClaim(GROUPS)).map(List::copyOf).orElse(null);
    Caller caller =
        new Caller(
            scopes, tables, groups, claims.getStringClaim(KEY), false, expiresAtMs, credential);
    caller.requireSound();
    return caller;
  }

  /** The hash leaves the signature out, since a holder can spell that in several valid ways. */
  private static String idOf(SignedJWT token) throws ParseException {
    String id = token.getJWTClaimsSet().getJWTID();
    return id != null ? id : UUID.nameUUIDFromBytes(token.getPayload().toBytes()).toString();
  }

  private List<TokenKey> secrets() {
    return keys.get().stream().filter(TokenKey::isSecret).toList();
  }

  private TokenKey secretNamed(@Nullable String id) {
    List<TokenKey> found =
        secrets().stream().filter(key -> id == null || id.equals(key.id())).toList();
    if (found.size() != 1) {
      throw new IllegalArgumentException(
          "--kid must name one of the secrets in --token-keys: "
              + secrets().stream().map(TokenKey::id).filter(Objects::nonNull).toList());
    }
    return found.getFirst();
  }

  private static List<TokenKey> readKeys(@Nullable String secret, List<Path> files)
      throws IOException {
    List<TokenKey> all = new ArrayList<>();
    if (secret != null) {
      all.add(TokenKey.ofSecret(null, secret));
    }
    for (Path file : files) {
      all.addAll(TokenKey.read(file));
    }
    long secrets = all.stream().filter(TokenKey::isSecret).count();
    if (secrets == 0) {
      throw new IllegalArgumentException(
          "Nodes need a secret to call each other. Add one to the token keys: openssl rand -hex 32 > ID.secret");
    } else if (secrets > MAX_SECRETS || all.size() > MAX_KEYS) {
      throw new IllegalArgumentException(
          "There can be %d token keys, of which %d secrets".formatted(MAX_KEYS, MAX_SECRETS));
    }
    return List.copyOf(all);
  }

  private static String sign(TokenKey secret, JWTClaimsSet.Builder claims, Instant expiry) {
    SignedJWT token =
        new SignedJWT(
            new JWSHeader.Builder(JWSAlgorithm.HS256).keyID(secret.id()).build(),
            claims.audience(AUDIENCE).expirationTime(Date.from(expiry)).build());
    try {
      token.sign(secret.signer());
    } catch (JOSEException e) {
      throw new IllegalStateException(e);
    }
    return token.serialize();
  }

  private static String word(Scope scope) {
    return scope.name().toLowerCase(Locale.ROOT);
  }
}
