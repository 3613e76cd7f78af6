package dev.firth.server.flight;

import dev.firth.server.auth.Caller;
import dev.firth.server.auth.Gate;
import dev.firth.server.ingest.Intake;
import dev.firth.server.net.BodyBudget;
import dev.firth.server.net.Refusals;
import dev.firth.server.net.Threads;
import dev.firth.server.net.Tls;
import dev.firth.store.http.Transport;
import dev.firth.wire.FirthException;
import dev.firth.wire.Limits;
import io.grpc.DecompressorRegistry;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServerStreamTracer;
import io.grpc.netty.NettyServerBuilder;
import io.netty.channel.ChannelOption;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A node's Arrow Flight port. It serves DoPut alone, on the I/O threads. */
public final class FlightServer {
  private static final Metadata.Key<String> AUTHORIZATION =
      Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);

  /** A batch up to this size is refused by itself. A larger one can only end its stream. */
  private static final int MESSAGE_BYTES = 2 * Limits.WRITE_BYTES + (1 << 20);

  private static final int WINDOW_BYTES = 1 << 20;
  private static final int STREAMS_PER_CONNECTION = 4_096;
  private static final int BACKLOG = 65_535;

  private final Threads threads;
  private final Intake intake;
  private final Gate gate;
  private final BodyBudget budget;

  public FlightServer(Threads threads, Intake intake, Gate gate, BodyBudget budget) {
    this.threads = threads;
    this.intake = intake;
    this.gate = gate;
    this.budget = budget;
  }

  public Server listen(InetSocketAddress address, @Nullable Tls tls) throws IOException {
    NettyServerBuilder builder =
        NettyServerBuilder.forAddress(address)
            .bossEventLoopGroup(threads.io())
            .workerEventLoopGroup(threads.io())
            .channelType(Transport.serverSocket(threads.io()))
            .withOption(ChannelOption.SO_BACKLOG, BACKLOG)
            .directExecutor()
            .decompressorRegistry(DecompressorRegistry.emptyInstance())
            .flowControlWindow(WINDOW_BYTES)
            .maxInboundMessageSize(MESSAGE_BYTES)
            .maxInboundMetadataSize(32 << 10)
            .maxConcurrentCallsPerConnection(STREAMS_PER_CONNECTION)
            .keepAliveTime(2, TimeUnit.MINUTES)
            .permitKeepAliveTime(5, TimeUnit.SECONDS)
            .permitKeepAliveWithoutCalls(true)
            .addStreamTracerFactory(
                new ServerStreamTracer.Factory() {
                  @Override
                  public ServerStreamTracer newServerStreamTracer(String method, Metadata headers) {
                    return new Arrivals(budget);
                  }
                })
            .addService(
                ServerServiceDefinition.builder("arrow.flight.protocol.FlightService")
                    .addMethod(FlightMessages.DO_PUT, this::startPut)
                    .build());
    if (tls != null) {
      builder.sslContext(tls.flight());
    }
    try {
      return builder.build().start();
    } catch (IOException e) {
      throw Refusals.cannotListen(address, Objects.requireNonNullElse(e.getCause(), e));
    }
  }

  private ServerCall.Listener<byte[]> startPut(ServerCall<byte[], byte[]> call, Metadata headers) {
    Caller caller;
    try {
      caller = gate.identify(headers.get(AUTHORIZATION));
    } catch (FirthException e) {
      call.close(Results.statusOf(e), new Metadata());
      return new ServerCall.Listener<>() {};
    }
    Results results = new Results(call, budget.open());
    BodyBudget.Claim arriving = Arrivals.OF_CALL.get().guard(results);
    PutStream stream = new PutStream(results, intake, caller, threads.currentIo(), arriving);
    results.pace();
    return stream;
  }
}
