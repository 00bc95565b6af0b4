package dev.deltaforge.cli;

import dev.deltaforge.cli.access.ProcessSetUp;
import dev.deltaforge.cli.command.CompletionCommand;
import dev.deltaforge.cli.command.cluster.ClusterCommand;
import dev.deltaforge.cli.command.cluster.NodeCommand;
import dev.deltaforge.cli.command.connect.ConsumersCommand;
import dev.deltaforge.cli.command.connect.SinkCommand;
import dev.deltaforge.cli.command.connect.SourceCommand;
import dev.deltaforge.cli.command.operate.BackupCommand;
import dev.deltaforge.cli.command.operate.CancelCommand;
import dev.deltaforge.cli.command.operate.CleanCommand;
import dev.deltaforge.cli.command.operate.DeployCommand;
import dev.deltaforge.cli.command.operate.IngestCommand;
import dev.deltaforge.cli.command.operate.InitCommand;
import dev.deltaforge.cli.command.operate.PinCommand;
import dev.deltaforge.cli.command.operate.RepairCommand;
import dev.deltaforge.cli.command.operate.RestoreCommand;
import dev.deltaforge.cli.command.operate.ServeCommand;
import dev.deltaforge.cli.command.publish.ApproveCommand;
import dev.deltaforge.cli.command.publish.RollbackCommand;
import dev.deltaforge.cli.command.publish.RunCommand;
import dev.deltaforge.cli.command.publish.SubmitCommand;
import dev.deltaforge.cli.command.quarantine.QuarantineCommand;
import dev.deltaforge.cli.command.quarantine.QuarantinedCommand;
import dev.deltaforge.cli.command.quarantine.ReleaseCommand;
import dev.deltaforge.cli.command.read.BatchesCommand;
import dev.deltaforge.cli.command.read.ChangesCommand;
import dev.deltaforge.cli.command.read.DeploymentsCommand;
import dev.deltaforge.cli.command.read.ExplainCommand;
import dev.deltaforge.cli.command.read.ExportCommand;
import dev.deltaforge.cli.command.read.GetCommand;
import dev.deltaforge.cli.command.read.HistoryCommand;
import dev.deltaforge.cli.command.read.LogCommand;
import dev.deltaforge.cli.command.read.SchemaCommand;
import dev.deltaforge.cli.command.read.StatusCommand;
import dev.deltaforge.cli.command.read.VerifyCommand;
import dev.deltaforge.cli.command.sample.DemoCommand;
import dev.deltaforge.cli.command.sample.GenerateCommand;
import dev.deltaforge.cli.command.sample.NewProjectCommand;
import dev.deltaforge.cli.terminal.Output;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.errors.Product;
import dev.deltaforge.store.metadata.VersionHighWaterMark;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** Finds the command that was asked for, and runs it. */
@Command(
    name = "deltaforge",
    description = "Incremental map-reduce: exact results at a cost that follows the change.",
    version = "DeltaForge " + Product.RELEASE,
    mixinStandardHelpOptions = true,
    synopsisSubcommandLabel = "COMMAND",
    footer = "%nNew here? Try: deltaforge demo")
public final class Main {
  /** In the order that help lists them. */
  static final List<Class<?>> COMMANDS =
      List.of(
          DemoCommand.class,
          NewProjectCommand.class,
          InitCommand.class,
          SubmitCommand.class,
          RunCommand.class,
          CancelCommand.class,
          StatusCommand.class,
          HistoryCommand.class,
          LogCommand.class,
          BatchesCommand.class,
          RollbackCommand.class,
          ApproveCommand.class,
          GetCommand.class,
          ChangesCommand.class,
          SchemaCommand.class,
          ExportCommand.class,
          SourceCommand.class,
          SinkCommand.class,
          ConsumersCommand.class,
          VerifyCommand.class,
          ExplainCommand.class,
          QuarantineCommand.class,
          QuarantinedCommand.class,
          ReleaseCommand.class,
          DeployCommand.class,
          DeploymentsCommand.class,
          PinCommand.class,
          CleanCommand.class,
          BackupCommand.class,
          RepairCommand.class,
          RestoreCommand.class,
          GenerateCommand.class,
          ServeCommand.class,
          IngestCommand.class,
          ClusterCommand.class,
          NodeCommand.class,
          CompletionCommand.class);

  private static final List<String> LOAD_A_JOB =
      List.of("demo", "init", "submit", "run", "export", "verify", "explain", "deploy", "serve");

  private Main() {}

  public static void main(String[] args) {
    startGuardFor(args);
    ProcessSetUp.separateJobOutput();
    VersionHighWaterMark.keepInHome();
    System.exit(run(Output.standard(), Output.standardError(), args));
  }

  /**
   * Installing the guard discards the JVM's compiled code, which costs least while there is none. A
   * command that this overlooks installs the guard as it loads its job (journal/guard.md).
   */
  private static void startGuardFor(String[] args) {
    boolean loadsJob = args.length > 0 && LOAD_A_JOB.contains(args[0]);
    for (String word : args) {
      loadsJob &=
          !word.startsWith("http://")
              && !word.startsWith("https://")
              && !word.equals("--help")
              && !word.equals("-h");
    }
    if (loadsJob) {
      ProcessSetUp.startGuard();
    }
  }

  static int run(Output out, Output err, String... args) {
    if (args.length > 0 && args[0].equals("help")) {
      Stream<String> topic = Stream.of(args).skip(1);
      return run(out, err, Stream.concat(topic, Stream.of("--help")).toArray(String[]::new));
    }
    CommandLine line = new CommandLine(new Main());
    commandsFor(args).forEach(line::addSubcommand);
    line.setOut(out)
        .setErr(err)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        // Otherwise any argument that starts with -h would ask for help, and exit with 0.
        .setPosixClusteredShortOptionsAllowed(false)
        .setUsageHelpWidth(100)
        .setParameterExceptionHandler(FailureHandler::ofUsage)
        .setExecutionExceptionHandler(FailureHandler::ofCommand);
    try {
      Arguments.checkDecoded(args);
      int code = line.execute(args);
      return out.checkError() ? FailureHandler.ofOutput(err) : code;
    } catch (DeltaForgeException | OutOfMemoryError | LinkageError e) {
      return FailureHandler.ofAny(e, err, List.of(args));
    }
  }

  /**
   * Picocli's reflection over a command is slow in a cold JVM, so it gets only the one that was
   * asked for, where there is one.
   */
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
