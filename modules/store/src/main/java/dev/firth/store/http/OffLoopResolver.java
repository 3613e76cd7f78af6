package dev.firth.store.http;

import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.InetNameResolver;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.function.Function;

/** The system's name resolver, kept off the event loops because it blocks. */
final class OffLoopResolver extends AddressResolverGroup<InetSocketAddress> {
  @Override
  protected AddressResolver<InetSocketAddress> newResolver(EventExecutor executor) {
    return new InetNameResolver(executor) {
      @Override
      protected void doResolve(String host, Promise<InetAddress> promise) {
        lookUp(host, promise, List::getFirst);
      }

      @Override
      protected void doResolveAll(String host, Promise<List<InetAddress>> promise) {
        lookUp(host, promise, all -> all);
      }
    }.asAddressResolver();
  }

  private static <T> void lookUp(
      String host, Promise<T> promise, Function<List<InetAddress>, T> choose) {
    Thread.startVirtualThread(
        () -> {
          try {
            promise.trySuccess(choose.apply(List.of(InetAddress.getAllByName(host))));
          } catch (UnknownHostException e) {
            promise.tryFailure(e);
          }
        });
  }
}
