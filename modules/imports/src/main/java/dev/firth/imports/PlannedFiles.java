package dev.firth.imports;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.imports.loaded.HashedFiles;
import dev.firth.imports.loaded.SourceFile;
import dev.firth.runtime.Batched;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.runtime.Loop;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a plan loads: its files, by name and then by alias, and then its fingerprint. With neither,
 * its inputs count as a file. Only one page's names are held at a time.
 */
final class PlannedFiles {
  /** These begin the names that stand for a whole plan, which no file's name does. */
  private static final String FINGERPRINT = "fingerprint ";

  private static final String INPUTS = "inputs ";

  private final Loop loop;
  private final InputPages pages;
  private final @Nullable PinnedInputs inputs;
  private final NavigableMap<Integer, Integer> pageByFirstFile = new TreeMap<>();
  private HashedFiles named = HashedFiles.NONE;
  private HashedFiles aliases = HashedFiles.NONE;

  /** These are recorded, but refuse no commit, since files with other rows can share them. */
  private HashedFiles shared = HashedFiles.NONE;

  private record Page(HashedFiles named, HashedFiles aliases, HashedFiles shared) {
    static Page of(List<SourceFile> files) {
      Set<String> seen = new HashSet<>();
      return new Page(
          HashedFiles.of(files),
          hash(files.stream().flatMap(file -> file.aliases().stream()).filter(seen::add)),
          hash(files.stream().flatMap(file -> file.sharedAliases().stream()).filter(seen::add)));
    }

    private static HashedFiles hash(Stream<String> aliases) {
      return HashedFiles.of(aliases.map(SourceFile::alias).toList());
    }
  }

  private PlannedFiles(Loop loop, InputPages pages, @Nullable PinnedInputs inputs) {
    this.loop = loop;
    this.pages = pages;
    this.inputs = inputs;
  }

  static CompletableFuture<PlannedFiles> read(
      Loop loop, InputPages pages, @Nullable PinnedInputs inputs) {
    return read(loop, pages, inputs, UnaryOperator.identity());
  }

  /** As the other, where each page's files are remembered as the function gives them. */
  static CompletableFuture<PlannedFiles> read(
      Loop loop,
      InputPages pages,
      @Nullable PinnedInputs inputs,
      UnaryOperator<List<SourceFile>> remembered) {
    PlannedFiles files = new PlannedFiles(loop, pages, inputs);
    CompletableFuture<Void> read = Futures.done();
    for (int i = 0; inputs != null && i < inputs.allPages().size(); i++) {
      int page = i;
      read = read.thenCompose(_ -> files.add(inputs, page, remembered));
    }
    return read.thenApply(_ -> files);
  }

  /** What its commit adds to the table's record. */
  HashedFiles recorded(PlanRequest request) {
    return all(request).followedBy(shared);
  }

  HashedFiles all(PlanRequest request) {
    if (request.fingerprint() instanceof String fingerprint) {
      return named.followedBy(aliases).followedBy(whole(FINGERPRINT, fingerprint));
    }
    return named.isEmpty() && inputs != null
        ? whole(INPUTS, List.of(inputs.digest(), request.options()))
        : named.followedBy(aliases);
  }

  /** Those of the indexes into {@link #all} that are of real files. */
  NavigableSet<Integer> realFiles(NavigableSet<Integer> indexes) {
    return indexes.headSet(named.size(), false);
  }

  boolean isAlias(int index) {
    return index >= named.size() && index < named.size() + aliases.size();
  }

  /** The names of the first of these real files, and of the others in its page. */
  CompletableFuture<List<String>> firstNames(NavigableSet<Integer> indexes) {
    if (inputs == null
        || indexes.isEmpty()
        || !(pageByFirstFile.floorEntry(indexes.first())
            instanceof Map.Entry<Integer, Integer> page)) {
      return completedFuture(List.of());
    }
    int first = page.getKey();
    return parse(
        inputs,
        page.getValue(),
        files ->
            indexes.stream()
                .takeWhile(index -> index - first < files.size())
                .map(index -> files.get(index - first).name())
                .toList());
  }

  boolean hasAliases() {
    return !aliases.isEmpty();
  }

  /** Whether any of the aliases that refuse a commit has been sent as a streaming write. */
  CompletableFuture<Boolean> anyIn(SentFiles sent) {
    return findAliases(loop, pages, inputs, sent::find).thenApply(found -> !found.isEmpty());
  }

  /** Gives a finder each page's aliases that refuse a commit, and answers with what it finds. */
  static CompletableFuture<List<String>> findAliases(
      Loop loop,
      InputPages pages,
      @Nullable PinnedInputs inputs,
      Function<List<String>, CompletableFuture<List<String>>> finder) {
    if (inputs == null) {
      return completedFuture(List.of());
    }
    PlannedFiles unread = new PlannedFiles(loop, pages, inputs);
    return Batched.flatMap(
        IntStream.range(0, inputs.allPages().size()).boxed().toList(),
        1,
        page ->
            unread
                .parse(
                    inputs,
                    page,
                    files -> files.stream().flatMap(file -> file.aliases().stream()).toList())
                .thenCompose(finder));
  }

  private CompletableFuture<Void> add(
      PinnedInputs from, int page, UnaryOperator<List<SourceFile>> remembered) {
    return parse(from, page, remembered.andThen(Page::of))
        .thenAccept(
            more -> {
              pageByFirstFile.put(named.size(), page);
              named = named.followedBy(more.named());
              aliases = aliases.followedBy(more.aliases());
              shared = shared.followedBy(more.shared());
            });
  }

  private <T> CompletableFuture<T> parse(
      PinnedInputs from, int page, Function<List<SourceFile>, T> use) {
    return pages.files(from, page).thenCompose(files -> loop.serve(() -> use.apply(files)));
  }

  private static HashedFiles whole(String kind, Object value) {
    return HashedFiles.of(
        List.of(new SourceFile(kind + UUID.nameUUIDFromBytes(Json.write(value)), "")));
  }
}
