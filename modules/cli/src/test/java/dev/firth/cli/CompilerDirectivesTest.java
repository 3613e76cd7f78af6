package dev.firth.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import javax.management.JMException;
import org.junit.jupiter.api.Test;

class CompilerDirectivesTest {
  @Test
  void theJvmTakesTheExceptionsFirstAndThenTheExclusions() throws JMException {
    CompilerDirectives.install();
    String printed = CompilerDirectives.command("compilerDirectivesPrint");
    CompilerDirectives.command("compilerDirectivesClear");

    assertThat(printed)
        .containsSubsequence(
            "dev/firth/tables/manifest/",
            "c2 directives",
            "Enable:true Exclude:false",
            "dev/firth/cluster/recovery/",
            "c2 directives",
            "Enable:true Exclude:true");
  }

  /** A pattern that a renaming has left behind would match nothing, and nobody would notice. */
  @Test
  void everyPrefixOutsideTheJdkNamesAClassOrAPackage() {
    ClassLoader loader = getClass().getClassLoader();

    assertThat(
            Stream.concat(
                    CompilerDirectives.SELDOM_RUN.stream(), CompilerDirectives.EXCEPTIONS.stream())
                .filter(prefix -> prefix.matches("(dev|org|com/fasterxml)/.*")))
        .allMatch(name -> loader.getResource(name.endsWith("/") ? name : name + ".class") != null);
  }
}
