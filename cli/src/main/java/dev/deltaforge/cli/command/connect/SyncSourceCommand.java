package dev.deltaforge.cli.command.connect;

import dev.deltaforge.cli.command.WorkCommand;
import dev.deltaforge.cli.text.ConnectorText;
import dev.deltaforge.client.Service;
import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.protocol.ConnectorStatus;
import dev.deltaforge.protocol.Resume;
import dev.deltaforge.protocol.SyncRequest;
import dev.deltaforge.protocol.SyncRequest.Consent;
import java.util.ArrayList;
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

  @Option(names = "--replay", description = "Take again what a rollback undid, as one batch.")
  boolean replay;

  @Option(names = "--skip", description = "Go on without what a rollback undid.")
  boolean skip;

  @Option(
      names = "--reload",
      description = "Take everything again, as one batch. A table then replaces the whole input.")
  boolean reload;

  @Option(
      names = "--confirm",
      paramLabel = "WHAT",
      description =
          "What the source has asked for. `missing` goes on without what is gone, `overwrite` may undo newer records, `reset-order` forgets an ordered input's deletes, and `changed` replays or skips the files that have changed or are repeats.")
  List<String> confirmed = new ArrayList<>();

  @Option(
      names = "--corrected",
      paramLabel = "FILE",
      description =
          "In a replay or reload, take this file as it is now, in its old place. Give its path within the folder.")
  List<String> corrected = new ArrayList<>();

  @Override
  protected int call(Service service) {
    var request =
        new SyncRequest(
            Resume.of(this::isGiven), confirmed.stream().map(Consent::of).toList(), corrected);
    ConnectorStatus status = service.syncConnector(ConnectorSpec.Kind.SOURCE, name, request);
    return report(status, () -> ConnectorText.of(List.of(status), List.of()));
  }

  private boolean isGiven(Resume choice) {
    return switch (choice) {
      case NONE -> false;
      case REPLAY -> replay;
      case SKIP -> skip;
      case RELOAD -> reload;
    };
  }
}
