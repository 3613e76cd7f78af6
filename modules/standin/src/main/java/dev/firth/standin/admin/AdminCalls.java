package dev.firth.standin.admin;

import dev.firth.runtime.Json;
import dev.firth.store.StoreException;
import dev.firth.store.http.Connections;
import dev.firth.store.s3.S3Caller;
import dev.firth.store.s3.S3Request;
import dev.firth.store.s3.Xml;
import io.netty.channel.EventLoopGroup;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.http.SdkHttpMethod;

/** Signed JSON calls to the paths under {@code /_firth/}, from a tool or from another process. */
public final class AdminCalls {
  public static final String ROOT = "/_firth/";

  private static final long PATIENCE_MS = 10_000;

  private final S3Caller caller;

  public AdminCalls(EventLoopGroup group, Connections connections, String secretKey) {
    caller =
        new S3Caller(
            group,
            connections,
            "us-east-1",
            StaticCredentialsProvider.create(AwsBasicCredentials.create("admin", secretKey)));
  }

  public <T> CompletableFuture<T> call(URI endpoint, String name, Object body, Class<T> answer) {
    S3Request request =
        new S3Request(SdkHttpMethod.POST, ROOT + name).body(ByteBuffer.wrap(Json.write(body)));
    return caller
        .send(endpoint, request, PATIENCE_MS)
        .thenApply(
            reply -> {
              if (reply.status() != 200) {
                String problem = Xml.parse(reply.body()).map(e -> e.text("Message")).orElse("");
                throw new StoreException(
                    endpoint + " answered " + reply.status() + ": " + problem, true);
              }
              return Json.read(reply.body(), answer);
            });
  }
}
