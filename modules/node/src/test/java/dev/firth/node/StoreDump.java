package dev.firth.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.firth.runtime.Json;
import dev.firth.store.Listed;
import dev.firth.store.MemoryStore;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.function.LongSupplier;

/** A whole store as a text file, with a line of JSON for each object. */
record StoreDump(List<Line> objects) {
  record Line(String key, long modifiedMs, String base64) {}

  static StoreDump of(MemoryStore store) {
    List<Line> objects = new ArrayList<>();
    for (List<Listed> page = store.list("", "").join();
        !page.isEmpty();
        page = store.list("", page.getLast().key()).join()) {
      for (Listed object : page) {
        byte[] bytes = store.get(object.key()).join().orElseThrow().bytes();
        objects.add(
            new Line(object.key(), object.modifiedMs(), Base64.getEncoder().encodeToString(bytes)));
      }
    }
    return new StoreDump(objects);
  }

  static StoreDump read(Path file) throws IOException {
    return new StoreDump(
        Files.readAllLines(file).stream()
            .map(line -> Json.read(line.getBytes(UTF_8), Line.class))
            .toList());
  }

  void write(Path file) throws IOException {
    Files.write(file, objects.stream().map(line -> new String(Json.write(line), UTF_8)).toList());
  }

  long lastModifiedMs() {
    return objects.stream().mapToLong(Line::modifiedMs).max().orElseThrow();
  }

  /** A store with these objects, at their own times. Later ones take theirs from the clock. */
  MemoryStore restore(LongSupplier wallMs) {
    LongSupplier[] clock = {wallMs};
    MemoryStore store = new MemoryStore(() -> clock[0].getAsLong());
    for (Line object : objects) {
      clock[0] = object::modifiedMs;
      store
          .put(object.key(), Unpooled.wrappedBuffer(Base64.getDecoder().decode(object.base64())))
          .join();
    }
    clock[0] = wallMs;
    return store;
  }
}
