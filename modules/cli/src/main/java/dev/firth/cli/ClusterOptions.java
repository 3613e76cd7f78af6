package dev.firth.cli;

import com.fasterxml.jackson.databind.JsonNode;
import dev.firth.client.FirthClient;
import java.io.IOException;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** How a command reaches both a cluster and its store. */
class ClusterOptions {
  @Spec CommandSpec command = CommandSpec.create();
  @Mixin NodeOptions node = new NodeOptions();
  @Mixin StoreOptions store = new StoreOptions();

  FirthClient connect() throws IOException {
    return FirthClient.connect(node.settings());
  }

  static JsonNode defaults(FirthClient client) {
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
