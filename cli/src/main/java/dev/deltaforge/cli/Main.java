package dev.deltaforge.cli;

import dev.deltaforge.cli.cluster.ClusterCommand;
import dev.deltaforge.cli.cluster.NodeCommand;
import dev.deltaforge.cli.command.CompletionCommand;
import dev.deltaforge.cli.command.GenerateCommand;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** Finds the command that was asked for, and runs it. */
@Command(
    name = "deltaforge",
    description = "Incremental map-reduce: exact results at a cost that follows the change.",
    version = "DeltaForge 0.1.0",
    mixinStandardHelpOptions = true,
    synopsisSubcommandLabel = "COMMAND",
    footer = "%nNew here? Try: deltaforge demo")
public final class Main {
  /** In the order that help lists them. */
  private static final List<Class<?>> COMMANDS =
      List.of(
          // One to a line.
          GenerateCommand.class, ClusterCommand.class, NodeCommand.class, CompletionCommand.class);

  private Main() {}

  public static void main(String[] args) {
    // Not System.out, which would hide a closed pipe or a full disk.
    System.exit(run(new FileOutputStream(FileDescriptor.out), System.err, args));
  }

  /** Runs one command, and returns its exit code. */
  public static int run(OutputStream out, OutputStream err, String... args) {
    CommandLine line = new CommandLine(new Main());
    commandsFor(args).forEach(line::addSubcommand);
    line.setOut(new PrintWriter(out, true, StandardCharsets.UTF_8))
        .setErr(new PrintWriter(err, true, StandardCharsets.UTF_8))
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setUsageHelpWidth(100)
        .setParameterExceptionHandler(Failures::ofUsage)
        .setExecutionExceptionHandler(Failures::ofCommand);
    return line.execute(args);
  }

  /** Describing a command is slow in a cold JVM, so only those that can matter are described. */
  private static List<Class<?>> commandsFor(String... args) {
    for (Class<?> command : COMMANDS) {
      boolean asked =
          args.length > 0 && command.getAnnotation(Command.class).name().equals(args[0]);
      if (asked && command != CompletionCommand.class) {
        return List.of(command);
      }
    }
    return COMMANDS;
  }
}
