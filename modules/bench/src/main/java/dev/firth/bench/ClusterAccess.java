package dev.firth.bench;

import static java.util.Objects.requireNonNull;

import dev.firth.client.ClientSettings;
import dev.firth.store.s3.S3Settings;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.DelegatingSslContext;
import io.netty.handler.ssl.IdentityCipherSuiteFilter;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import org.apache.iceberg.aws.s3.S3FileIO;
import org.apache.iceberg.io.FileIO;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;

/**
 * How a process reaches the nodes and the store.
 *
 * @param storeProperties those of Iceberg's S3FileIO
 */
public record ClusterAccess(ClientSettings client, Map<String, String> storeProperties) {
  private static final int STORE_CONNECTIONS = 512;

  /** The same, through these nodes. */
  public ClusterAccess through(List<String> urls) {
    return new ClusterAccess(
        ClientSettings.of(urls).withTokens(client.token()).withTls(client.tls()), storeProperties);
  }

  public List<URI> nodes() {
    return client.urls().stream().map(URI::create).toList();
  }

  /** The clients' trust for Netty, or null if it is the JVM's own. */
  public @Nullable SslContext nettyTls() {
    SSLContext tls = client.tls();
    if (tls == null) {
      return null;
    }
    SslContext context =
        new JdkSslContext(
            tls,
            true,
            null,
            IdentityCipherSuiteFilter.INSTANCE,
            null,
            ClientAuth.NONE,
            null,
            false);
    return new DelegatingSslContext(context) {
      @Override
      protected void initEngine(SSLEngine engine) {
        SSLParameters parameters = engine.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        engine.setSSLParameters(parameters);
      }
    };
  }

  /** Iceberg's own S3 client, so that no fault of Firth's can hide another. */
  public FileIO fileIo() {
    Map<String, String> properties = new HashMap<>(storeProperties);
    properties.put("http-client.apache.max-connections", String.valueOf(STORE_CONNECTIONS));
    S3FileIO io = new S3FileIO();
    io.initialize(properties);
    return io;
  }

  /** The same store and keys, for Firth's own S3 client. */
  public S3Settings s3Settings(URI location) {
    String endpoint = storeProperties.get("s3.endpoint");
    String key = storeProperties.get("s3.access-key-id");
    return new S3Settings(
        location,
        endpoint == null ? null : URI.create(endpoint),
        requireNonNull(storeProperties.get("client.region")),
        key == null
            ? DefaultCredentialsProvider.builder().build()
            : StaticCredentialsProvider.create(
                AwsBasicCredentials.create(key, storeProperties.get("s3.secret-access-key"))));
  }

  /** The properties for a store. Without keys, they come from the standard AWS chain. */
  public static Map<String, String> storeProperties(@Nullable URI endpoint, String region) {
    Map<String, String> properties = new HashMap<>();
    properties.put("client.region", region);
    if (endpoint != null) {
      properties.put("s3.endpoint", endpoint.toString());
      properties.put("s3.path-style-access", "true");
    }
    return properties;
  }
}
