package dev.firth.imports;

import static java.util.Objects.requireNonNullElse;

import dev.firth.tables.commit.ImportRules;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What has been changed in an open import since its plan, so that it can go on with the parts that
 * it has. Parts and amendments may race, so only the commit's check of both is final.
 *
 * @param inputs in the place of the plan's, unless null
 * @param maxBadRows how many rows all the parts together may have set aside
 */
record Amendment(int format, @Nullable PinnedInputs inputs, long maxBadRows) implements Versioned {
  static final Amendment NONE = new Amendment(FORMAT, null, 0);

  @Nullable PinnedInputs inputsOf(Plan plan) {
    return inputs == null ? plan.inputs() : inputs;
  }

  /** A part that has been won with another input than it has now. */
  Optional<Integer> outdatedPart(Progress progress) {
    PinnedInputs planned = progress.plan().inputs();
    if (planned == null || planned.checksums() == null) {
      return Optional.empty();
    }
    PinnedInputs now = requireNonNullElse(inputs, planned);
    return progress.parts().entrySet().stream()
        .filter(
            won ->
                requireNonNullElse(won.getValue().inputChecksum(), planned.checksum(won.getKey()))
                    != now.checksum(won.getKey()))
        .map(Map.Entry::getKey)
        .findFirst();
  }

  /** Throws unless these parts may be committed. */
  void requireMetBy(Progress progress) {
    String id = progress.plan().id();
    Optional<Integer> outdated = outdatedPart(progress);
    if (outdated.isPresent()) {
      throw ImportRules.conflict(
          id,
          "part %d was done from an input that has since been amended. Abort it"
              .formatted(outdated.get()));
    }
    long badRows = progress.tally().sum(Tally.Count::badRows);
    if (badRows > maxBadRows) {
      throw ImportRules.conflict(
          id,
          "its parts have set %d bad row(s) aside, and %d are allowed. To allow them, amend its max_bad_rows (run firth import again with --max-bad-rows %1$d)"
              .formatted(badRows, maxBadRows));
    }
  }
}
