package dev.deltaforge.cli.command.read;

import dev.deltaforge.cli.access.CommandService;
import dev.deltaforge.cli.command.RecordBudgetOption;
import dev.deltaforge.cli.command.WorkCommand;
import dev.deltaforge.cli.terminal.ProgressLine;
import dev.deltaforge.cli.text.ProgressDisplay;
import dev.deltaforge.cli.text.ReportText;
import dev.deltaforge.client.Service;
import dev.deltaforge.protocol.Verification;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "verify",
    header = "Compute a version again from its input, and compare.",
    description = {
      "It also reads the logs, batch ids, jars and pending batches that a restore would need.",
      "Exits with 1 if they differ, or if a file is damaged."
    })
public final class VerifyCommand extends WorkCommand {
  @Option(names = "--version", paramLabel = "N", description = "Default: the newest.")
  Long version;

  @Option(
      names = "--scratch",
      paramLabel = "DIR",
      description = "A folder with room for a whole run's shuffle. Default: the temporary folder.")
  Path scratch;

  @Mixin RecordBudgetOption recordBudget;

  @Override
  protected Optional<Duration> recordBudget() {
    return recordBudget.budget();
  }

  @Override
  protected int call(Service service) {
    if (scratch != null) {
      require(Files.isDirectory(scratch), "%s is no folder.".formatted(scratch));
      require(
          service instanceof CommandService local && local.useScratch(scratch),
          "Servers and clusters use their own disks. Name a store, and leave out --spark.");
    }
    long number = orNewest(version, service);
    Verification found;
    try (ProgressLine progress = new ProgressLine(err())) {
      progress.show("Computing version " + number + " from scratch");
      found = service.verify(number, new ProgressDisplay(progress, "Verifying"));
    }
    report(found, () -> ReportText.of(found));
    return found.ok() ? DONE : FAILED;
  }
}
