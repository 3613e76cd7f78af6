package dev.firth.standin;

import dev.firth.standin.admin.AdminCalls;
import dev.firth.standin.admin.Controls;
import dev.firth.standin.bucket.Bucket;
import dev.firth.standin.bucket.MultipartUploads;
import dev.firth.standin.disk.Disk;
import dev.firth.standin.group.AdminApi;
import dev.firth.standin.group.Admission;
import dev.firth.standin.group.Group;
import dev.firth.standin.group.WholeBucket;
import dev.firth.standin.s3.Copies;
import dev.firth.standin.s3.Dispatcher;
import dev.firth.standin.s3.Listener;
import dev.firth.standin.s3.LocalRequests;
import dev.firth.standin.s3.S3Api;
import dev.firth.standin.s3.Throttle;
import dev.firth.store.http.Connections;
import dev.firth.store.http.Transport;
import dev.firth.store.s3.Layout;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One process of the stand-in store: an S3 server over a folder. */
public final class StandIn implements AutoCloseable {
  private static final int THREADS = Math.min(12, Runtime.getRuntime().availableProcessors());

  private final Disk disk;
  private final EventLoopGroup loops;
  private final Admission admission;
  private final URI endpoint;
  private final CompletableFuture<Void> ready;

  private StandIn(StandInSettings settings, Disk disk, EventLoopGroup loops) throws IOException {
    this.disk = disk;
    this.loops = loops;
    Connections connections = new Connections(loops, clientTls(settings.tls()));
    List<URI> endpoints =
        settings.peers().isEmpty()
            ? List.of(url(settings, settings.address().getPort()))
            : settings.peers();
    connections.shareAmong(endpoints.size());
    Layout layout = new Layout(endpoints, settings.together());
    Group group =
        new Group(
            layout, settings.index(), new AdminCalls(loops, connections, settings.secretKey()));
    admission = new Admission(group, disk, settings.directory());

    Controls controls = new Controls(settings.latency());
    Bucket bucket = new Bucket(disk, controls::noteRewrite);
    S3Api api =
        new S3Api(
            settings.bucket(),
            bucket,
            new MultipartUploads(disk, bucket),
            new WholeBucket(group, bucket, admission));
    Dispatcher dispatcher =
        new Dispatcher(
            settings.secretKey(),
            group,
            admission,
            new AdminApi(group, controls, disk),
            new LocalRequests(
                api,
                new Copies(group, bucket, disk, admission),
                disk,
                controls,
                new Throttle(settings.limits(), layout)),
            connections);
    Channel port =
        Listener.listen(loops, settings.address(), serverTls(settings.tls()), dispatcher);
    endpoint = url(settings, ((InetSocketAddress) port.localAddress()).getPort());
    ready = admission.start();
  }

  /** Opens the folder and the port. A store of one process is ready when this returns. */
  public static StandIn start(StandInSettings settings) throws IOException {
    Disk disk = new Disk(settings.directory());
    EventLoopGroup loops = Transport.newGroup("store", THREADS);
    try {
      StandIn store = new StandIn(settings, disk, loops);
      if (settings.peers().size() <= 1) {
        store.ready.join();
      }
      return store;
    } catch (IOException | RuntimeException e) {
      stop(loops, disk);
      throw e;
    }
  }

  public URI endpoint() {
    return endpoint;
  }

  /** Completes when the other processes have accepted this one's disk, and fails if they refuse. */
  public CompletableFuture<Void> ready() {
    return ready;
  }

  @Override
  public void close() throws IOException {
    admission.close();
    stop(loops, disk);
  }

  private static void stop(EventLoopGroup loops, Disk disk) throws IOException {
    loops.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
    disk.close();
  }

  private static URI url(StandInSettings settings, int port) {
    String host = NetUtil.toSocketAddressString(settings.address().getHostString(), port);
    return URI.create((settings.tls() == null ? "http://" : "https://") + host);
  }

  private static @Nullable SslContext serverTls(StandInSettings.@Nullable Tls tls)
      throws IOException {
    return tls == null
        ? null
        : SslContextBuilder.forServer(tls.certificate().toFile(), tls.key().toFile()).build();
  }

  private static @Nullable SslContext clientTls(StandInSettings.@Nullable Tls tls)
      throws IOException {
    return tls == null
        ? null
        : SslContextBuilder.forClient().trustManager(tls.certificate().toFile()).build();
  }
}
