package dev.firth.standin.group;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.firth.runtime.Json;
import dev.firth.standin.admin.Controls;
import dev.firth.standin.admin.Counts;
import dev.firth.standin.admin.Latency;
import dev.firth.standin.disk.Disk;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Answers the calls under {@code /_firth/}. A control applies to every process. */
public final class AdminApi {
  private final Group group;
  private final Group.Call<Boolean, Counts> counts;
  private final Group.Call<Controls.Faults, Boolean> faults;
  private final Group.Call<Latency, Boolean> latency;
  private final Group.Call<Long, Boolean> reserve;

  public AdminApi(Group group, Controls controls, Disk disk) {
    this.group = group;
    counts =
        group.define(
            "counts", Boolean.class, Counts.class, _ -> completedFuture(controls.counts()));
    faults = setter("faults", Controls.Faults.class, controls::setFaults);
    latency = setter("latency", Latency.class, controls::setLatency);
    reserve =
        group.define(
            "reserve",
            Long.class,
            Boolean.class,
            bytes -> disk.reserve(bytes / group.size()).thenApply(_ -> true));
  }

  public CompletableFuture<?> answer(String name, byte[] json) {
    return switch (name) {
      case "layout" -> completedFuture(group.layout());
      case "counts" -> group.askAll(counts, true).thenApply(Counts::sum);
      case "faults" -> setEverywhere(faults, json);
      case "latency" -> setEverywhere(latency, json);
      case "reserve" -> setEverywhere(reserve, json);
      default -> group.answer(name, json);
    };
  }

  private <Q> CompletableFuture<Q> setEverywhere(Group.Call<Q, Boolean> call, byte[] json) {
    Q value = Json.readRequest(json, call.question());
    return group.askAll(call, value).thenApply(_ -> value);
  }

  private <Q> Group.Call<Q, Boolean> setter(String name, Class<Q> type, Consumer<Q> set) {
    return group.define(
        name,
        type,
        Boolean.class,
        value -> {
          set.accept(value);
          return completedFuture(true);
        });
  }
}
