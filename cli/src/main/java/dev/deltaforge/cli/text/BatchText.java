package dev.deltaforge.cli.text;

import dev.deltaforge.cli.terminal.TextTable;
import dev.deltaforge.cli.terminal.Words;
import dev.deltaforge.protocol.BatchList;
import dev.deltaforge.protocol.BatchSummary;
import dev.deltaforge.protocol.RolledBack;
import java.time.Instant;
import java.util.Objects;

/** The text for the results of {@code batches} and {@code rollback}. */
public final class BatchText {
  private BatchText() {}

  public static String of(BatchList list) {
    boolean hasFiles = list.batches().stream().anyMatch(it -> it.files() != null);
    TextTable table =
        new TextTable(
            ">batch",
            "id",
            "kind",
            "input",
            ">lines",
            "received",
            "state",
            hasFiles ? "files" : "");
    Instant now = Instant.now();
    for (BatchSummary batch : list.batches()) {
      table.add(
          batch.inputVersion(),
          batch.id(),
          batch.kind() + (batch.toVersion() == null ? "" : " to version " + batch.toVersion()),
          Objects.requireNonNullElse(batch.input(), "(all)"),
          Objects.requireNonNullElse(batch.lines(), ""),
          batch.received() == null ? "" : Words.ago(batch.received(), now),
          state(batch),
          batch.files() == null ? "" : batch.files().text(1));
    }
    long earlier = list.total() - list.batches().size();
    if (earlier == 0) {
      return table.toString();
    }
    long last = list.batches().get(list.batches().size() - 1).inputVersion();
    return "%s  and %s earlier: see `batches --before %d`"
        .formatted(table, Words.number(earlier), last);
  }

  public static String of(RolledBack rollback) {
    String accepted =
        rollback.duplicate()
            ? "This rollback to version %d was accepted before, as input version %d. Nothing changed."
            : "Accepted a rollback to version %d as input version %d. The next run publishes it.";
    BatchList undone = rollback.undone();
    return accepted.formatted(rollback.toVersion(), rollback.inputVersion())
        + (undone.total() == 0
            ? "\nIt undoes no batch."
            : "\nIt undoes " + Words.count(undone.total(), "batch") + ":\n" + of(undone));
  }

  private static String state(BatchSummary batch) {
    if (batch.pending()) {
      return "pending";
    }
    return batch.version() == null ? "published" : "published in version " + batch.version();
  }
}
