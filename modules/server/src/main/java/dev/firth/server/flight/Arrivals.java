package dev.firth.server.flight;

import dev.firth.server.net.BodyBudget;
import dev.firth.wire.FirthException;
import io.grpc.Context;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import org.jspecify.annotations.Nullable;

/**
 * Charges a call's current message to the budget while it arrives. gRPC gathers a whole message
 * before it shows any of it, and a tracer is the only thing that it tells sooner.
 */
final class Arrivals extends ServerStreamTracer {
  static final Context.Key<Arrivals> OF_CALL = Context.key("arrivals");

  private final BodyBudget.Claim claim;
  private @Nullable Results results;

  Arrivals(BodyBudget budget) {
    claim = budget.open();
  }

  /** Gives the claim, to release after each message. The call is aborted if it cannot grow. */
  BodyBudget.Claim guard(Results call) {
    results = call;
    return claim;
  }

  @Override
  public Context filterContext(Context context) {
    return context.withValue(OF_CALL, this);
  }

  @Override
  public void inboundWireSize(long bytes) {
    if (results == null || results.isClosed()) {
      return;
    }
    try {
      claim.grow(bytes);
    } catch (FirthException full) {
      results.abort(full);
    }
  }

  @Override
  public void streamClosed(Status status) {
    if (results != null) {
      results.cancelled();
    }
    claim.release();
  }
}
