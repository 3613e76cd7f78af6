package dev.firth.standin.group;

import dev.firth.runtime.Json;
import dev.firth.standin.disk.DurableFiles;
import dev.firth.standin.disk.SequenceFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What this process remembers of the other processes' disks. */
final class Witness {
  /**
   * A process's disk, how far it has got, and the layout that it takes the store to have.
   *
   * @param serving whether the process has been accepted, and has run ever since
   */
  record Claim(int process, String disk, long sequence, String layout, boolean serving) {}

  /** Holds an objection if the claim contradicts an earlier one. */
  record Verdict(@Nullable String objection) {}

  /** Each disk's first claim. How far it has got since is in a file of its own. */
  private record Memory(int version, Map<Integer, Claim> claims) {}

  private final Path file;
  private final String layout;
  private final Map<Integer, Claim> claims = new TreeMap<>();
  private final Map<Integer, SequenceFile> progress = new HashMap<>();

  Witness(Path folder, String layout) throws IOException {
    this.file = folder.resolve("witness.json");
    this.layout = layout;
    if (Files.exists(file)) {
      claims.putAll(Json.read(Files.readAllBytes(file), Memory.class).claims());
    }
  }

  /** Judges a claim, and remembers it if it stands. */
  synchronized Verdict judge(Claim claim) throws IOException {
    Claim known = claims.getOrDefault(claim.process(), claim);
    if (!claim.layout().equals(layout)) {
      return new Verdict("it was started with another layout: " + layout);
    }
    if (!claim.disk().equals(known.disk())) {
      return new Verdict("this is not the disk that holds this process's keys");
    }
    SequenceFile since;
    try {
      since = progress(claim.process());
    } catch (SequenceFile.DamagedException e) {
      if (!claim.serving()) {
        return new Verdict(
            e.getMessage()
                + ", so it cannot tell whether this disk is stale. If you know that it is not, delete that file");
      }
      // A process that has not stopped knows how far it has got.
      SequenceFile.replace(progressFile(claim.process()), claim.sequence());
      since = progress(claim.process());
    }
    long reached = Math.max(known.sequence(), since.value());
    if (claim.sequence() < reached) {
      return new Verdict(
          "the disk is stale: it ends at change %d, and had reached %d"
              .formatted(claim.sequence(), reached));
    }
    if (!claims.containsKey(claim.process())) {
      Map<Integer, Claim> next = new TreeMap<>(claims);
      next.put(claim.process(), claim);
      DurableFiles.replace(file, Json.write(new Memory(1, next)));
      claims.put(claim.process(), claim);
    }
    since.raise(claim.sequence());
    return new Verdict(null);
  }

  private Path progressFile(int process) {
    return file.resolveSibling("witnessed-" + process);
  }

  private SequenceFile progress(int process) throws IOException {
    SequenceFile found = progress.get(process);
    if (found == null) {
      found = new SequenceFile(progressFile(process));
      progress.put(process, found);
    }
    return found;
  }
}
