package dev.deltaforge.cli.command;

import dev.deltaforge.cli.access.Target;
import dev.deltaforge.store.error.DeltaForgeException;
import dev.deltaforge.store.error.ErrorCode;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "pin",
    header = "Keep a version from clean-up for a while.",
    description = "Later versions are kept too. To keep it longer, pin it again.")
public final class PinCommand extends TargetCommand {
  private static final Map<Character, ChronoUnit> UNITS =
      Map.of(
          's', ChronoUnit.SECONDS,
          'm', ChronoUnit.MINUTES,
          'h', ChronoUnit.HOURS,
          'd', ChronoUnit.DAYS);

  @Option(names = "--version", paramLabel = "N", description = "Default: the newest.")
  Long version;

  @Option(
      names = "--for",
      paramLabel = "TIME",
      description = "Such as 30m, 12h or 7d. Servers grant at most 1d. Default: ${DEFAULT-VALUE}.")
  String time = "1h";

  record Pinned(long version, Instant until) {}

  @Override
  int call(Target target) {
    Duration lease = lease();
    Instant until = Instant.now().plus(lease).truncatedTo(ChronoUnit.SECONDS);
    long number = orNewest(version, target);
    target.pin(number, lease);
    return report(
        new Pinned(number, until), () -> "Version %s is kept until %s.".formatted(number, until));
  }

  private Duration lease() {
    if (!time.matches("[1-9]\\d{0,5}[smhd]")) {
      throw new DeltaForgeException(
          ErrorCode.BAD_USAGE, "'%s' is no length of time. Write 30m, 12h or 7d.".formatted(time));
    }
    int last = time.length() - 1;
    return Duration.of(Long.parseLong(time.substring(0, last)), UNITS.get(time.charAt(last)));
  }
}
