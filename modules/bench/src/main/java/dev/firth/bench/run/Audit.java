package dev.firth.bench.run;

import static java.util.stream.Collectors.groupingBy;

import dev.firth.bench.Meeting;
import dev.firth.bench.Parallel;
import dev.firth.bench.RunClock;
import dev.firth.bench.Slice;
import dev.firth.bench.check.DataFileRef;
import dev.firth.bench.check.Figures;
import dev.firth.bench.check.FileFindings;
import dev.firth.bench.check.HeapShare;
import dev.firth.bench.check.Outcome;
import dev.firth.bench.check.Outcomes;
import dev.firth.bench.check.RunFacts;
import dev.firth.bench.check.ScanTask;
import dev.firth.bench.check.Scanner;
import dev.firth.bench.check.TableHistory;
import dev.firth.bench.check.TableJudge;
import dev.firth.bench.check.Violations;
import dev.firth.bench.model.Scenario;
import dev.firth.bench.model.TableModel;
import dev.firth.bench.watch.CatalogWatch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToIntFunction;
import org.apache.iceberg.io.FileIO;

/**
 * One shard's part in the check. Each table has one judge, which gets every client's outcomes for
 * it. Its data files are read by all the shards, so that one huge table is checked as fast as many.
 */
final class Audit {
  /** How long after the last answer readers wait for its rows, before they count as lost. */
  private static final long PATIENCE_MICROS = 30_000_000;

  private static final int TABLES_AT_ONCE = 32;

  private final Scenario scenario;
  private final Slice self;
  private final Meeting meeting;
  private final FileIO io;
  private final Violations violations;

  private record Watched(TableModel table, CatalogWatch.Result result) {}

  private record Listed(TableHistory history, String schema) {}

  Audit(Scenario scenario, Slice self, Meeting meeting, FileIO io, Violations violations) {
    this.scenario = scenario;
    this.self = self;
    this.meeting = meeting;
    this.io = io;
    this.violations = violations;
  }

  /** The tables that this shard watches and judges. */
  List<TableModel> tables() {
    return scenario.tables().stream().filter(table -> self.has(table.index())).toList();
  }

  /** Takes this shard's clients' outcomes, and returns its tables' figures by group. */
  Map<String, Figures> run(List<Outcomes> sent, CatalogWatch watch, RunClock clock)
      throws IOException, InterruptedException {
    RunFacts facts = meeting.await(Messages.FACTS, RunFacts.class);
    Map<Integer, List<Outcomes>> outcomes = toJudges("sent", sent, Outcomes::table, Outcomes.class);
    long deadline = clock.now() + PATIENCE_MICROS;
    List<Watched> watched =
        Parallel.map(
            tables(),
            Integer.MAX_VALUE,
            table -> {
              long rows = rowsDue(table, outcomes.getOrDefault(table.index(), List.of()), facts);
              return new Watched(table, watch.finish(table, rows, deadline));
            });
    meeting.post(Messages.WATCHED + "-" + self.index(), true);
    meeting.await(Messages.WATCHED, Boolean.class);

    List<Listed> listed = Parallel.map(watched, TABLES_AT_ONCE, this::list);
    Map<Integer, List<FileFindings>> findings = scan(listed);
    Map<String, Figures> groups = new ConcurrentHashMap<>();
    HeapShare heap = new HeapShare();
    Parallel.forEach(
        listed,
        each -> {
          TableModel table = each.history.table();
          List<FileFindings> files = findings.getOrDefault(table.index(), List.of());
          Figures figures =
              heap.with(
                  TableJudge.bytesFor(files),
                  () ->
                      new TableJudge(scenario, each.history, files, facts, violations)
                          .judge(outcomes.getOrDefault(table.index(), List.of())));
          groups.merge(table.group().name(), figures, Figures::add);
        });
    return groups;
  }

  /** The most rows that a table can end with. A write that was given up may be among them. */
  private long rowsDue(TableModel table, List<Outcomes> outcomes, RunFacts facts) {
    AtomicLong rows = new AtomicLong();
    for (Outcomes chunk : outcomes) {
      chunk.forEach(
          outcome -> {
            boolean unknown = outcome.result() == Outcome.Result.FAILED;
            int sent = unknown ? table.rows(outcome.write()) : outcome.rows();
            rows.addAndGet(outcome.resend() ? 0 : sent);
          });
    }
    scenario.importsInto(table).stream()
        .filter(load -> facts.importVersions().get(load.index()) >= 0)
        .forEach(load -> rows.addAndGet(load.rows()));
    return rows.get();
  }

  private Listed list(Watched watched) {
    return new Listed(
        new TableHistory(watched.table, watched.result.versions(), io, violations),
        watched.result.schema());
  }

  private Map<Integer, List<FileFindings>> scan(List<Listed> tables) {
    List<ScanTask> tasks = new ArrayList<>();
    for (Listed table : tables) {
      int index = table.history.table().index();
      table.history.files().stream()
          .collect(groupingBy(this::readerOf))
          .values()
          .forEach(files -> tasks.add(new ScanTask(index, table.schema, files)));
    }
    List<ScanTask> mine =
        meeting.shuffle("files", self, tasks, t -> readerOf(t.files().getFirst()), ScanTask.class);
    List<FileFindings> found = new Scanner(scenario, io, violations).scan(mine);
    return toJudges("rows", found, FileFindings::table, FileFindings.class);
  }

  private int readerOf(DataFileRef file) {
    return Math.floorMod(file.path().hashCode(), self.count());
  }

  private <T> Map<Integer, List<T>> toJudges(
      String step, List<T> items, ToIntFunction<T> table, Class<T> type) {
    return meeting
        .shuffle(step, self, items, item -> table.applyAsInt(item) % self.count(), type)
        .stream()
        .collect(groupingBy(table::applyAsInt));
  }
}
