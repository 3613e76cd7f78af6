package dev.firth.standin.group;

import dev.firth.runtime.Json;
import dev.firth.standin.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What this process remembers of the other processes' disks. */
final class Witness {
  /** A process's disk, how far it has got, and the layout that it takes the store to have. */
  record Claim(int process, String disk, long sequence, String layout) {}

  /** Holds an objection if the claim contradicts an earlier one. */
  record Verdict(@Nullable String objection) {}

  private record Memory(int version, Map<Integer, Claim> claims) {}

  private final Path file;
  private final String layout;
  private final Map<Integer, Claim> claims = new TreeMap<>();

  Witness(Path file, String layout) throws IOException {
    this.file = file;
    this.layout = layout;
    if (Files.exists(file)) {
      claims.putAll(Json.read(Files.readAllBytes(file), Memory.class).claims());
    }
  }

  /** Judges the claim of a process that is starting, and remembers it if it stands. */
  synchronized Verdict judge(Claim claim) throws IOException {
    Claim known = claims.getOrDefault(claim.process(), claim);
    if (!claim.layout().equals(layout)) {
      return new Verdict("it was started with another layout: " + layout);
    }
    if (!claim.disk().equals(known.disk())) {
      return new Verdict("this is not the disk that holds this process's keys");
    }
    if (claim.sequence() < known.sequence()) {
      return new Verdict(
          "the disk is stale: it ends at change %d, and had reached %d"
              .formatted(claim.sequence(), known.sequence()));
    }
    if (!claim.equals(claims.get(claim.process()))) {
      Map<Integer, Claim> next = new TreeMap<>(claims);
      next.put(claim.process(), claim);
      DurableFiles.replace(file, Json.write(new Memory(1, next)));
      claims.put(claim.process(), claim);
    }
    return new Verdict(null);
  }
}
