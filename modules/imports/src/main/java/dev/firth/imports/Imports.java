package dev.firth.imports;

import dev.firth.runtime.Loop;
import dev.firth.runtime.api.ApiHandler;
import dev.firth.store.Priority;
import dev.firth.store.Storage;
import dev.firth.tables.Membership;
import dev.firth.tables.assembly.Tables;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A node's part in bulk imports. It holds no state that matters, and is used on the loop. */
public final class Imports {
  private final ImportsApi api;
  private final Collector collector;
  private final OpenImports open;

  /**
   * Prepares the API.
   *
   * @param graceMs how long the files that a closed import does not need are left alone
   */
  public Imports(Loop loop, Storage storage, Tables tables, Membership owners, long graceMs) {
    Records records = new Records(storage);
    InputPages pages = new InputPages(loop, storage);
    Copier copier = new Copier(loop, storage.at(Priority.IMPORT));
    Renewals renewals = new Renewals(loop, storage, tables.imports(), copier);
    Lifecycle lifecycle = new Lifecycle(loop, storage, records, pages, tables.imports(), renewals);
    Reports reports = new Reports(loop, storage, records, tables.imports(), copier);
    open = new OpenImports(records, lifecycle);
    api =
        new ImportsApi(
            loop,
            storage,
            records,
            pages,
            lifecycle,
            reports,
            open,
            new PlanlessImports(storage, records, tables.imports()));
    collector =
        new Collector(
            loop, storage.at(Priority.CLEANUP), records, lifecycle, renewals, owners, graceMs);
  }

  /** The handler of {@code /api/imports}. */
  public ApiHandler api() {
    return api;
  }

  public CompletableFuture<List<OpenImport>> open() {
    return open.list();
  }

  /** Starts collecting what closed imports leave behind. */
  public void start() {
    collector.start();
  }

  public void stop() {
    collector.stop();
  }
}
