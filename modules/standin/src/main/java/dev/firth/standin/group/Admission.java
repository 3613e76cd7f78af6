package dev.firth.standin.group;

import dev.firth.runtime.Futures;
import dev.firth.runtime.Json;
import dev.firth.standin.bucket.S3Error;
import dev.firth.standin.disk.Disk;
import dev.firth.standin.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a process from serving with an empty or stale disk, whose false 404s would undo fences.
 *
 * <p>A new disk must be accepted by every other process, and they all remember it. A process then
 * tells the next two, its witnesses, how far its journal has got, and answers a write only when one
 * of them knows of it. After a restart it needs both to accept it, as either may be that one.
 */
public final class Admission implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Admission.class);
  private static final int VERSION = 1;
  private static final String FILE = "identity.json";
  private static final String TOGETHER = " processes, together ";
  private static final int WITNESSES = 2;
  static final long RETRY_MS = 200;
  private static final int ROUNDS_PER_NOTICE = 50;

  private record Identity(int version, String disk, int process, String layout, boolean joined) {}

  private final Group group;
  private final Disk disk;
  private final Path file;
  private final Identity identity;
  private final Group.Call<Witness.Claim, Witness.Verdict> judge;
  private final Reports reports = new Reports();
  private final CompletableFuture<Void> admitted = new CompletableFuture<>();
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  private volatile boolean contradicted;

  public Admission(Group group, Disk disk, Path folder) throws IOException {
    this.group = group;
    this.disk = disk;
    this.file = folder.resolve(FILE);
    String layout = group.size() == 1 ? "1" : group.size() + TOGETHER + group.layout().together();
    if (!Files.exists(file)) {
      save(new Identity(VERSION, UUID.randomUUID().toString(), group.self(), layout, false));
    }
    identity = Json.read(Files.readAllBytes(file), Identity.class);
    if (identity.version() != VERSION) {
      throw new IOException(folder + " has the unknown format " + identity.version());
    }
    if (identity.process() != group.self() || !identity.layout().equals(layout)) {
      throw new IOException(
          "%s belongs to process %d of %s, not to process %d of %s"
              .formatted(folder, identity.process(), identity.layout(), group.self(), layout));
    }
    Witness witness = new Witness(folder, layout);
    judge =
        group.define(
            "judge",
            Witness.Claim.class,
            Witness.Verdict.class,
            claim -> Futures.callOn(threads, () -> witness.judge(claim)));
  }

  /** Which folders are kept together, if this is the disk of one of several processes. */
  public static Optional<Pattern> recordedTogether(Path folder) throws IOException {
    Path file = folder.resolve(FILE);
    if (!Files.exists(file)) {
      return Optional.empty();
    }
    String[] layout =
        Json.read(Files.readAllBytes(file), Identity.class).layout().split(TOGETHER, 2);
    return layout.length < 2 ? Optional.empty() : Optional.of(Pattern.compile(layout[1]));
  }

  /** Completes when the process may serve, and fails if it never may. */
  public CompletableFuture<Void> start() {
    threads.execute(
        () -> {
          try {
            join();
            disk.accept(group.size() > 1 ? reports : _ -> {});
            next(WITNESSES).forEach(witness -> threads.execute(() -> report(witness)));
            admitted.complete(null);
          } catch (IOException e) {
            admitted.completeExceptionally(e);
          } catch (InterruptedException e) {
            admitted.cancel(false);
          }
        });
    return admitted;
  }

  public boolean isAdmitted() {
    return admitted.state() == CompletableFuture.State.SUCCESS && !contradicted;
  }

  /** Fails unless the process may serve. */
  public CompletableFuture<Void> check() {
    return isAdmitted() ? admitted : CompletableFuture.failedFuture(notAdmitted());
  }

  public S3Error notAdmitted() {
    return S3Error.unavailable("The other processes have not accepted this one's disk.");
  }

  @Override
  public void close() {
    threads.shutdownNow();
    threads.close();
  }

  private void join() throws IOException, InterruptedException {
    List<Integer> waiting = next(identity.joined() ? WITNESSES : group.size());

    for (int round = 1; ; round++) {
      waiting = silent(waiting, disk.sequence(), false);
      if (waiting.isEmpty()) {
        break;
      }
      if (round % ROUNDS_PER_NOTICE == 0) {
        LOG.warn("Waiting for processes {} to vouch for this disk", waiting);
      }
      Thread.sleep(RETRY_MS);
    }
    save(new Identity(VERSION, identity.disk(), identity.process(), identity.layout(), true));
  }

  private void report(int witness) {
    try {
      reports.inform(sequence -> silent(List.of(witness), sequence, true).isEmpty());
    } catch (IOException e) {
      contradicted = true;
      LOG.error("{}", e.getMessage());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Puts this disk's claim to some processes, and returns those that did not answer. */
  private List<Integer> silent(List<Integer> processes, long sequence, boolean serving)
      throws IOException, InterruptedException {
    Witness.Claim claim =
        new Witness.Claim(group.self(), identity.disk(), sequence, identity.layout(), serving);
    Map<Integer, CompletableFuture<Witness.Verdict>> verdicts = new TreeMap<>();
    processes.forEach(process -> verdicts.put(process, group.ask(process, judge, claim)));
    List<Integer> silent = new ArrayList<>();
    for (var verdict : verdicts.entrySet()) {
      try {
        String objection = verdict.getValue().get().objection();
        if (objection != null) {
          throw new IOException(
              "Refusing to serve. Process " + verdict.getKey() + " says that " + objection);
        }
      } catch (ExecutionException e) {
        silent.add(verdict.getKey());
      }
    }
    return silent;
  }

  private List<Integer> next(int count) {
    return IntStream.rangeClosed(1, Math.min(count, group.size() - 1))
        .mapToObj(step -> (group.self() + step) % group.size())
        .toList();
  }

  private void save(Identity saved) throws IOException {
    DurableFiles.replace(file, Json.write(saved));
  }
}
