package dev.firth.imports.loaded;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.firth.runtime.Json;
import dev.firth.runtime.ManualLoop;
import dev.firth.store.Checksums;
import dev.firth.store.MemoryStore;
import dev.firth.store.Storage;
import io.netty.buffer.Unpooled;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The record of loaded files, at sizes that take several blocks and runs. */
class FileRecordsTest {
  private final ManualLoop loop = new ManualLoop(0);
  private final MemoryStore store = new MemoryStore(loop::wallMs);
  private final FileRecords records =
      new FileRecords(loop, new Storage(loop, store), new UUID(1, 2));

  @Test
  void answersAsAMapWould() {
    Random random = new Random(1);
    Map<String, String> model = new HashMap<>();
    FileRecord record = FileRecord.EMPTY;
    for (int size : List.of(60_000, 1, 300, 20_000, 3, 2, 9_000, 17_000, 40)) {
      List<SourceFile> files = files(random, size);
      Map<Integer, Boolean> expected = new TreeMap<>();
      for (int i = 0; i < files.size(); i++) {
        if (model.get(files.get(i).name()) instanceof String version) {
          expected.put(i, !version.equals(files.get(i).version()));
        }
      }
      assertThat(loop.await(records.find(record, HashedFiles.of(files))).equals(expected))
          .as("%d files", size)
          .isTrue();

      record = loop.await(records.add(record.next(), HashedFiles.of(files)));
      String key = loop.await(records.put(record));
      loop.await(records.collect(key, record));
      record = loop.await(records.read(key));
      files.forEach(file -> model.put(file.name(), file.version()));
    }
    assertThat(store.list("", "").join()).hasSize(record.runs().size() + 1);
  }

  @Test
  void thePathsInAnOldRecordAreForgotten() {
    FileRecord record = loop.await(records.add(FileRecord.EMPTY, named("/mon/a", "/mon/z")));
    String key = loop.await(records.put(record));
    assertThat(text(key)).doesNotContain("/mon");
    ObjectNode old = Json.MAPPER.valueToTree(record);
    old.withObject("/runs/0").put("first", "/mon/a").put("last", "/mon/z");
    store.delete(List.of(key)).join();
    store.put(key, Unpooled.wrappedBuffer(Checksums.add(Json.write(old)))).join();

    loop.await(records.forgetNames());

    assertThat(text(key)).doesNotContain("/mon");
    assertThat(loop.await(records.find(loop.await(records.read(key)), named("/mon/z")))).hasSize(1);
  }

  private String text(String key) {
    return new String(store.get(key).join().orElseThrow().bytes(), UTF_8);
  }

  private static HashedFiles named(String... names) {
    return HashedFiles.of(Stream.of(names).map(name -> new SourceFile(name, "")).toList());
  }

  private static List<SourceFile> files(Random random, int size) {
    return random
        .ints(0, 150_000)
        .distinct()
        .limit(size)
        .mapToObj(n -> new SourceFile("/in/" + n, "v" + random.nextInt(2)))
        .toList();
  }
}
