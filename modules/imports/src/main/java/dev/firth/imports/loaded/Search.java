package dev.firth.imports.loaded;

import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/** Files to be looked for in runs. It is immutable, and can be used off the loop. */
final class Search {
  /**
   * One of the files.
   *
   * @param index its place among them as they were given
   */
  record Sought(int index, FileHash hash) {}

  private final List<Sought> sorted;

  Search(HashedFiles files) {
    List<FileHash> hashes = files.hashes();
    sorted =
        IntStream.range(0, hashes.size())
            .mapToObj(i -> new Sought(i, hashes.get(i)))
            .sorted(Comparator.comparing(Sought::hash, FileHash.BY_NAME))
            .toList();
  }

  /** Those whose hashes belong in a block. */
  List<Sought> candidates(Run run, int block) {
    long start = run.blocks().get(block).start();
    long end = run.end(block);
    return sorted.subList(firstWhere(high -> high >= start), firstWhere(high -> high > end));
  }

  /** For each of the candidates that a block has, by its index, whether its version differs. */
  static Map<Integer, Boolean> match(List<Sought> candidates, byte[] block) {
    ByteBuffer entries = ByteBuffer.wrap(block);
    int count = block.length / FileHash.BYTES;
    Map<Integer, Boolean> found = new HashMap<>();
    int at = 0;
    for (Sought sought : candidates) {
      while (at < count && FileHash.BY_NAME.compare(FileHash.at(entries, at), sought.hash()) < 0) {
        at++;
      }
      if (at < count && FileHash.BY_NAME.compare(FileHash.at(entries, at), sought.hash()) == 0) {
        found.put(sought.index(), sought.hash().differsFrom(FileHash.at(entries, at)));
      }
    }
    return found;
  }

  private int firstWhere(LongPredicate test) {
    int low = 0;
    int high = sorted.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (test.test(sorted.get(middle).hash().high())) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
