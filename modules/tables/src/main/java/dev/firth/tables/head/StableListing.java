package dev.firth.tables.head;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Batched;
import dev.firth.store.Listed;
import dev.firth.store.Storage;
import dev.firth.tables.Head;
import dev.firth.tables.iceberg.Keys;
import dev.firth.wire.TableName;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One list of names that shows each rename as made or as not made. Heads are read one by one, so it
 * lists them again, reads those that have changed, and ends once that changes no name.
 */
final class StableListing {
  /** While names keep coming and going, the last of so many readings has to do. */
  private static final int READINGS = 8;

  /**
   * What is kept of a head.
   *
   * @param streams whether its table takes streams, and so is swapped often but never renamed
   */
  private record Seen(boolean passes, boolean streams, @Nullable String etag) {}

  private final Storage storage;
  private final String prefix;
  private final Function<TableName, CompletableFuture<Optional<StoredHead>>> reader;
  private final Predicate<Head> test;
  private final Map<TableName, Seen> seen = new TreeMap<>(Comparator.comparing(Keys::head));

  /** The reader gives nothing for a head that cannot be read, whose name is then listed. */
  StableListing(
      Storage storage,
      String prefix,
      Function<TableName, CompletableFuture<Optional<StoredHead>>> reader,
      Predicate<Head> test) {
    this.storage = storage;
    this.prefix = prefix;
    this.reader = reader;
    this.test = test;
  }

  CompletableFuture<List<TableName>> of(List<TableName> names) {
    return read(names).thenCompose(first -> confirm(first, READINGS - 1));
  }

  private CompletableFuture<List<TableName>> confirm(List<TableName> last, int left) {
    return storage
        .list(prefix)
        .thenApply(
            all -> all.stream().filter(this::isNews).map(one -> Keys.tableOf(one.key())).toList())
        .thenCompose(this::read)
        .thenCompose(
            next ->
                next.equals(last) || left == 1 ? completedFuture(next) : confirm(next, left - 1));
  }

  private boolean isNews(Listed head) {
    Seen known = seen.get(Keys.tableOf(head.key()));
    return known == null || (!known.streams() && !head.etag().equals(known.etag()));
  }

  private CompletableFuture<List<TableName>> read(List<TableName> names) {
    return Batched.each(
            names,
            Batched.RECORDS,
            name -> reader.apply(name).thenAccept(found -> note(name, found)))
        .thenApply(
            _ ->
                seen.entrySet().stream()
                    .filter(one -> one.getValue().passes())
                    .map(Map.Entry::getKey)
                    .toList());
  }

  private void note(TableName name, Optional<StoredHead> found) {
    Optional<Head> head = found.map(StoredHead::head);
    seen.put(
        name,
        new Seen(
            head.stream().allMatch(test),
            head.flatMap(Head::listed).filter(table -> table.progress().buckets() > 0).isPresent(),
            found.map(StoredHead::etag).orElse(null)));
  }
}
