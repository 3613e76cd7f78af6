package dev.firth.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HelpTest {
  @ParameterizedTest
  @ValueSource(strings = {"--help", "dev --help", "serve -h", "table create --help", "help scan"})
  void theHelpHasNoPlaceholders(String line) {
    String[] args = line.split(" ", -1);
    StringWriter help = new StringWriter();

    int status = Main.commandLine(args).setOut(new PrintWriter(help)).execute(args);

    assertThat(status).isZero();
    assertThat(help.toString()).contains("-h, --help").doesNotContain("${");
  }
}
