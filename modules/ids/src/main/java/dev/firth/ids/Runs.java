package dev.firth.ids;

import java.util.List;

/** One bucket's runs of one kind, as a merge sees them. */
interface Runs {
  List<SortedRun> runs();

  boolean closed();

  /** Puts a merge's output in the place of its inputs. */
  void merged(List<SortedRun> inputs, SortedRun output);
}
