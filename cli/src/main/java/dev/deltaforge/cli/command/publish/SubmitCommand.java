package dev.deltaforge.cli.command.publish;

import dev.deltaforge.cli.command.WorkCommand;
import dev.deltaforge.cli.terminal.ProgressLine;
import dev.deltaforge.cli.terminal.Words;
import dev.deltaforge.client.Service;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.protocol.Submitted;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "submit",
    header = "Accept files or folders as one batch.",
    description = "A batch is accepted whole or not at all, and once accepted it is never lost.")
public final class SubmitCommand extends WorkCommand {
  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "PATH",
      description =
          "JSON Lines (plain, .gz or .zst), WARC or Parquet, or folders of those, here or at "
              + "hdfs://... Those in the store's inbox are taken over, not copied.")
  List<String> paths;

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
          "Accept a snapshot that deletes most of the input, or pages whose fetch failed; "
              + "or changes with revisit records of another URL.")
  boolean confirmed;

  @Override
  protected int call(Service service) {
    Submitted accepted;
    try (ProgressLine progress = new ProgressLine(err())) {
      progress.show("Reading the batch");
      accepted = service.submit(submission(), paths);
    }
    String text =
        accepted.duplicate()
            ? "This batch was accepted before, as input version %s. Nothing changed."
            : "Accepted as input version %s.";
    String skipped =
        accepted.skipped() == 0
            ? ""
            : " Skipped "
                + Words.count(accepted.skipped(), "archive record")
                + " that held no usable page.";
    String revisits =
        accepted.otherUrlRevisits() == 0
            ? ""
            : " That includes "
                + Words.count(accepted.otherUrlRevisits(), "revisit record")
                + " that referred to another URL, so the kept pages may be out of date.";
    return report(accepted, () -> text.formatted(accepted.inputVersion()) + skipped + revisits);
  }

  private Submission submission() {
    Submission submission = Submission.fresh();
    submission = id == null ? submission : submission.withId(id);
    submission = input == null ? submission : submission.withInput(input);
    Submission.Kind kind = snapshot ? Submission.Kind.SNAPSHOT : Submission.Kind.CHANGES;
    return submission.withKind(confirmed ? kind.confirmed() : kind);
  }
}
