package dev.firth.ids;

import dev.firth.runtime.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** One bucket's runs of one kind, as a merge sees them. */
interface Runs {
  List<SortedRun> runs();

  boolean closed();

  PackDamage damage();

  /** Makes a merge's read of a run, and stops the table if that finds the run damaged. */
  default <T> CompletableFuture<T> checked(SortedRun run, Supplier<CompletableFuture<T>> read) {
    BooleanSupplier needed =
        () -> !closed() && runs().stream().anyMatch(held -> held.name().equals(run.name()));
    CompletableFuture<T> result = read.get();
    Futures.on(result, _ -> {}, error -> damage().suspect(error, needed, read::get));
    return result;
  }

  /** Puts a merge's output in the place of its inputs. */
  void merged(List<SortedRun> inputs, SortedRun output);
}
