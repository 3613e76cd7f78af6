package dev.firth.bench.run;

import dev.firth.bench.ClusterAccess;
import dev.firth.client.Trust;
import dev.firth.local.SelfSigned;
import java.io.IOException;
import java.util.Map;

/** TLS and tokens for a cluster that bench starts. */
record Security(SelfSigned tls, Bench.Pass pass) {
  Map<String, String> nodeSettings() {
    return Map.of(
        "FIRTH_TLS_CERT", tls.certificate().toString(),
        "FIRTH_TLS_KEY", tls.key().toString(),
        "FIRTH_TLS_CA", tls.certificate().toString(),
        "FIRTH_TOKEN_SECRET", pass.secret());
  }

  Map<String, String> shardSettings() {
    return Map.of("FIRTH_TLS_CA", tls.certificate().toString(), "FIRTH_TOKEN", pass.token());
  }

  ClusterAccess admit(ClusterAccess access) throws IOException {
    return new ClusterAccess(
        access.client().withToken(pass.token()).withTls(Trust.certificatesIn(tls.certificate())),
        access.storeProperties());
  }
}
