package dev.deltaforge.cli.command;

import dev.deltaforge.server.schedule.Durations;
import dev.deltaforge.store.RetentionOptions;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalInt;
import picocli.CommandLine.Option;

/** Says how much history clean-up leaves. */
public final class KeepOption {
  @Option(
      names = "--keep",
      paramLabel = "N",
      description =
          "Keep the last N versions, and any that are pinned. Default: what `serve` was last told, or 48.")
  private Integer versions;

  @Option(
      names = "--keep-for",
      paramLabel = "TIME",
      description =
          "Also keep each version for this long after the next replaces it, such as 2h. Default: what `serve` was last told, or 1h if neither option was ever given.")
  private String age;

  public RetentionOptions retention() {
    return new RetentionOptions(versions(), age());
  }

  /** Returns the minimum age, if one was given. */
  public Optional<Duration> age() {
    if (age == null) {
      return Optional.empty();
    }
    Optional<Duration> parsed = age.equals("0") ? Optional.of(Duration.ZERO) : Durations.parse(age);
    Subcommand.require(parsed.isPresent(), "--keep-for takes a time such as 30m or 7d, or 0.");
    return parsed;
  }

  public OptionalInt versions() {
    Subcommand.require(versions == null || versions >= 1, "--keep must be at least 1.");
    return versions == null ? OptionalInt.empty() : OptionalInt.of(versions);
  }
}
