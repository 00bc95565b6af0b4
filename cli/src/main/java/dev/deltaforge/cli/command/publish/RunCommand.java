package dev.deltaforge.cli.command.publish;

import dev.deltaforge.cli.access.CommandService;
import dev.deltaforge.cli.command.KeepOption;
import dev.deltaforge.cli.command.PoisonOptions;
import dev.deltaforge.cli.command.RecordBudgetOption;
import dev.deltaforge.cli.command.WorkCommand;
import dev.deltaforge.cli.terminal.ProgressLine;
import dev.deltaforge.cli.text.ProgressDisplay;
import dev.deltaforge.cli.text.RunText;
import dev.deltaforge.client.Service;
import dev.deltaforge.errors.DeltaForgeException;
import dev.deltaforge.lifecycle.quarantine.PoisonPolicy;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.store.RetentionOptions;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "run",
    header = "Publish a version that reflects every batch accepted so far.",
    description = "On a store it then cleans up. Servers do that by themselves.")
public final class RunCommand extends WorkCommand {
  /** The modes that one can ask for. */
  enum Asked {
    AUTO,
    INCREMENTAL,
    FULL
  }

  @Option(
      names = "--mode",
      paramLabel = "auto|incremental|full",
      description = "Default: auto, which takes the cheaper.")
  Asked mode = Asked.AUTO;

  @Option(names = "--steps", description = "Also show each step's rows and time.")
  boolean steps;

  @Mixin KeepOption keep;

  @Mixin RecordBudgetOption recordBudget;
  @Mixin PoisonOptions poison;

  @Override
  protected Optional<PoisonPolicy> poisonPolicy() {
    return poison.givenPolicy();
  }

  @Override
  protected Optional<Duration> recordBudget() {
    return recordBudget.budget();
  }

  @Override
  protected int call(Service service) {
    RetentionOptions retention = keep.retention();
    RunReport run;
    try (ProgressLine line = new ProgressLine(err())) {
      run = service.run(Mode.valueOf(mode.name()), new ProgressDisplay(line, "Running"));
    }
    report(run, () -> text(run));
    if (service instanceof CommandService store) {
      store.cleanAfterRun(retention);
    } else if (!retention.equals(RetentionOptions.NONE)) {
      cleanThroughServers(service, retention);
    }
    return DONE;
  }

  /** The version is published, so a failure here does not fail the command. */
  private void cleanThroughServers(Service service, RetentionOptions retention) {
    try {
      service.clean(retention.versions(), retention.age());
    } catch (DeltaForgeException e) {
      warn(List.of("The servers did not clean up as asked. " + e.getMessage()));
    }
  }

  private String text(RunReport run) {
    return RunText.of(run) + (steps ? "\n" + RunText.steps(run) : "");
  }
}
