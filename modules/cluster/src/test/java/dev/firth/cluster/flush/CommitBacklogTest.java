package dev.firth.cluster.flush;

import static dev.firth.cluster.FlowLimits.BURST_COMMITS;
import static dev.firth.cluster.FlowLimits.COMMIT_MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.firth.cluster.Context;
import dev.firth.cluster.Fixtures;
import dev.firth.cluster.Fixtures.HoldingStore;
import dev.firth.cluster.log.LogWriter;
import dev.firth.cluster.log.Section;
import dev.firth.runtime.ManualLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** How many tables a node lets begin a flush, when each has next to no bytes. */
class CommitBacklogTest {
  private final ManualLoop loop = new ManualLoop(1);
  private final Context context = Fixtures.context(loop, new HoldingStore(loop), "writer");
  private final Backlog backlog =
      new Backlog(context, new LogWriter(context, () -> true, Section::release), () -> {});

  @Test
  void aNodeMayOweTheCommitsThatItHasLatelyMadeAndABurst() {
    List<Backlog.Account> first = beginAllThatMay();
    assertThat(first).hasSize(BURST_COMMITS).allMatch(table -> table.stopReason() == null);

    List<CompletableFuture<Void>> commits = first.stream().map(this::tick).toList();
    assertThat(beginAllThatMay()).isEmpty();

    commits.forEach(commit -> commit.complete(null));
    assertThat(beginAllThatMay()).hasSize(2 * BURST_COMMITS);
  }

  @Test
  void whileCommitsQueueOnlyTheBurstIsLeft() {
    beginAllThatMay().forEach(table -> tick(table).complete(null));
    List<Backlog.Account> second = beginAllThatMay();
    second.subList(0, BURST_COMMITS).forEach(table -> table.owe(-1));
    var _ = second.stream().skip(BURST_COMMITS).map(this::tick).toList();

    loop.advance(2 * COMMIT_MS);
    backlog.review(0);

    assertThat(beginAllThatMay()).isEmpty();
  }

  @Test
  void aFewTablesGoOnWhileTheirCommitsWaitForOtherNodes() {
    backlog.setBusy(1);
    List<Backlog.Account> tables = Stream.generate(backlog::openAccount).limit(4).toList();
    for (int ticks = 0; ticks < 3; ticks++) {
      tables.forEach(table -> table.owe(1));
      var _ = tables.stream().map(this::tick).toList();
      loop.advance(COMMIT_MS);
      backlog.review(0);
    }

    assertThat(tables).allMatch(table -> table.stopReason() == null);
  }

  @Test
  void aGrantThatIsNotUsedOwesNoCommit() {
    for (int i = 0; i < 2 * BURST_COMMITS; i++) {
      Backlog.Account table = backlog.openAccount();
      table.reserve(100);
      table.reserve(-100);
    }
    assertThat(beginAllThatMay()).hasSize(BURST_COMMITS);
  }

  private List<Backlog.Account> beginAllThatMay() {
    List<Backlog.Account> begun = new ArrayList<>();
    while (begun.size() < 10 * BURST_COMMITS && backlog.openAccount().stopReason() == null) {
      begun.add(backlog.openAccount());
      begun.getLast().owe(1);
    }
    return begun;
  }

  private CompletableFuture<Void> tick(Backlog.Account table) {
    CompletableFuture<Void> commit = new CompletableFuture<>();
    table.setFlushOpen(false);
    backlog.oweCommit(commit);
    return commit;
  }
}
