package dev.firth.cli;

import dev.firth.client.FirthClient;
import dev.firth.importer.input.ObjectStores;
import dev.firth.store.s3.S3Store;
import java.io.IOException;
import java.net.URI;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** How a command reaches both a cluster and its store. */
final class WorkerAccess {
  @Spec CommandSpec command = CommandSpec.create();
  @Mixin NodeOptions node = new NodeOptions();
  @Mixin StoreOptions store = new StoreOptions();

  FirthClient connect() throws IOException {
    return FirthClient.connect(node.settings());
  }

  ObjectStores stores(FirthClient client) {
    locateStore(client);
    return new ObjectStores(bucket -> new S3Store(store.settings(URI.create("s3://" + bucket))));
  }

  /** Without {@code --endpoint}, the store is where the catalog tells readers that it is. */
  void locateStore(FirthClient client) {
    if (store.endpoint == null) {
      store.followCatalog(client.api().unattended().get("/iceberg/v1/config").path("defaults"));
      store.followEnvironment(System.getenv());
    }
  }

  /** Remarks go to standard error, which leaves standard output to the result. */
  void note(String text) {
    command.commandLine().getErr().println(text);
  }
}
