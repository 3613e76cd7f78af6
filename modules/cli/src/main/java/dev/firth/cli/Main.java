package dev.firth.cli;

import dev.firth.local.FirthProcess;
import dev.firth.runtime.Futures;
import dev.firth.wire.FirthException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.bridge.SLF4JBridgeHandler;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The {@code firth} command. */
@Command(
    name = "firth",
    version = "firth 0.7.0",
    description = "Streams and bulk imports into Apache Iceberg tables on an object store.",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    usageHelpWidth = 100,
    scope = ScopeType.INHERIT,
    footer = "%nEvery option can also be set in the environment: --some-name as FIRTH_SOME_NAME.")
public final class Main {
  private static final List<Class<?>> COMMANDS =
      List.of(
          DemoCommand.class,
          DevCommand.class,
          ServeCommand.class,
          WriteCommand.class,
          ImportCommand.class,
          TableCommand.class,
          ScanCommand.class,
          TailCommand.class,
          EraseCommand.class,
          StatusCommand.class,
          DrainCommand.class,
          UpgradeCommand.class,
          MarkRestoredCommand.class,
          TokenCommand.class,
          RevokeCommand.class,
          LimitCommand.class,
          StoreCommand.class,
          BenchCommand.class,
          CommandLine.HelpCommand.class);

  private Main() {}

  public static void main(String[] args) {
    FirthProcess.dieWithParent();
    Optional<String> damage = ProcessText.damage(args);
    if (damage.isPresent()) {
      System.err.println("firth: " + damage.get());
      System.exit(CommandLine.ExitCode.USAGE);
    }
    joinLogs();
    StandardOutput output = StandardOutput.install();
    int status = commandLine(args).execute(args);
    Optional<String> loss = output.loss();
    loss.ifPresent(reason -> System.err.println("firth: cannot write the output: " + reason));
    System.exit(status == 0 && loss.isPresent() ? CommandLine.ExitCode.SOFTWARE : status);
  }

  /** One line for each event. gRPC would print a stack trace for every abrupt disconnection. */
  static void joinLogs() {
    SLF4JBridgeHandler.removeHandlersForRootLogger();
    SLF4JBridgeHandler.install();
  }

  /** Reading a command's options is slow, so if the arguments name one the others are left out. */
  static CommandLine commandLine(String... args) {
    String first = args.length == 0 || args[0].equals("help") ? "" : args[0];
    List<Class<?>> named =
        COMMANDS.stream().filter(c -> c.getAnnotation(Command.class).name().equals(first)).toList();
    CommandLine firth = new CommandLine(new Main());
    (named.isEmpty() ? COMMANDS : named).forEach(firth::addSubcommand);
    return firth
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setInterpolateVariables(false)
        .setExecutionStrategy(Main::execute)
        .setDefaultValueProvider(argument -> fromEnvironment(argument, args))
        .setParameterExceptionHandler(Main::explainUsage)
        .setExecutionExceptionHandler(Main::explainFailure);
  }

  /** Values are parsed as they are given. Only the help, which comes after, has placeholders. */
  private static int execute(ParseResult parsed) {
    parsed.commandSpec().commandLine().setInterpolateVariables(true);
    return new CommandLine.RunLast().execute(parsed);
  }

  private static @Nullable String fromEnvironment(ArgSpec argument, String[] args) {
    if (!(argument instanceof OptionSpec option) || option.usageHelp() || option.versionHelp()) {
      return null;
    }
    // A switch that is given takes the opposite of its default, so it must have none.
    if (!Collections.disjoint(List.of(option.names()), List.of(args))) {
      return null;
    }
    String name = option.longestName().replaceFirst("^-+", "").replace('-', '_');
    String value = System.getenv("FIRTH_" + name.toUpperCase(Locale.ROOT));
    return value == null || value.isEmpty() ? null : value;
  }

  private static int explainUsage(ParameterException error, String[] args) {
    CommandLine command = error.getCommandLine();
    command.getErr().println("firth: " + error.getMessage());
    command.getErr().println("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
    return CommandLine.ExitCode.USAGE;
  }

  /** What a user can put right takes one line. Anything else is a bug, and keeps its trace. */
  private static int explainFailure(Exception error, CommandLine command, ParseResult parsed) {
    Throwable cause = Futures.cause(error);
    if (cause instanceof UncheckedIOException unchecked && unchecked.getCause() != null) {
      cause = unchecked.getCause();
    }
    switch (cause) {
      case NoSuchFileException e -> command.getErr().println("firth: no such file: " + e.getFile());
      case FirthException _, IOException _, IllegalArgumentException _ ->
          command
              .getErr()
              .println("firth: " + (cause.getMessage() == null ? cause : cause.getMessage()));
      default -> cause.printStackTrace(command.getErr());
    }
    return cause instanceof IllegalArgumentException
        ? CommandLine.ExitCode.USAGE
        : CommandLine.ExitCode.SOFTWARE;
  }
}
