package dev.firth.tables.commit;

import dev.firth.tables.Definition;
import dev.firth.tables.manifest.Entry;
import dev.firth.tables.manifest.EntryFormat;
import dev.firth.tables.manifest.Manifest;
import dev.firth.tables.manifest.ManifestList;
import dev.firth.wire.ErrorCode;
import dev.firth.wire.FirthException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Reads what an engine's commit names. A file that is gone is a conflict, and no damage. */
public final class EngineManifests {
  private final Context context;

  /** A data file that a snapshot adds or removes. */
  public record Changed(boolean added, Entry entry) {}

  public EngineManifests(Context context) {
    this.context = context;
  }

  public CompletableFuture<List<Manifest>> list(String uri) {
    return parse(uri, ManifestList::read);
  }

  /** The entries of a data manifest, but for those of the files that only stay. */
  public CompletableFuture<List<Changed>> changes(Definition table, Manifest manifest) {
    return parse(
        manifest.uri(),
        bytes -> {
          List<Changed> found = new ArrayList<>();
          EntryFormat.readAll(
              bytes,
              manifest,
              table.specWithItsColumns(manifest.specId()),
              (status, entry) -> {
                if (status != EntryFormat.Status.EXISTING) {
                  found.add(new Changed(status == EntryFormat.Status.ADDED, entry));
                }
              });
          return found;
        });
  }

  /** The parser runs off the loop. */
  public <T> CompletableFuture<T> parse(String uri, Function<byte[], T> parser) {
    return context
        .heads()
        .enginesManifests()
        .read(
            context.storage().key(uri).orElseThrow(),
            found -> {
              byte[] bytes =
                  found
                      .orElseThrow(
                          () -> new FirthException(ErrorCode.CONFLICT, uri + " is gone. Try again"))
                      .bytes();
              return context.loop().compute(() -> parser.apply(bytes));
            });
  }
}
