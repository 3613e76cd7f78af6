package dev.firth.standin;

import dev.firth.store.Store;
import dev.firth.store.s3.S3Store;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

class StandInContractTest extends StoreContract {
  private final List<StandIn> processes = new ArrayList<>();
  private S3Store client;

  int processCount() {
    return 1;
  }

  @BeforeAll
  void start(@TempDir Path directory) throws IOException {
    processes.addAll(Stores.startGroup(directory, Stores.freeEndpoints(processCount())));
    client = Stores.client(processes.getFirst().endpoint(), "s3://firth/some/prefix", "tester");
  }

  @AfterAll
  void stop() throws IOException {
    client.close();
    for (StandIn process : processes) {
      process.close();
    }
  }

  @Override
  Store store() {
    return client;
  }
}
