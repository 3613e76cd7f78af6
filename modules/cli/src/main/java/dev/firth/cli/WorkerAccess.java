package dev.firth.cli;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.client.FirthClient;
import dev.firth.importer.input.ObjectStores;
import dev.firth.runtime.Json;
import dev.firth.store.s3.Encryption;
import dev.firth.store.s3.S3Store;
import java.io.IOException;
import java.net.URI;
import java.util.Map;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** How a command reaches both a cluster and its store. */
final class WorkerAccess {
  @Spec CommandSpec command = CommandSpec.create();
  @Mixin NodeOptions node = new NodeOptions();
  @Mixin StoreOptions store = new StoreOptions();
  @Mixin InputStoreOptions inputs = new InputStoreOptions();

  FirthClient connect() throws IOException {
    return FirthClient.connect(node.settings());
  }

  /** Files are written with the encryption that the nodes ask for. */
  ObjectStores stores(FirthClient client) {
    locateStore(client);
    return new ObjectStores(
        bucket -> new S3Store(inputs.overriding(store.settings(URI.create("s3://" + bucket)))),
        bucket -> new S3Store(store.settings(URI.create("s3://" + bucket), encryption(client))));
  }

  private static Encryption encryption(FirthClient client) {
    return Encryption.ofProperties(
        Json.MAPPER.convertValue(defaults(client), new TypeReference<Map<String, String>>() {}));
  }

  private static JsonNode defaults(FirthClient client) {
    return client.api().unattended().get("/iceberg/v1/config").path("defaults");
  }

  /** Without {@code --endpoint}, the store is where the catalog tells readers that it is. */
  void locateStore(FirthClient client) {
    if (store.endpoint == null) {
      store.followCatalog(defaults(client));
      store.followEnvironment(System.getenv());
    }
  }

  /** Remarks go to standard error, which leaves standard output to the result. */
  void note(String text) {
    command.commandLine().getErr().println(text);
  }
}
