package dev.firth.cli;

import dev.firth.cluster.follow.RestoreRecorder;
import dev.firth.runtime.Futures;
import dev.firth.runtime.Loop;
import dev.firth.server.auth.Policy;
import dev.firth.server.net.Threads;
import dev.firth.store.Storage;
import dev.firth.store.s3.S3Store;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code firth mark-restored}. */
@Command(
    name = "mark-restored",
    description =
        "Tells nodes of a restore that kept the objects' times, as from a snapshot of the store's disks.",
    footer = {
      "",
      "Nodes notice by themselves a backup that was copied back. Run this before any starts:",
      "  firth mark-restored --store s3://lake/firth"
    })
final class MarkRestoredCommand implements Callable<Integer> {
  @Mixin PrefixOptions prefix = new PrefixOptions();

  @Override
  public Integer call() {
    prefix.store.followEnvironment(System.getenv());
    try (Threads threads = new Threads();
        S3Store store = new S3Store(prefix.settings(), threads.store())) {
      Loop loop = threads.protocol();
      Futures.enter(loop, new RestoreRecorder(loop, new Storage(loop, store))::mark).join();
    }
    System.out.println("Marked " + prefix.location + " as restored. Start the nodes now.");
    System.out.println(
        "Nodes that use tokens will admit no clients at first. " + Policy.AFTER_RESTORE);
    return 0;
  }
}
