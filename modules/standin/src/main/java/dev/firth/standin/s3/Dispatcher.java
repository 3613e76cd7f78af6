package dev.firth.standin.s3;

import dev.firth.runtime.Futures;
import dev.firth.standin.admin.AdminCalls;
import dev.firth.standin.bucket.S3Error;
import dev.firth.standin.group.AdminApi;
import dev.firth.standin.group.Admission;
import dev.firth.standin.group.Group;
import dev.firth.store.http.Connections;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpRequest;
import java.net.URI;

/** Decides, from a request's head, who deals with it. */
public final class Dispatcher {
  private final Authenticator authenticator;
  private final Group group;
  private final Admission admission;
  private final AdminApi admin;
  private final LocalRequests local;
  private final Connections connections;

  public Dispatcher(
      String secretKey,
      Group group,
      Admission admission,
      AdminApi admin,
      LocalRequests local,
      Connections connections) {
    this.authenticator = new Authenticator(secretKey);
    this.group = group;
    this.admission = admission;
    this.admin = admin;
    this.local = local;
    this.connections = connections;
  }

  boolean offersLayout() {
    return group.size() > 1;
  }

  Receiver receive(Channel channel, HttpRequest http) {
    Request request = Request.parse(http);
    if (request.path().equals(AdminCalls.ROOT + "ready")) {
      requireAdmitted();
      return Receiver.discarding(() -> new Response(200).send(channel));
    }
    Signature signature = authenticator.authenticate(request);
    if (request.path().startsWith(AdminCalls.ROOT)) {
      return adminCall(channel, request, signature);
    }
    requireAdmitted();
    int holder = request.key().isEmpty() ? group.self() : group.layout().holder(request.key());
    if (holder == group.self()) {
      return local.receive(channel, request, signature);
    }
    if (request.header(Proxy.FORWARDED) != null) {
      throw S3Error.unavailable("The store's processes were given different lists of peers.");
    }
    URI endpoint = group.layout().endpoints().get(holder);
    return new Proxy(channel, connections.pool(channel.eventLoop(), endpoint), http);
  }

  private Receiver adminCall(Channel channel, Request request, Signature signature) {
    String name = request.path().substring(AdminCalls.ROOT.length());
    return Receiver.collecting(
        new Body(request, signature, LocalRequests.MAX_DOCUMENT_BYTES),
        json ->
            Futures.logFailure(
                admin
                    .answer(name, json)
                    .thenApply(Response::json)
                    .exceptionally(Response::failure)
                    .thenAcceptAsync(response -> response.send(channel), channel.eventLoop()),
                "A reply"));
  }

  private void requireAdmitted() {
    if (!admission.isAdmitted()) {
      throw admission.notAdmitted();
    }
  }
}
