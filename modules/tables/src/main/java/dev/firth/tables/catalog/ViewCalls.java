package dev.firth.tables.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.runtime.Json;
import dev.firth.runtime.api.Access;
import dev.firth.runtime.api.ApiRequest;
import dev.firth.runtime.api.ApiResponse;
import dev.firth.tables.Head;
import dev.firth.tables.ViewJson;
import dev.firth.tables.commit.Change;
import dev.firth.tables.commit.Context;
import dev.firth.tables.head.NextHead;
import dev.firth.tables.head.StoredHead;
import dev.firth.tables.iceberg.Keys;
import dev.firth.tables.rules.TableRules;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import dev.firth.wire.TableName;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.iceberg.exceptions.AlreadyExistsException;
import org.apache.iceberg.exceptions.NoSuchViewException;
import org.apache.iceberg.rest.requests.CreateViewRequest;
import org.apache.iceberg.rest.requests.CreateViewRequestParser;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.rest.requests.UpdateTableRequestParser;
import org.apache.iceberg.view.ViewMetadata;
import org.apache.iceberg.view.ViewMetadataParser;

/**
 * The catalog's calls on views. A view's metadata lies in the head of its name, so one swap settles
 * a race with a table for that name, and a view has no files to collect.
 */
final class ViewCalls {
  private final Context context;
  private final Namespaces namespaces;

  ViewCalls(Context context, Namespaces namespaces) {
    this.context = context;
    this.namespaces = namespaces;
  }

  static ViewJson require(TableName name, Head head) {
    if (head.view() == null) {
      throw new NoSuchViewException("View does not exist: %s", name);
    }
    return head.view();
  }

  CompletableFuture<ApiResponse> list(String namespace, ApiRequest request) {
    return namespaces
        .require(namespace)
        .thenCompose(
            _ ->
                context
                    .heads()
                    .listing()
                    .stable(Keys.heads(namespace), head -> head.view() != null))
        .thenApply(names -> Bodies.identifiers(names, request));
  }

  CompletableFuture<ApiResponse> load(TableName name, ApiRequest request) {
    request.access().require(Access.Scope.READ, name);
    return context.heads().head(name).thenApply(head -> respond(name, head));
  }

  CompletableFuture<ApiResponse> create(String namespace, ApiRequest request, Sender sender) {
    request.access().requireAnywhere(Access.Scope.ADMIN);
    JsonNode body = Bodies.parseSmall(request);
    CreateViewRequest asked = TableRules.judge(() -> CreateViewRequestParser.fromJson(body));
    TableName name = new TableName(namespace, asked.name());
    request.access().require(Access.Scope.ADMIN, name);
    request.audit().changing("create view", name.toString(), List.of());
    String unused = context.root() + Keys.unused(namespace);
    UUID uuid = new UUID(context.loop().random().nextLong(), context.loop().random().nextLong());
    Function<Head, Optional<ViewMetadata>> creation =
        head -> {
          if (head.table() != null || head.view() != null) {
            String holder = head.table() != null ? "Table with same name" : "View";
            throw new AlreadyExistsException("%s already exists: %s", holder, name);
          }
          return Optional.of(
              TableRules.judge(
                  () ->
                      ViewMetadata.builder()
                          .assignUUID(uuid.toString())
                          .setLocation(Objects.requireNonNullElse(asked.location(), unused))
                          .setProperties(asked.properties())
                          .setCurrentVersion(asked.viewVersion(), asked.schema())
                          .build()));
        };
    return namespaces
        .require(namespace)
        .thenCompose(_ -> sender.lifecycle().afterDrop(name))
        .thenCompose(stored -> change(name, stored, sender, creation))
        .thenCompose(head -> namespaces.ensure(namespace).thenApply(_ -> respond(name, head)));
  }

  CompletableFuture<ApiResponse> update(TableName name, ApiRequest request, Sender sender) {
    request.access().require(Access.Scope.ADMIN, name);
    JsonNode body = Bodies.parseSmall(request);
    UpdateTableRequest asked = TableRules.judge(() -> UpdateTableRequestParser.fromJson(body));
    request.audit().changing("update view", name.toString(), List.of());
    Function<Head, Optional<ViewMetadata>> update =
        head -> {
          ViewMetadata base = ViewMetadataParser.fromJson(require(name, head).toString());
          return Optional.of(
              TableRules.judge(
                  () -> {
                    asked.requirements().forEach(requirement -> requirement.validate(base));
                    return ViewUpdates.apply(base, asked.updates());
                  }));
        };
    return context
        .heads()
        .read(name)
        .thenCompose(stored -> change(name, stored, sender, update))
        .thenApply(head -> respond(name, head));
  }

  CompletableFuture<ApiResponse> drop(TableName name, ApiRequest request, Sender sender) {
    request.access().require(Access.Scope.ADMIN, name);
    request.audit().changing("drop view", name.toString(), List.of());
    Function<Head, Optional<ViewMetadata>> drop =
        head -> {
          require(name, head);
          return Optional.empty();
        };
    return context
        .heads()
        .read(name)
        .thenCompose(stored -> change(name, stored, sender, drop))
        .thenApply(_ -> Bodies.NO_CONTENT);
  }

  /** Answers with a head that has the change. The edit runs off the loop, once for each try. */
  private CompletableFuture<Head> change(
      TableName name,
      StoredHead first,
      Sender sender,
      Function<Head, Optional<ViewMetadata>> edit) {
    return change(name, first, sender, sender.once(first.head(), context.loop()), edit);
  }

  private CompletableFuture<Head> change(
      TableName name,
      StoredHead stored,
      Sender sender,
      Change.Once once,
      Function<Head, Optional<ViewMetadata>> edit) {
    if (once.isMadeIn(stored.head().applied())) {
      return context.heads().marked(name, stored.head());
    }
    return context
        .loop()
        .compute(() -> edit.apply(stored.head()).map(ViewCalls::toJson))
        .thenCompose(
            view -> {
              sender.requireWaiting();
              NextHead next =
                  new NextHead(stored.head())
                      .withView(view.orElse(null))
                      .withApplied(once.id(), context.loop().wallMs());
              return context.heads().swap(name, stored, next);
            })
        .thenCompose(
            head ->
                head.applied().has(once.id()) && head.departure() == null
                    ? completedFuture(head)
                    : context
                        .heads()
                        .read(name)
                        .thenCompose(again -> change(name, again, sender, once, edit)));
  }

  private static ViewJson toJson(ViewMetadata view) {
    ViewJson json = new ViewJson(ViewMetadataParser.toJson(view));
    if (json.bytes().length > Bodies.SMALL_BYTES) {
      throw new FirthException(
          ErrorCode.TOO_LARGE,
          "A view may take %d bytes with its history and all its schemas. Drop it and create it again"
              .formatted(Bodies.SMALL_BYTES));
    }
    return json;
  }

  /** A view has no metadata file. Clients open none, but tell versions apart by its location. */
  private ApiResponse respond(TableName name, Head head) {
    byte[] view = require(name, head).bytes();
    String file = UUID.nameUUIDFromBytes(view) + Keys.METADATA;
    String start =
        "{\"metadata-location\":%s,\"metadata\":"
            .formatted(Json.MAPPER.valueToTree(context.root() + Keys.unused(file)));
    return new ApiResponse(
        200, Map.of(), List.of(UTF_8.encode(start), ByteBuffer.wrap(view), UTF_8.encode("}")));
  }
}
