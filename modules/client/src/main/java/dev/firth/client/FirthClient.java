package dev.firth.client;

import dev.firth.client.spool.Spool;
import dev.firth.wire.TableName;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A client of one cluster. Safe for any thread.
 *
 * <pre>{@code
 * try (FirthClient firth = FirthClient.connect("http://127.0.0.1:8471")) {
 *   TableWriter events = firth.table("fleet.events");
 *   events.write(List.of(Map.of("robot_id", "robot-17", "speed", 1.5)));
 * }
 * }</pre>
 *
 * <p>Failures are {@link dev.firth.wire.FirthException}s.
 */
public final class FirthClient implements AutoCloseable {
  private static final long SPOOL_BYTES = 1L << 30;

  private final Api api;
  private final TableCache tables;
  private final Outbox outbox;
  private final String writer;
  private final WriteIds ids;
  private final BiFunction<Spool, String, SpoolSender> senders;
  private final Set<SpooledWriter> spooled = ConcurrentHashMap.newKeySet();
  private final Consumer<FirthClient> afterClose;

  FirthClient(
      Api api,
      TableCache tables,
      Outbox outbox,
      String writer,
      BiFunction<Spool, String, SpoolSender> senders,
      Consumer<FirthClient> afterClose) {
    this.writer = writer;
    this.senders = senders;
    this.api = api;
    this.tables = tables;
    this.outbox = outbox;
    ids = new WriteIds(writer);
    this.afterClose = afterClose;
  }

  public static FirthClient connect(String... urls) {
    return connect(ClientSettings.of(urls));
  }

  /** A client with threads of its own. For many clients in one process, see {@link ClientGroup}. */
  public static FirthClient connect(ClientSettings settings) {
    ClientGroup group = ClientGroup.open(settings);
    return group.newClient(settings.writer(), settings.token(), group::close);
  }

  /**
   * The writer of a streaming table, given as {@code namespace.table}. Blocks the first time that
   * the group meets the table.
   */
  public TableWriter table(String name) {
    return new TableWriter(tables.find(name, api), api, outbox, ids);
  }

  /**
   * A writer that keeps up to 1 GiB of writes under the folder, until the table has them. It needs
   * no network to open, and is closed with the client.
   */
  public SpooledWriter spooledWriter(String table, Path folder) {
    return spooledWriter(table, folder, SPOOL_BYTES);
  }

  public SpooledWriter spooledWriter(String table, Path folder, long maxBytes) {
    Spool spool;
    try {
      spool = Spool.open(folder.resolve(Api.segment(TableName.parse(table).toString())), maxBytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    SpoolSender sender = senders.apply(spool, table);
    SpooledWriter opened = new SpooledWriter(spool, sender, new WriteIds(writer), spooled::remove);
    spooled.add(opened);
    sender.start();
    return opened;
  }

  /** Follows a streaming table, as in {@code follow("fleet.events").fromLatest()}. */
  public Follower.Builder follow(String table) {
    return new Follower.Builder(api, table);
  }

  public Catalog catalog() {
    return new Catalog(api, tables);
  }

  public Api api() {
    return api;
  }

  /** The bulk import with this ID, which need not have been planned yet. */
  public BulkImport bulkImport(String id) {
    return new BulkImport(api().unattended(), id);
  }

  /**
   * Which of these files a table has had. A table that does not exist has had none.
   *
   * @param files URIs, or objects as {@link ImportPlan#withInputs} takes them
   */
  public LoadedFiles loadedFiles(String table, List<?> files) {
    return LoadedFiles.ask(api().unattended(), table, files);
  }

  /** Drops this client's connections, as a change of network would. No write is lost. */
  public void reconnect() {
    outbox.reconnect();
  }

  /** Waits for every earlier write to end, and throws if any has failed since the last flush. */
  public void flush() {
    outbox.flush();
  }

  /**
   * Refuses new writes, does what {@link #flush} does, and disconnects. A call that comes
   * meanwhile, as from a shutdown hook, waits and fails with that one.
   */
  @Override
  public void close() {
    Runnable own = () -> outbox.close(() -> afterClose.accept(this));
    Failures.runAll(Stream.concat(spooled.stream().map(each -> each::close), Stream.of(own)));
  }
}
