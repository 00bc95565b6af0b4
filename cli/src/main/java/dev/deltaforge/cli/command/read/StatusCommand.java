package dev.deltaforge.cli.command.read;

import dev.deltaforge.cli.access.Target;
import dev.deltaforge.cli.command.TargetCommand;
import dev.deltaforge.cli.text.RunText;
import dev.deltaforge.client.Status;
import picocli.CommandLine.Command;

@Command(name = "status", header = "Show the newest version, pending batches and the last failure.")
public final class StatusCommand extends TargetCommand {
  @Override
  protected int call(Target target) {
    Status status = target.status();
    return report(status, () -> RunText.of(status));
  }
}
