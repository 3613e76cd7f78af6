package dev.firth.bench.load;

import dev.firth.bench.RunClock;
import dev.firth.bench.Slice;
import dev.firth.bench.model.ColumnModel;
import dev.firth.bench.model.Scenario;
import dev.firth.bench.model.TableModel;
import dev.firth.bench.workload.Group;
import dev.firth.client.FirthClient;
import dev.firth.client.Rows;
import dev.firth.client.TableWriter;
import dev.firth.wire.RowWriter;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.IntFunction;

/**
 * One thread of open-loop load. It walks the whole run's schedule and sends the writes of its own
 * clients, so the rows do not depend on how many threads and processes share the work.
 */
final class Generator {
  /** Writes that are due this close together are sent together, to save on wake-ups. */
  private static final long TICK_MICROS = 4000;

  private final Scenario scenario;
  private final Slice connections;
  private final IntFunction<FirthClient> clients;
  private final RunClock clock;
  private final Sends sends;
  private final int[] writesOfWriter;
  private final PriorityQueue<Due> schedule =
      new PriorityQueue<>(Comparator.comparingLong(Due::at));

  private record Stream(TableModel table, String name, long writes, WriteEncoder encoder) {}

  /** A write's first send if {@code resendOf} is empty, and otherwise a repeat under that ID. */
  private record Due(long at, Stream stream, long write, int writer, String resendOf) {}

  Generator(
      Scenario scenario,
      Slice connections,
      IntFunction<FirthClient> clients,
      RunClock clock,
      Sends sends) {
    this.scenario = scenario;
    this.connections = connections;
    this.clients = clients;
    this.clock = clock;
    this.sends = sends;
    writesOfWriter = new int[scenario.writers()];
    RowWriter buffer = new RowWriter(1 << 16);
    byte[] scratch =
        ColumnModel.scratch(
            scenario.tables().stream().flatMap(t -> t.shape().columns().stream()).toList());
    for (TableModel table : scenario.tables()) {
      WriteEncoder encoder = new WriteEncoder(table, buffer, scratch);
      scheduleFrom(new Stream(table, table.name().toString(), table.writes(), encoder), 0);
    }
  }

  Void run() throws InterruptedException {
    long now = clock.now();
    for (Due due = schedule.poll(); due != null; due = schedule.poll()) {
      if (due.at > now) {
        now = clock.now();
        if (due.at > now) {
          clock.sleepUntil(Math.max(due.at, now + TICK_MICROS));
        }
      }
      if (due.resendOf.isEmpty()) {
        sendFirst(due);
        scheduleFrom(due.stream, due.write + 1);
      } else {
        send(due, due.resendOf);
      }
    }
    return null;
  }

  private void scheduleFrom(Stream stream, long first) {
    for (long write = first; write < stream.writes; write++) {
      int writer = stream.table.writer(write);
      if (connections.has(scenario.client(writer))) {
        schedule.add(new Due(stream.table.dueMicros(write), stream, write, writer, ""));
        return;
      }
    }
  }

  private void sendFirst(Due due) {
    TableModel table = due.stream.table;
    // A writer has one counter for all its tables, so each table sees numbers with gaps.
    String id =
        table.group().idForm() == Group.IdForm.UUID
            ? table.uuid(due.write).toString()
            : table.writerName(due.writer) + ":" + writesOfWriter[due.writer]++;
    long resendAfter = table.resendAfterMicros(due.write);
    if (send(due, id) && resendAfter >= 0) {
      long at = Math.min(due.at + resendAfter, scenario.endMicros());
      schedule.add(new Due(at, due.stream, due.write, due.writer, id));
    }
  }

  private boolean send(Due due, String id) {
    Stream stream = due.stream;
    boolean resend = !due.resendOf.isEmpty();
    if (!sends.admit(stream.table, due.write, resend)) {
      return false;
    }
    FirthClient client = clients.apply(scenario.client(due.writer));
    TableWriter writer = client.table(stream.name);
    Rows rows = Rows.encoded(writer.layout(), List.of(stream.encoder.encode(due.write)));
    sends.send(
        stream.table, due.write, resend, stream.encoder.userBytes(), () -> writer.write(id, rows));
    return true;
  }
}
