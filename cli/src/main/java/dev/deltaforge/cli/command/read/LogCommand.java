package dev.deltaforge.cli.command.read;

import dev.deltaforge.cli.command.TargetCommand;
import dev.deltaforge.cli.terminal.Words;
import dev.deltaforge.client.Service;
import dev.deltaforge.protocol.RowLog;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "log",
    header = "Show each kept change of the rows under a key, with its batches and their files.")
public final class LogCommand extends TargetCommand {
  private static final int BATCHES_SHOWN = 10;
  private static final int FILES_SHOWN = 5;

  @Parameters(index = "1", paramLabel = "TABLE", description = "The name of an output table.")
  String table;

  @Parameters(
      index = "2..*",
      arity = "1..*",
      paramLabel = "KEY",
      description = "The key's fields, or its first ones.")
  List<String> key;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "Show the newest N changes. Default: ${DEFAULT-VALUE}.")
  int limit = 20;

  @Option(names = "--before", paramLabel = "N", description = "Only in versions below N.")
  long before = Long.MAX_VALUE;

  @Override
  protected int call(Service service) {
    require(1 <= limit && limit <= 100, "--limit must be from 1 to 100. Use --before for more.");
    require(before >= 1, "--before must be at least 1.");
    RowLog log = service.log(table, key, before, limit);
    return report(log, () -> text(log));
  }

  private static String text(RowLog log) {
    List<String> lines = new ArrayList<>();
    log.entries().forEach(entry -> describe(entry, lines));
    if (log.more()) {
      lines.add("For earlier changes, add --before " + (log.since() + 1));
    } else if (log.since() > 0) {
      lines.add("The store no longer has the changes up to version " + log.since() + ".");
    } else if (lines.isEmpty()) {
      lines.add("No version has had a row under that key.");
    }
    return lines.stream().map(Words::sanitize).collect(Collectors.joining("\n"));
  }

  private static void describe(RowLog.Entry entry, List<String> lines) {
    lines.add(
        "Version %d, %s".formatted(entry.version(), Words.ago(entry.published(), Instant.now())));
    if (entry.job() != null) {
      lines.add("  a new deployment of " + entry.job().split(" ", 2)[0]);
    }
    for (RowLog.Cause batch : entry.batches().stream().limit(BATCHES_SHOWN).toList()) {
      lines.add(
          "  batch "
              + batch.id()
              + (batch.files() == null ? "" : ": " + batch.files().text(FILES_SHOWN)));
    }
    if (entry.batchCount() > BATCHES_SHOWN) {
      lines.add("  and " + Words.number(entry.batchCount() - BATCHES_SHOWN) + " more batches");
    }
    entry.changes().forEach(it -> lines.add("  " + it.path("op").asText() + " " + it.path("row")));
    if (entry.moreChanges()) {
      lines.add("  and more rows: see `changes --to " + entry.version() + "`");
    }
  }
}
