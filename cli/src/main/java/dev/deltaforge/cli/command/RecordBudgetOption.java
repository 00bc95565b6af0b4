package dev.deltaforge.cli.command;

import dev.deltaforge.server.schedule.Durations;
import java.time.Duration;
import java.util.Optional;
import picocli.CommandLine.Option;

/** Says how much CPU time the job's maps may spend on one input record. */
public final class RecordBudgetOption {
  public static final String NAME = "--record-budget";

  @Option(
      names = NAME,
      paramLabel = "TIME",
      description = "The most CPU time that the maps may take for one record. Default: 20s.")
  private String text;

  /** Returns the budget, if one was given. */
  public Optional<Duration> budget() {
    if (text == null) {
      return Optional.empty();
    }
    Optional<Duration> budget = Durations.parse(text).filter(time -> time.toSeconds() >= 1);
    Subcommand.require(budget.isPresent(), NAME + " must be at least 1s, such as 45s or 10m.");
    return budget;
  }
}
