package dev.deltaforge.cli.command.operate;

import dev.deltaforge.cli.command.KeepOption;
import dev.deltaforge.cli.command.TargetCommand;
import dev.deltaforge.cli.terminal.Words;
import dev.deltaforge.client.Service;
import dev.deltaforge.protocol.CleanUp;
import dev.deltaforge.protocol.ConsumerStatus;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "clean",
    header = "Expire old versions, and delete the files that nothing needs.",
    description = "Safe beside runs and readers. It also happens after each run.")
public final class CleanCommand extends TargetCommand {
  @Mixin KeepOption keep;

  @Override
  protected int call(Service service) {
    CleanUp done = service.clean(keep.versions(), keep.age());
    return report(
        done,
        () ->
            "Expired %s and deleted %s. The oldest kept version is %s.%s"
                .formatted(
                    Words.count(done.versionsExpired(), "version"),
                    Words.count(done.pathsDeleted(), "path"),
                    done.oldestKept(),
                    whoLagsAt(done.oldestKept(), service)));
  }

  private static String whoLagsAt(long version, Service service) {
    return service.consumers().stream()
        .filter(it -> it.version() == version && it.lagVersions() > 0)
        .map(ConsumerStatus::name)
        .map(
            "\nThe sink or consumer '%s' lags there, and keeps it until it catches up, passes its limit or is removed."
                ::formatted)
        .collect(Collectors.joining());
  }
}
