package dev.deltaforge.cli.text;

import dev.deltaforge.cli.terminal.Words;
import dev.deltaforge.protocol.ConnectorSpec;
import dev.deltaforge.protocol.ConnectorStatus;
import dev.deltaforge.protocol.ConsumerStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** Says how connectors and consumers stand. */
public final class ConnectorText {
  private ConnectorText() {}

  /** Returns a line or two for each connector, and a line for each consumer that is no sink's. */
  public static String of(List<ConnectorStatus> connectors, List<ConsumerStatus> consumers) {
    var text = new StringBuilder();
    List<ConsumerStatus> others = new ArrayList<>(consumers);
    for (ConnectorStatus connector : connectors) {
      ConnectorSpec spec = connector.spec();
      text.append(
          "The %s '%s' (%s)".formatted(spec.kind(), spec.name(), Words.sanitize(spec.url())));
      if (connector.position() != null) {
        text.append(' ').append(position(connector.position()));
        others.removeIf(consumer -> consumer.name().equals(spec.name()));
      }
      ConnectorStatus.SourceState source = connector.source();
      if (source != null) {
        text.append(
            " is at %s, after %s"
                .formatted(
                    Words.sanitize(new TreeMap<>(source.position()).toString()),
                    source.batches() == 1 ? "1 batch" : source.batches() + " batches"));
      } else if (spec.kind() == ConnectorSpec.Kind.SOURCE) {
        text.append(" has taken nothing yet");
      }
      text.append(".\n");
      if (source != null && source.rolledBack()) {
        text.append(
            "  A rollback or a restore has paused it. `deltaforge source sync` resumes it, with --replay or --skip.\n");
      } else if (connector.paused()) {
        text.append(
            "  It is paused, since this store is a copy or has moved, or another has taken over. `deltaforge %s sync` resumes it here.\n"
                .formatted(spec.kind()));
      } else if (connector.failure() != null) {
        text.append(Words.indented("Its last try failed: " + connector.failure().message()));
      }
      if (connector.notices() != null) {
        connector
            .notices()
            .waiting()
            .forEach(it -> text.append("  Waiting: " + Words.sanitize(it) + "\n"));
        connector
            .notices()
            .warnings()
            .forEach(it -> text.append("  Warning: " + Words.sanitize(it) + "\n"));
      }
    }
    others.forEach(it -> text.append("The consumer '%s' %s.\n".formatted(it.name(), position(it))));
    return text.toString();
  }

  private static String position(ConsumerStatus consumer) {
    String has =
        consumer.version() == 0 ? "has no version yet" : "has version " + consumer.version();
    if (consumer.lagVersions() == 0) {
      return has + ", and is up to date";
    }
    return "%s, and lags by %s%s%s"
        .formatted(
            has,
            Words.count(consumer.lagVersions(), "version"),
            consumer.lagS() == null ? "" : " and " + Words.seconds(consumer.lagS()),
            consumer.expired()
                ? ". The store no longer has that version, so it must load all rows again"
                : "");
  }
}
