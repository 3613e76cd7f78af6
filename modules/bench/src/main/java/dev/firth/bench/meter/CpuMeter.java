package dev.firth.bench.meter;

import dev.firth.bench.RunClock;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * The CPU and memory of some processes, as the operating system counts them. A process that has
 * ended keeps its last sample. Threads and memory are known only where there is a {@code /proc}.
 */
public final class CpuMeter {
  private static final double TICKS_PER_S = 100;
  private static final long LAST_LOOK_MICROS = 200_000;

  private final Supplier<List<Long>> pids;
  private final Map<Long, Duration> cpuOfProcess = new HashMap<>();
  private final Map<Path, ThreadCpu> cpuOfThread = new HashMap<>();
  private long peakKb;

  private record ThreadCpu(String name, double userS, double kernelS, double starvedS) {}

  /**
   * CPU seconds, or cores.
   *
   * @param starved what threads spent ready to run, with no core free for them
   * @param byThread by name, without its number
   */
  public record Usage(double total, double kernel, double starved, Map<String, Double> byThread) {
    public static final Usage NONE = new Usage(0, 0, 0, Map.of());

    public Usage plus(Usage other) {
      Map<String, Double> threads = new TreeMap<>(byThread);
      other.byThread.forEach((name, used) -> threads.merge(name, used, Double::sum));
      return new Usage(
          total + other.total, kernel + other.kernel, starved + other.starved, threads);
    }

    /** Cores, over the time since an earlier reading. */
    public Usage coresSince(Usage start, double elapsedS) {
      Map<String, Double> threads = new TreeMap<>();
      byThread.forEach(
          (name, s) -> threads.put(name, (s - start.byThread.getOrDefault(name, 0.0)) / elapsedS));
      return new Usage(
          (total - start.total) / elapsedS,
          (kernel - start.kernel) / elapsedS,
          (starved - start.starved) / elapsedS,
          threads);
    }
  }

  public CpuMeter(Supplier<List<Long>> pids) {
    this.pids = pids;
  }

  /** Waits out the time from 0 to the end, and returns the cores that this process used in it. */
  public static Usage ownCores(RunClock clock, long end) throws InterruptedException {
    CpuMeter own = new CpuMeter(() -> List.of(ProcessHandle.current().pid()));
    clock.sleepUntil(0);
    Usage start = own.read();
    // The generators' threads end with the load, and would be missing from the last reading.
    clock.sleepUntil(end - LAST_LOOK_MICROS);
    own.read();
    clock.sleepUntil(end);
    return own.read().coresSince(start, end / 1e6);
  }

  /** CPU seconds so far. */
  public synchronized Usage read() {
    for (long pid : pids.get()) {
      ProcessHandle.of(pid)
          .flatMap(process -> process.info().totalCpuDuration())
          .ifPresent(cpu -> cpuOfProcess.put(pid, cpu));
      sampleProc(Path.of("/proc", Long.toString(pid)));
    }
    Map<String, Double> byThread = new HashMap<>();
    cpuOfThread.values().forEach(t -> byThread.merge(t.name, t.userS + t.kernelS, Double::sum));
    return new Usage(
        cpuOfProcess.values().stream().mapToDouble(cpu -> cpu.toMillis() / 1e3).sum(),
        cpuOfThread.values().stream().mapToDouble(ThreadCpu::kernelS).sum(),
        cpuOfThread.values().stream().mapToDouble(ThreadCpu::starvedS).sum(),
        byThread);
  }

  /** The most resident memory that any one of the processes has had. */
  public synchronized double peakMb() {
    return peakKb * 1024 / 1e6;
  }

  private void sampleProc(Path process) {
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(process.resolve("task"))) {
      for (String line : Files.readAllLines(process.resolve("status"))) {
        if (line.startsWith("VmHWM:")) {
          peakKb = Math.max(peakKb, Long.parseLong(line.replaceAll("\\D", "")));
        }
      }
      threads.forEach(this::sampleThread);
    } catch (IOException | DirectoryIteratorException _) {
      // The process has ended, or this is not Linux.
    }
  }

  private void sampleThread(Path thread) {
    try {
      String stat = Files.readString(thread.resolve("stat"));
      int nameEnd = stat.lastIndexOf(')');
      String name = stat.substring(stat.indexOf('(') + 1, nameEnd).replaceAll("[-#\\d ]+$", "");
      String[] fields = stat.substring(nameEnd + 2).split(" ", -1);
      double userS = Long.parseLong(fields[11]) / TICKS_PER_S;
      double kernelS = Long.parseLong(fields[12]) / TICKS_PER_S;
      String[] scheduling = Files.readString(thread.resolve("schedstat")).split(" ", -1);
      cpuOfThread.put(
          thread, new ThreadCpu(name, userS, kernelS, Long.parseLong(scheduling[1]) / 1e9));
    } catch (IOException _) {
      // The thread has ended.
    }
  }
}
