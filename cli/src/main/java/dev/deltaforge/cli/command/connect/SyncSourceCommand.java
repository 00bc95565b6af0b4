package dev.deltaforge.cli.command.connect;

import dev.deltaforge.cli.command.WorkCommand;
import dev.deltaforge.cli.text.ConnectorText;
import dev.deltaforge.client.Service;
import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.protocol.ConnectorStatus;
import dev.deltaforge.protocol.Resume;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "sync",
    header = "Accept all that a source has by now, and return.",
    description = "In a copied or restored store, this also lets the servers run the source again.")
final class SyncSourceCommand extends WorkCommand {
  @Parameters(index = "1", paramLabel = "NAME", description = "The source's name.")
  String name;

  @Option(names = "--replay", description = "Take again what a rollback undid.")
  boolean replay;

  @Option(names = "--skip", description = "Go on without what a rollback undid.")
  boolean skip;

  @Option(
      names = "--replay-changed",
      description =
          "Take the files that changed after they were taken, or that repeat a taken file.")
  boolean replayChanged;

  @Option(names = "--skip-changed", description = "Go on without those changes and repeats.")
  boolean skipChanged;

  @Option(
      names = "--reload",
      description =
          "Forget the position, and take everything again. A table then replaces the whole input.")
  boolean reload;

  @Option(
      names = "--replay-remaining",
      description = "Replay, without what --replay named as missing.")
  boolean replayRemaining;

  @Option(
      names = "--reload-remaining",
      description = "Reload, without what --reload named as missing.")
  boolean reloadRemaining;

  @Override
  protected int call(Service service) {
    ConnectorStatus status =
        service.syncConnector(ConnectorSpec.Kind.SOURCE, name, Resume.of(this::isGiven));
    return report(status, () -> ConnectorText.of(List.of(status), List.of()));
  }

  private boolean isGiven(Resume choice) {
    return switch (choice) {
      case NONE -> false;
      case REPLAY -> replay;
      case SKIP -> skip;
      case REPLAY_CHANGED -> replayChanged;
      case SKIP_CHANGED -> skipChanged;
      case RELOAD -> reload;
      case REPLAY_REMAINING -> replayRemaining;
      case RELOAD_REMAINING -> reloadRemaining;
    };
  }
}
