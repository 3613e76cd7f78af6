package dev.firth.store.s3;

import dev.firth.runtime.Futures;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;

/** Asks a provider, which may block on the network, only from threads of its own. */
final class Credentials {
  /** Providers cache, and renew minutes before expiry, so asking this often is cheap and enough. */
  private static final long REFRESH_NANOS = Duration.ofSeconds(10).toNanos();

  private final AwsCredentialsProvider provider;
  private CompletableFuture<AwsCredentials> latest;
  private CompletableFuture<AwsCredentials> good;
  private long askedNanos = System.nanoTime();

  Credentials(AwsCredentialsProvider provider) {
    this.provider = provider;
    this.latest = ask(provider);
    this.good = latest;
  }

  /** The last good credentials while they are valid, whatever becomes of a refresh. */
  synchronized CompletableFuture<AwsCredentials> current() {
    if (usable(latest)) {
      good = latest;
    }
    boolean usable = usable(good);
    if (latest.isDone() && (!usable || System.nanoTime() - askedNanos > REFRESH_NANOS)) {
      askedNanos = System.nanoTime();
      latest = ask(provider);
    }
    return usable ? good : latest;
  }

  private static CompletableFuture<AwsCredentials> ask(AwsCredentialsProvider provider) {
    return Futures.callOn(Thread::startVirtualThread, provider::resolveCredentials);
  }

  private static boolean usable(CompletableFuture<AwsCredentials> future) {
    return future.state() == CompletableFuture.State.SUCCESS
        && future.resultNow().expirationTime().map(Instant.now()::isBefore).orElse(true);
  }
}
