package dev.firth.server.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSSigner;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import dev.firth.runtime.api.Access;
import dev.firth.runtime.api.Access.Scope;
import dev.firth.runtime.api.LoadToken;
import dev.firth.server.auth.AccessRules.Kind;
import dev.firth.server.auth.AccessRules.Revocation;
import dev.firth.wire.TableName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TokensTest {
  private static final String SECRET = "a secret that is long enough for a test";
  private static final TableName EVENTS = new TableName("fleet", "events");
  private static final Instant EXPIRY = Instant.parse("2100-01-01T00:00:00Z");

  /**
   * Release 0.3.0 made this with {@link #SECRET}, for the key r1. It has no ID and no time of
   * issue.
   */
  private static final String OLD_TOKEN =
      "eyJhbGciOiJIUzI1NiJ9.eyJhdWQiOiJmaXJ0aCIsInRhYmxlcyI6WyIqIl0sImV4cCI6NDk1MzAyMjI5OSwia2V5IjoicjEiLCJzY29wZSI6IndyaXRlIn0.pXDn3ppbeQME1C4zoLaPRUpnq_yRIILpD9gh5osn-0Q";

  @TempDir Path folder;
  private Tokens tokens;
  private Gate gate;

  @BeforeEach
  void start() throws IOException {
    Files.writeString(folder.resolve("a.secret"), "\uFEFF" + SECRET + "\r\n");
    tokens = new Tokens(null, folder);
    gate = new Gate(tokens, true);
  }

  @Test
  void aTokenOfAnEarlierReleaseWorksUntilItIsRevokedHoweverItsSignatureIsSpelt() {
    String respelt = OLD_TOKEN + "=";
    assertThat(List.of(identify(OLD_TOKEN).key(), identify(respelt).key())).containsOnly("r1");

    revoke(Kind.ID, Tokens.identityOf(OLD_TOKEN).id(), null);

    assertRefused(OLD_TOKEN, "revoked");
    assertRefused(respelt, "revoked");
    assertThat(identify(mint("r1", null, null)).key()).isEqualTo("r1");
  }

  @Test
  void revokesByKeyOrSubjectAndSparesLaterTokensOnlyIfTold() {
    revoke(Kind.SUBJECT, "ana", null);
    assertRefused(mint("r2", "ana", null), "revoked");
    assertThat(identify(mint("ana", "bo", null)).isValid()).isTrue();

    revoke(Kind.KEY, "r1", null);
    assertRefused(mint("r1", null, null), "revoked");

    revoke(Kind.KEY, "r1", System.currentTimeMillis() - 5_000);
    assertRefused(OLD_TOKEN, "revoked");
    assertThat(identify(mint("r1", null, null)).isValid()).isTrue();
  }

  @Test
  void revokesATokenWithoutASubjectByTheOneThatItIsKnownBy() {
    String token = mint("r1", null, null);

    revoke(Kind.SUBJECT, identify(token).subject(), null);

    assertRefused(token, "revoked");
    assertThat(identify(mint("r2", null, null)).isValid()).isTrue();
  }

  @Test
  void aRestoresHoldAdmitsOnlyNodesAndTheClustersAdminsWithLaterTokens() {
    long beforeMs = System.currentTimeMillis() - 60_000;
    String admin = tokens.mint(Set.of(Scope.ADMIN), List.of("*"), null, EXPIRY);

    gate.policy().enforce(AccessRules.NONE.withHold(AccessRules.RESTORE_HOLD, beforeMs));
    assertThat(identify(admin).isValid()).isTrue();
    assertThat(identify(admin).tokenOnlyFor(EVENTS, admin))
        .as("a load's token, which the hold would refuse")
        .isEmpty();
    assertRefused(tokens.mint(Set.of(Scope.ADMIN), List.of("a.*"), null, EXPIRY), "restored");
    assertRefused(tokens.mint(Set.of(Scope.READ), List.of("*"), null, EXPIRY), "restored");
    assertRefused(OLD_TOKEN, "restored");

    gate.policy()
        .enforce(AccessRules.NONE.withHold(AccessRules.RESTORE_HOLD, EXPIRY.toEpochMilli()));
    assertRefused(admin, "restored");
    assertThat(identify(tokens.forNode()).isNode()).isTrue();
  }

  @Test
  void noAdminCanShutEveryoneOutWithAHold() {
    assertThatThrownBy(() -> revoke(Kind.HOLD, "restore", null)).hasMessageContaining("by id");
  }

  /** Release 0.3.0 signed just these claims, and its {@code read} gave no streamed rows. */
  @Test
  void anUpgradeDoesNotWidenAReadToken() throws JOSEException {
    SignedJWT token =
        new SignedJWT(
            new JWSHeader(JWSAlgorithm.HS256),
            new JWTClaimsSet.Builder()
                .audience("firth")
                .claim("scope", "read")
                .claim("tables", List.of("*"))
                .expirationTime(Date.from(EXPIRY))
                .build());
    token.sign(new MACSigner(SECRET));

    Caller old = identify(token.serialize());
    Caller fresh = identify(tokens.mint(Set.of(Scope.READ), List.of("*"), null, EXPIRY));
    TableName table = TableName.parse("a.t");

    gate.policy().enforce(AccessRules.NONE.withHold(AccessRules.UPGRADE_HOLD, 1_000));

    assertThat(old.allowsGroup("consumers")).isFalse();
    assertThatThrownBy(() -> old.requireRows(table)).hasMessageContaining("hold upgrade --undo");
    assertThat(old.allows(Scope.READ, table)).isTrue();
    fresh.requireRows(table);
  }

  @Test
  void aTokenWithoutASubjectIsItsOwnAndCanBeRenewedUnderThatName() {
    String first = mint("r1", null, null);
    String owner = identify(first).subject();
    String renewed = mint("r1", "token:" + Tokens.identityOf(first).id(), null);

    assertThat(List.of(first, renewed, mint("r1", null, null), mint("r1", "", null)))
        .map(token -> Access.owns(identify(token).subject(), owner))
        .containsExactly(true, true, false, false);
    assertThat(List.of(first, mint("r1", "ana", null)))
        .as("what release 0.5.0 stored for a token without a subject")
        .map(token -> Access.owns(identify(token).subject(), ""))
        .containsExactly(true, false);
  }

  @Test
  void removingAKeyVoidsOnlyItsTokensAndABadFileChangesNothing() throws IOException {
    Caller first = identify(mint("r1", null, null));
    put("b.secret", SECRET.toUpperCase(Locale.ROOT));
    assertThatThrownBy(() -> mint("r1", null, null)).hasMessageContaining("[a, b]");
    Caller second = identify(mint("r1", null, "b"));

    put("a.secret", "");
    assertThat(List.of(tokens.files().isFailing(), first.isValid(), second.isValid()))
        .containsOnly(true);

    Files.delete(folder.resolve("a.secret"));
    tokens.files().reload();
    assertThat(List.of(tokens.files().isFailing(), first.isValid(), second.isValid()))
        .containsExactly(false, false, true);
  }

  @Test
  void nodesAcceptEachOtherWhileTheyShareAnySecret() throws IOException {
    put("0.secret", SECRET + " that sorts first");
    put("z.secret", SECRET + " that sorts last");
    Tokens behind = new Tokens(SECRET);

    assertThat(identify(behind.forNode()).isNode()).isTrue();
    assertThat(new Gate(behind, true).identify("Bearer " + tokens.forNode()).isNode()).isTrue();
  }

  @Test
  void takesAnotherIssuersTokensByItsPublicKeysButNotAsANodes() throws Exception {
    RSAKey rsa = new RSAKeyGenerator(2048).generate();
    ECKey ec = new ECKeyGenerator(Curve.P_256).keyID("ec").generate();
    String pem =
        "-----BEGIN PUBLIC KEY-----\n%s\n-----END PUBLIC KEY-----"
            .formatted(Base64.getMimeEncoder().encodeToString(rsa.toPublicKey().getEncoded()));
    put("rsa.pem", pem);
    put("issuer.json", new JWKSet(ec).toString());

    assertThat(
            identify(issue(new RSASSASigner(rsa), JWSAlgorithm.RS256, "rsa", "read", 20)).scopes())
        .containsExactly(Scope.READ);
    assertThat(identify(issue(new ECDSASigner(ec), JWSAlgorithm.ES256, null, "read", 0)).scopes())
        .containsExactly(Scope.READ);
    assertThat(identify(issue(new ECDSASigner(ec), JWSAlgorithm.ES256, "ec", "node", 0)).scopes())
        .isEmpty();
    assertRefused(
        issue(new ECDSASigner(ec), JWSAlgorithm.ES256, "ec", "read", 600), "before use time");
    assertRefused(issue(new MACSigner(pem), JWSAlgorithm.HS256, "rsa", "read", 0), "None of");

    put("rsa.secret", pem);
    assertThatThrownBy(() -> new Tokens(null, folder)).hasMessageContaining("must end in .pem");
  }

  @Test
  void aLoadsTokenIsGoodForOneTableAndEndsWithItsSource() {
    String own = tokens.mint(Set.of(Scope.ADMIN), List.of("*"), null, EXPIRY, "job", null);
    String narrow = identify(own).tokenOnlyFor(EVENTS, own).orElseThrow();
    Caller holder = identify(narrow);

    assertThat(holder.allows(Scope.ADMIN, EVENTS)).isTrue();
    assertThat(
            List.of(
                holder.allows(Scope.READ, new TableName("fleet", "other")),
                holder.allows(Scope.READ, null),
                holder.allowsGroup("any")))
        .containsOnly(false);
    assertThat(holder.expiresAtMs()).isEqualTo(EXPIRY.toEpochMilli());
    assertThat(holder.tokenOnlyFor(EVENTS, narrow)).contains(narrow);
    assertThat(holder.tokenOnlyFor(new TableName("fleet", "other"), narrow)).isEmpty();
    assertThat(identify(own).tokenOnlyFor(new TableName("fleet", "*"), own)).isEmpty();

    revoke(Kind.SUBJECT, "job", null);
    assertRefused(narrow, "revoked");
    revoke(Kind.ID, Tokens.identityOf(new LoadToken("load", 1).wrap(narrow)).id(), null);
    assertRefused(narrow, "revoked");
    assertRefused(own, "revoked");
  }

  @Test
  void aLoadsTokenForAnotherIssuersEndsWithThatIssuersKey() throws Exception {
    ECKey ec = new ECKeyGenerator(Curve.P_256).generate();
    put("issuer.json", new JWKSet(ec).toString());
    put("b.secret", SECRET.toUpperCase(Locale.ROOT));
    JWTClaimsSet claims =
        new JWTClaimsSet.Builder()
            .audience("firth")
            .claim("scope", "admin")
            .claim("tables", List.of("*"))
            .expirationTime(Date.from(EXPIRY))
            .build();
    SignedJWT issued = new SignedJWT(new JWSHeader(JWSAlgorithm.ES256), claims);
    issued.sign(new ECDSASigner(ec));
    String own = issued.serialize();
    String narrow = identify(own).tokenOnlyFor(EVENTS, own).orElseThrow();

    Files.delete(folder.resolve("a.secret"));
    tokens.files().reload();
    Caller holder = identify(narrow);
    assertThat(holder.tables()).containsExactly("fleet.events");
    assertThat(holder.subject()).isEqualTo(identify(own).subject());

    Files.delete(folder.resolve("issuer.json"));
    tokens.files().reload();
    assertThat(holder.isValid()).isFalse();
    assertRefused(narrow, "has been removed");
  }

  private static String issue(
      JWSSigner signer, JWSAlgorithm algorithm, @Nullable String keyId, String scope, int validInS)
      throws JOSEException {
    SignedJWT token =
        new SignedJWT(
            new JWSHeader.Builder(algorithm)
                .keyID(keyId)
                .type(new JOSEObjectType("at+jwt"))
                .build(),
            new JWTClaimsSet.Builder()
                .audience("firth")
                .claim("scope", scope)
                .notBeforeTime(Date.from(Instant.now().plusSeconds(validInS)))
                .expirationTime(Date.from(EXPIRY))
                .build());
    token.sign(signer);
    return token.serialize();
  }

  private void put(String file, String text) throws IOException {
    Files.writeString(folder.resolve(file), text);
    tokens.files().reload();
  }

  private String mint(String key, @Nullable String subject, @Nullable String keyId) {
    return tokens.mint(Set.of(Scope.WRITE), List.of("*"), key, EXPIRY, subject, keyId);
  }

  private void revoke(Kind kind, String name, @Nullable Long issuedBeforeMs) {
    gate.policy()
        .enforce(AccessRules.NONE.withRevocation(new Revocation(kind, name, issuedBeforeMs, null)));
  }

  private Caller identify(String token) {
    return gate.identify("Bearer " + token);
  }

  private void assertRefused(String token, String reason) {
    assertThatThrownBy(() -> identify(token)).hasMessageContaining(reason);
  }
}
