package dev.deltaforge.cli.command;

import dev.deltaforge.cli.access.Target;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import picocli.CommandLine.Parameters;

/** A command whose first argument is a store, or its servers. */
public abstract class TargetCommand extends Subcommand {
  @Parameters(
      index = "0",
      paramLabel = "TARGET",
      description = "A store (a folder, or hdfs://...), or servers' URLs joined by commas.")
  String targetName;

  @Override
  public final Integer call() throws IOException {
    try (Target target = Target.open(targetName, sparkUrl(), recordBudget())) {
      return call(target);
    }
  }

  protected abstract int call(Target target) throws IOException;

  Optional<String> sparkUrl() {
    return Optional.empty();
  }

  protected Optional<Duration> recordBudget() {
    return Optional.empty();
  }

  /** Returns the version that was asked for, or else the newest. */
  protected static long orNewest(Long version, Target target) {
    return version != null ? version : target.status().version();
  }
}
