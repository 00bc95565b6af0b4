package dev.deltaforge.cli.command.publish;

import dev.deltaforge.cli.command.WorkCommand;
import dev.deltaforge.cli.terminal.ProgressLine;
import dev.deltaforge.cli.terminal.Words;
import dev.deltaforge.client.Client;
import dev.deltaforge.client.Service;
import dev.deltaforge.formats.convert.SkippedRecords;
import dev.deltaforge.formats.ingest.OpenFiles;
import dev.deltaforge.protocol.JointBatch;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.protocol.Submission.Kind;
import dev.deltaforge.protocol.Submission.Noise;
import dev.deltaforge.protocol.Submitted;
import dev.deltaforge.protocol.Submitted.LostPages;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "submit",
    header = "Accept files or folders as one batch.",
    description = "A batch is accepted whole or not at all, and once accepted it is never lost.")
public final class SubmitCommand extends WorkCommand {
  private static final int MOST_URLS = 100;

  @Parameters(
      index = "1..*",
      arity = "0..*",
      paramLabel = "PATH",
      description =
          "JSON Lines, CSV, TSV, WARC or Parquet (plain, .gz or .zst), or folders, here or at "
              + "hdfs://... or s3://... Those in the store's inbox are taken over, not copied.")
  List<String> paths = List.of();

  @Option(
      names = "--into",
      arity = "1..*",
      paramLabel = "INPUT=PATH",
      description =
          "In place of PATH: files for several inputs, which are accepted and published together.")
  List<String> into = List.of();

  @Option(
      names = "--snapshot-of",
      paramLabel = "INPUT",
      description = "As --snapshot, for only this input of --into.")
  List<String> replaced = List.of();

  @Option(
      names = "--id",
      paramLabel = "ID",
      description = "Makes it safe to repeat: the same id with the same lines changes nothing.")
  String id;

  @Option(names = "--input", paramLabel = "NAME", description = "Needed if the job has several.")
  String input;

  @Option(names = "--snapshot", description = "Also delete every record that it does not mention.")
  boolean snapshot;

  @Option(
      names = "--confirm",
      description =
          "Accept a snapshot that deletes most of the input, pages whose fetch failed, or quarantined records that an export left out.")
  boolean confirmed;

  @Option(
      names = "--reset-order",
      description =
          "Let a snapshot undo newer records, and forget all earlier order values and deletes.")
  boolean resetsOrder;

  @Option(
      names = "--skip-revisits",
      description =
          "Accept changes whose revisit records are of other pages than the store has, and list the URLs to fetch again.")
  boolean skipsRevisits;

  @Option(
      names = "--ignore-table-log",
      description =
          "Take these files of a Delta Lake, Hudi or Iceberg table or a streaming sink, since you know that they all count.")
  boolean ignoresTableLog;

  @Option(
      names = "--exact",
      description =
          "Store each line, even if the input's function makes the same of it as of the kept record. Use this to redact.")
  boolean isExact;

  @Override
  protected int call(Service service) {
    JointBatch batch = batch();
    Submitted accepted;
    try (ProgressLine progress = new ProgressLine(err())) {
      progress.show("Reading the batch");
      if (service instanceof Client) {
        OpenFiles.refuseAmong(batch.locations());
      }
      accepted = service.submit(batch);
    }
    String text =
        accepted.duplicate()
            ? "This batch was accepted before, as input version %s. Nothing changed."
            : "Accepted as input version %s.";
    if (accepted.lacksNewFields()) {
      err()
          .println(
              """
              Warning: the input has gained a field since this batch was accepted, so any values \
              that its lines have for it were not kept. To add them, submit this batch and then \
              each later one under a new id.""");
    }
    accepted.warnings().forEach(warning -> err().println("Warning: " + warning.text()));
    return report(
        accepted,
        () ->
            text.formatted(accepted.inputVersion())
                + noise(accepted)
                + skipped(accepted)
                + refetch(accepted));
  }

  private static String noise(Submitted accepted) {
    return accepted.noise() == 0
        ? ""
        : " %s differed from the store's only in noise."
            .formatted(Words.count(accepted.noise(), "record"));
  }

  private static String refetch(Submitted accepted) {
    long count = accepted.refetch().count();
    if (count == 0) {
      return "";
    }
    return "\nFetch %s again in full, since the store could not match a revisit record or 304 to its page:"
            .formatted(Words.count(count, "URL"))
        + accepted.refetch().urls().stream()
            .limit(MOST_URLS)
            .map(url -> "\n  " + SkippedRecords.printable(url))
            .collect(Collectors.joining())
        + (count > MOST_URLS ? "\n  and more, which `batches --refetch ID` lists." : "");
  }

  private static String skipped(Submitted accepted) {
    long lost = accepted.lost().stream().mapToLong(LostPages::records).sum();
    StringBuilder text = new StringBuilder();
    if (accepted.skipped() > lost) {
      text.append(
          " Skipped %s that held no new page, such as requests."
              .formatted(Words.count(accepted.skipped() - lost, "archive record")));
    }
    if (lost > 0) {
      text.append("\n%s could not be fetched or read:".formatted(Words.count(lost, "page")));
    }
    for (LostPages some : accepted.lost()) {
      text.append(
          "\n  %s: %,d, such as %s".formatted(some.reason(), some.records(), some.example()));
    }
    return text.toString();
  }

  private JointBatch batch() {
    require(
        snapshot || !replaced.isEmpty() || !(confirmed || resetsOrder),
        "--confirm and --reset-order go with --snapshot. Nothing was accepted.");
    require(
        paths.isEmpty() != into.isEmpty(),
        "Name the files either as PATH or with --into INPUT=PATH. Nothing was accepted.");
    require(
        input == null || into.isEmpty(),
        "--into names the inputs, so leave out --input. Nothing was accepted.");
    Map<String, List<String>> locations =
        into.isEmpty()
            ? Map.of(Objects.requireNonNullElse(input, Submission.UNNAMED_INPUT), paths)
            : JointBatch.locationsByInput(into);
    require(
        locations.keySet().containsAll(replaced),
        "--snapshot-of must name an input of --into. Nothing was accepted.");
    return new JointBatch(
        Objects.requireNonNullElse(id, Submission.fresh().id()),
        locations.entrySet().stream()
            .map(it -> new JointBatch.Share(it.getKey(), kindOf(it.getKey()), it.getValue()))
            .toList(),
        ignoresTableLog,
        isExact ? Noise.EXACT : Noise.IGNORED);
  }

  private Kind kindOf(String name) {
    if (snapshot || replaced.contains(name)) {
      Kind kind = resetsOrder ? Kind.RESET : Kind.SNAPSHOT;
      return confirmed ? kind.confirmed() : kind;
    }
    return skipsRevisits ? Kind.CHANGES_SKIPPING_REVISITS : Kind.CHANGES;
  }
}
