package dev.firth.client;

import dev.firth.client.route.Route;
import dev.firth.client.stream.Splitter;
import dev.firth.client.stream.Write;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/** Makes a write's parts of its rows, at first and again after a doubling. */
final class RowsSplitter implements Splitter {
  private final KnownTable table;
  private final Api api;
  private final Supplier<Rows> rows;
  private final IntFunction<Route> routes;

  /** The rows are asked for each time, since they may have been encoded again. */
  RowsSplitter(KnownTable table, Api api, Supplier<Rows> rows, IntFunction<Route> routes) {
    this.table = table;
    this.api = api;
    this.rows = rows;
    this.routes = routes;
  }

  Write newWrite(String id, Write.Listener listener) {
    Rows all = rows.get();
    Write write = new Write(id, all.layout().schemaId(), listener);
    write.nameSchemaBy(all.layout().schemaChecksum());
    add(all.parts(), write);
    write.splitWith(this, all.layout().buckets());
    return write;
  }

  @Override
  public int doubledTo() {
    return table.doubledTo(rows.get().layout().buckets());
  }

  @Override
  public boolean doubt() {
    table.refresh(api);
    return !table.isGone();
  }

  @Override
  public void split(int rowCount, ByteBuffer bytes, int buckets, Write into) {
    add(rows.get().layout().split(rowCount, bytes, buckets), into);
  }

  @Override
  public void splitAll(int buckets, Write into) {
    // They may be in another schema by now.
    into.nameSchemaBy(rows.get().layout().schemaChecksum());
    add(rows.get().among(buckets), into);
  }

  private void add(List<Rows.Part> parts, Write into) {
    for (Rows.Part part : parts) {
      into.add(routes.apply(part.bucket()), part.rowCount(), part.bytes());
    }
  }
}
