package dev.firth.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.firth.runtime.Json;
import java.util.function.Supplier;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Prints a command's result, for a person or for a program. */
final class Output {
  @Spec CommandSpec command = CommandSpec.create();

  @Option(names = "--json", description = "Print JSON.")
  boolean json;

  /** Text that others have chosen must not reach a terminal with control characters. */
  static String printable(String text) {
    return text.replaceAll("\\p{Cc}", " ");
  }

  void print(Object value, Supplier<String> text) {
    command
        .commandLine()
        .getOut()
        .println(json ? new String(Json.write(value), UTF_8) : text.get());
  }
}
