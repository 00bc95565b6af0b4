package dev.deltaforge.cli.command.read;

import dev.deltaforge.cli.access.Target;
import dev.deltaforge.cli.command.TargetCommand;
import dev.deltaforge.cli.text.ReportText;
import dev.deltaforge.engine.report.Explanation;
import picocli.CommandLine.Command;

@Command(
    name = "explain",
    header = "Show the job's steps, its hot keys, and what the next run does.")
public final class ExplainCommand extends TargetCommand {
  @Override
  protected int call(Target target) {
    Explanation explanation = target.explain();
    return report(explanation, () -> ReportText.of(explanation));
  }
}
