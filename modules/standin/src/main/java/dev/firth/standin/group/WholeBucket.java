package dev.firth.standin.group;

import dev.firth.runtime.Futures;
import dev.firth.standin.bucket.Bucket;
import dev.firth.standin.bucket.Listing;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** The operations that reach over every process's keys. Each fails if a process it needs does. */
public final class WholeBucket {
  private record Keys(List<String> keys) {}

  private final Group group;
  private final Group.Call<Listing, Listing.Page> list;
  private final Group.Call<Keys, Boolean> delete;

  public WholeBucket(Group group, Bucket bucket, Admission admission) {
    this.group = group;
    list =
        group.define(
            "list",
            Listing.class,
            Listing.Page.class,
            listing -> admission.check().thenApply(_ -> bucket.list(listing)));
    delete =
        group.define(
            "delete",
            Keys.class,
            Boolean.class,
            keys ->
                admission
                    .check()
                    .thenCompose(_ -> bucket.delete(keys.keys()))
                    .thenApply(_ -> true));
  }

  public CompletableFuture<Listing.Page> list(Listing listing) {
    return group
        .layout()
        .holderOfAll(listing.prefix())
        .map(holder -> group.ask(holder, list, listing))
        .orElseGet(() -> group.askAll(list, listing).thenApply(listing::merge));
  }

  public CompletableFuture<Void> delete(List<String> keys) {
    return Futures.each(
        keys.stream().collect(Collectors.groupingBy(group.layout()::holder)).entrySet(),
        share -> group.ask(share.getKey(), delete, new Keys(share.getValue())));
  }
}
