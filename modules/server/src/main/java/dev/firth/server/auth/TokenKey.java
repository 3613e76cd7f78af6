package dev.firth.server.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSSigner;
import com.nimbusds.jose.JWSVerifier;
import com.nimbusds.jose.crypto.ECDSAVerifier;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.MACVerifier;
import com.nimbusds.jose.crypto.RSASSAVerifier;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.KeyUse;
import com.nimbusds.jose.jwk.OctetSequenceKey;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jwt.SignedJWT;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.ParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A key that verifies tokens.
 *
 * @param id the {@code kid} of its tokens
 * @param thumbprint identifies the key itself, whatever its ID
 * @param signer null for a public key
 */
record TokenKey(
    @Nullable String id, String thumbprint, JWSVerifier verifier, @Nullable JWSSigner signer) {
  private static final int MIN_SECRET_BYTES = 32;
  private static final int MIN_RSA_BITS = 2048;
  private static final Pattern FILE_NAME = Pattern.compile("([^.].*)\\.(secret|pem|json)");

  static TokenKey ofSecret(@Nullable String id, String text) {
    byte[] secret = text.strip().getBytes(UTF_8);
    if (secret.length < MIN_SECRET_BYTES) {
      throw new IllegalArgumentException(
          "The token secret needs at least 32 bytes. Make one with: openssl rand -hex 32");
    }
    try {
      String thumbprint =
          new OctetSequenceKey.Builder(secret).build().computeThumbprint().toString();
      return new TokenKey(id, thumbprint, new MACVerifier(secret), new MACSigner(secret));
    } catch (JOSEException e) {
      throw new IllegalStateException(e);
    }
  }

  /** A folder's files that hold keys, in order of name. */
  static List<Path> filesIn(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      throw new IllegalArgumentException(folder + " is not a folder of token keys");
    }
    try (Stream<Path> all = Files.list(folder)) {
      return all.filter(file -> FILE_NAME.matcher(file.getFileName().toString()).matches())
          .sorted()
          .toList();
    }
  }

  /** The keys in one of {@link #filesIn}. */
  static List<TokenKey> read(Path file) throws IOException {
    String name = file.getFileName().toString();
    String id = name.substring(0, name.lastIndexOf('.'));
    try {
      String text = Files.readString(file).replaceFirst("^\uFEFF", "");
      if (name.endsWith(".pem")) {
        return List.of(ofPublic(id, JWK.parseFromPEMEncodedObjects(text)));
      } else if (name.endsWith(".json")) {
        return ofSet(JWKSet.parse(text));
      } else if (text.contains("-----BEGIN")) {
        // Anyone who knew this public key could sign with it.
        throw new IllegalArgumentException("The name of a PEM file must end in .pem");
      }
      return List.of(ofSecret(id, text));
    } catch (CharacterCodingException e) {
      throw new IllegalArgumentException(file + " is not UTF-8 text", e);
    } catch (JOSEException | ParseException | IllegalArgumentException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
  }

  /** An issuer's set may also have keys for encryption, and for other algorithms. */
  private static List<TokenKey> ofSet(JWKSet set) throws JOSEException {
    List<TokenKey> keys = new ArrayList<>();
    for (JWK key : set.getKeys()) {
      if ((key instanceof RSAKey || key instanceof ECKey)
          && !KeyUse.ENCRYPTION.equals(key.getKeyUse())) {
        keys.add(ofPublic(key.getKeyID(), key));
      }
    }
    if (keys.isEmpty()) {
      throw new IllegalArgumentException("The set has no RSA or EC key for signatures");
    }
    return keys;
  }

  private static TokenKey ofPublic(@Nullable String id, JWK key) throws JOSEException {
    JWSVerifier verifier =
        switch (key) {
          case RSAKey rsa when rsa.size() >= MIN_RSA_BITS -> new RSASSAVerifier(rsa);
          case ECKey ec -> new ECDSAVerifier(ec);
          default ->
              throw new IllegalArgumentException(
                  "A public key must be EC, or RSA of 2,048 bits or more");
        };
    return new TokenKey(id, key.computeThumbprint().toString(), verifier, null);
  }

  boolean isSecret() {
    return signer != null;
  }

  boolean hasSigned(SignedJWT token) throws JOSEException {
    return verifier.supportedJWSAlgorithms().contains(token.getHeader().getAlgorithm())
        && token.verify(verifier);
  }
}
