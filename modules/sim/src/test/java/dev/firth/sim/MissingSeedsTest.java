package dev.firth.sim;

import static org.assertj.core.api.Assertions.assertThatCode;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Seeds whose misses have not been traced. Each needs a story, as any change may redraw it. */
final class MissingSeedsTest {
  @Test
  @ExpectedToFail(
      value = "A row takes over 10 s while its owner cannot put files",
      withExceptions = AssertionError.class)
  void rowsAreVisibleInTimeThoughTheirOwnersPutsFail() {
    assertThatCode(() -> Seeds.forSafety(9_102_376)).doesNotThrowAnyException();
  }

  @Test
  @ExpectedToFail(
      value = "A write waits over 15 s after one node stutters and another is paused",
      withExceptions = AssertionError.class)
  void writesAreTakenInTimeAfterAStutterAndAPause() {
    assertThatCode(() -> Seeds.forSafety(9_104_054)).doesNotThrowAnyException();
  }
}
