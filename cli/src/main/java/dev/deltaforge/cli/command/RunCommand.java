package dev.deltaforge.cli.command;

import dev.deltaforge.cli.access.Target;
import dev.deltaforge.cli.terminal.ProgressLine;
import dev.deltaforge.cli.text.RunText;
import dev.deltaforge.engine.report.Mode;
import dev.deltaforge.engine.report.Progress;
import dev.deltaforge.engine.report.RunReport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "run",
    header = "Publish a version that reflects every batch accepted so far.",
    description = "On a store it then cleans up. Servers do that by themselves.")
public final class RunCommand extends WorkCommand {
  enum Wish {
    AUTO,
    INCREMENTAL,
    FULL
  }

  @Option(
      names = "--mode",
      paramLabel = "auto|incremental|full",
      description = "Default: auto, which takes the cheaper.")
  Wish wish = Wish.AUTO;

  @Option(names = "--steps", description = "Also show each step's rows and time.")
  boolean steps;

  @Mixin Keep keep;

  @Override
  int call(Target target) {
    int versions = keep.versions();
    RunReport run;
    try (ProgressLine line = new ProgressLine(err())) {
      run = target.run(Mode.valueOf(wish.name()), shownOn(line, "Running"));
    }
    report(run, () -> RunText.of(run) + (steps ? "\n" + RunText.steps(run) : ""));
    target.tidy(versions);
    return DONE;
  }

  static Progress shownOn(ProgressLine line, String doing) {
    return (stage, stages, name) -> line.show(doing + ": " + name, (double) stage / stages);
  }
}
