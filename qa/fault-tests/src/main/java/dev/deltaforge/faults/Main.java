package dev.deltaforge.faults;

import dev.deltaforge.faults.campaign.LongRun;
import dev.deltaforge.faults.check.Report;
import dev.deltaforge.faults.history.Clock;
import dev.deltaforge.faults.history.Event.Struck;
import dev.deltaforge.faults.history.History;
import dev.deltaforge.faults.load.Pages;
import dev.deltaforge.faults.product.Cli;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;

/** The commands of {@code fault-tests.jar}. Each exits with 0 only if every promise held. */
@Command(
    name = "fault-tests",
    subcommands = {LoadCommand.class, FullRunsCommand.class},
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    scope = ScopeType.INHERIT)
public final class Main {
  enum Target {
    CLUSTER,
    LOCAL
  }

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new Main()).setCaseInsensitiveEnumValuesAllowed(true).execute(arguments));
  }

  @Command(description = "Check a recorded history again.")
  int check(
      @Parameters(paramLabel = "HISTORY") Path file,
      @Option(
              names = "--faults",
              paramLabel = "FILE",
              description =
                  "Faults made from outside, one a line: START END KIND VICTIM, in Unix seconds.")
          Path faults)
      throws IOException {
    List<String> lines = faults == null ? List.of() : Files.readAllLines(faults);
    List<Struck> struck = lines.stream().filter(line -> !line.isBlank()).map(Main::fault).toList();
    return verdict(Report.of(History.read(file).with(struck)));
  }

  @Command(description = "Start a deployment, and strike it under load. Run it through long-run.")
  int strike(
      @Parameters(paramLabel = "cluster|local") Target target,
      @Parameters(paramLabel = "HOME", description = "The distribution.") Path home,
      @Parameters(paramLabel = "DIR", description = "For data, logs and the history.") Path folder,
      @Option(names = "--minutes", paramLabel = "N", defaultValue = "20") double minutes,
      @Option(names = "--seed", paramLabel = "N", defaultValue = "1") long seed,
      @Option(names = "--overlap", paramLabel = "N", defaultValue = "1") int overlap,
      @Option(
              names = "--repairs",
              description = "Also roll back, quarantine, cancel and send a poison page.")
          boolean repairs,
      @Option(names = "--only", paramLabel = "REGEX", defaultValue = "") Pattern only,
      @Option(names = "--pages", paramLabel = "small|mixed|noisy|looped", defaultValue = "small")
          Pages pages,
      @Option(
              names = "--admin-tasks",
              description = "Also send snapshots, pin, back up and deploy.")
          boolean adminTasks,
      @Option(names = "--set", paramLabel = "NAME=VALUE", description = "As for cluster up.")
          List<String> settings)
      throws IOException {
    Duration length = Duration.ofSeconds((long) (minutes * 60));
    LongRun run =
        new LongRun(
            Cli.in(home),
            folder.toAbsolutePath(),
            seed,
            length,
            overlap,
            only,
            adminTasks,
            repairs,
            pages);
    return verdict(
        target == Target.CLUSTER
            ? run.onCluster(settings == null ? List.of() : settings)
            : run.onLocalStore());
  }

  private static Struck fault(String line) {
    String[] words = line.strip().split("\\s+", 4);
    return new Struck(words[2], words[3], microseconds(words[0]), microseconds(words[1]));
  }

  private static long microseconds(String seconds) {
    return (long) (Double.parseDouble(seconds) * Clock.SECOND_US);
  }

  static int verdict(Report report) {
    System.out.print(report);
    return report.passed() ? 0 : 1;
  }
}
