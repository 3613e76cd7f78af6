package dev.firth.server.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsTest {
  @TempDir Path folder;

  @Test
  void aRenewalCountsOnlyOnceTheKeyMatches() throws Exception {
    Instant soon = Instant.now().plusSeconds(600).truncatedTo(ChronoUnit.SECONDS);
    X509Bundle old = issue(soon);
    X509Bundle renewed = issue(soon.plusSeconds(600));
    Path certificate = Files.writeString(folder.resolve("tls.crt"), old.getCertificatePEM());
    Path key = Files.writeString(folder.resolve("tls.key"), old.getPrivateKeyPEM());
    Tls tls = Tls.load(certificate, key, null);

    Files.writeString(certificate, renewed.getCertificatePEM());
    tls.files().reload();
    assertThat(tls.files().isFailing()).isTrue();
    assertThat(tls.expiry()).isEqualTo(soon);
    assertThatThrownBy(() -> Tls.load(certificate, key, null))
        .hasMessageContaining("not a usable key");

    try (JcaPEMWriter pem = new JcaPEMWriter(Files.newBufferedWriter(key))) {
      pem.writeObject(renewed.getKeyPair().getPrivate());
    }
    assertThat(key).content().startsWith("-----BEGIN RSA PRIVATE KEY");
    tls.files().reload();
    assertThat(tls.files().isFailing()).isFalse();
    assertThat(tls.expiry()).isEqualTo(soon.plusSeconds(600));
  }

  private static X509Bundle issue(Instant expiry) throws Exception {
    return new CertificateBuilder()
        .rsa2048()
        .subject("CN=node")
        .notAfter(expiry)
        .setIsCertificateAuthority(true)
        .buildSelfSigned();
  }
}
