package dev.firth.standin;

import dev.firth.store.MemoryStore;
import dev.firth.store.Store;

class MemoryContractTest extends StoreContract {
  private final Store store = new MemoryStore(System::currentTimeMillis);

  @Override
  Store store() {
    return store;
  }
}
