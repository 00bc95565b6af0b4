package dev.deltaforge.cli.demo;

import static dev.deltaforge.cli.terminal.Words.count;
import static dev.deltaforge.cli.terminal.Words.seconds;

import dev.deltaforge.cli.terminal.ProgressLine;
import dev.deltaforge.cli.terminal.TextTable;
import dev.deltaforge.cli.terminal.Words;
import dev.deltaforge.cli.text.ProgressDisplay;
import dev.deltaforge.cli.text.ReportText;
import dev.deltaforge.client.Service;
import dev.deltaforge.corpus.Batch;
import dev.deltaforge.corpus.Compression;
import dev.deltaforge.corpus.Corpus;
import dev.deltaforge.corpus.Load;
import dev.deltaforge.corpus.Shard;
import dev.deltaforge.protocol.Mode;
import dev.deltaforge.protocol.Progress;
import dev.deltaforge.protocol.RunReport;
import dev.deltaforge.protocol.Submission;
import dev.deltaforge.protocol.Verification;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;

/** Builds a web index in an empty store, refreshes it, and tells the story as it goes. */
public final class Demo {
  /** The folders beside the store that the demo writes its crawls to. */
  public static final List<String> CRAWLS = List.of("crawl", "day-1", "day-2", "day-3");

  private static final int FILES = 8;

  private final Service service;
  private final Path folder;
  private final PrintWriter story;
  private final ProgressLine progress;

  /**
   * How it went.
   *
   * @param refreshCost of the second refresh, from the start of its submission until its version
   *     was published
   * @param scratchCost of computing that version from the kept input. Like the refresh, the JVM by
   *     then has done that once, so both are equally warm
   */
  public record Outcome(
      String folder,
      RunReport build,
      RunReport refresh,
      Cost refreshCost,
      Cost scratchCost,
      boolean verified) {}

  /** The service works on the store {@code store} in {@code folder}, where the crawls go too. */
  public Demo(Service service, Path folder, PrintWriter story, ProgressLine progress) {
    this.service = service;
    this.folder = folder;
    this.story = story;
    this.progress = progress;
  }

  public Outcome play(Corpus first) throws IOException {
    tell("1. Crawl", crawl(first));

    Cost start = Cost.soFar();
    RunReport build = publish("crawl", "Building");
    tell("2. Build the index", published(build, Cost.since(start)));

    write(first.then(Load.DAY), "day-1");
    RunReport before = publish("day-1", "Refreshing");
    Corpus second = first.then(Load.DAY).then(Load.DAY);
    Batch.Size day = write(second, "day-2");
    start = Cost.soFar();
    RunReport refresh = publish("day-2", "Refreshing again");
    Cost refreshCost = Cost.since(start);
    tell(
        "3. Two days pass, and each changes 2% of the web",
        "On the second, %s came, went or changed.\n%s"
            .formatted(count(day.changed(), "page"), published(refresh, refreshCost)));

    RefreshSummary summary = RefreshSummary.between(service, before.version(), refresh.version());
    tell("4. What moved", (summary.tables() + "\n" + summary.domains()).indent(-2));

    progress.show("Computing everything again from scratch");
    start = Cost.soFar();
    Verification found = service.verify(refresh.version(), Progress.IGNORED);
    Cost scratchCost = Cost.since(start);
    tell(
        "5. Is it exact?",
        found.ok()
            ? "Yes. Computed again from scratch, all %s have the same digests."
                .formatted(count(found.tables().size(), "table"))
            : ReportText.of(found));
    tell("6. What the refresh saved", saving(refresh, refreshCost, scratchCost));

    write(second.then(Load.DAY), "day-3");
    tell("Your turn", nextSteps(summary.topMover()));
    return new Outcome(folder.toString(), build, refresh, refreshCost, scratchCost, found.ok());
  }

  private String crawl(Corpus corpus) {
    Batch.Size size = write(corpus, "crawl");
    return "Generated %s with links between them: %s of HTML."
        .formatted(count(size.lines(), "page"), Words.bytes(size.bytes()));
  }

  private Batch.Size write(Corpus corpus, String name) {
    progress.show("Generating " + name);
    return corpus.lastBatch().writeFiles(folder.resolve(name), Shard.ALL, FILES, Compression.ZST);
  }

  private RunReport publish(String batch, String doing) {
    progress.show("Submitting " + batch);
    service.submit(Submission.fresh().withId(batch), List.of(folder.resolve(batch).toString()));
    return service.run(Mode.AUTO, new ProgressDisplay(progress, doing));
  }

  private static String published(RunReport run, Cost cost) {
    return "Published version %s in %s. The run was %s: %s."
        .formatted(run.version(), seconds(cost.wallS()), run.mode(), run.reason());
  }

  private static String saving(RunReport refresh, Cost cost, Cost scratch) {
    return new TextTable("", ">pages", ">time", ">CPU")
            .add(
                "from scratch",
                refresh.records(),
                seconds(scratch.wallS()),
                seconds(scratch.cpuS()))
            .add("refresh", refresh.changedRecords(), seconds(cost.wallS()), seconds(cost.cpuS()))
            .add(
                "saved",
                percentSaved(refresh.changedRecords(), refresh.records()),
                percentSaved(cost.wallS(), scratch.wallS()),
                percentSaved(cost.cpuS(), scratch.cpuS()))
            .toString()
            .indent(-2)
        + "Each was timed on its second run. Only the refresh also uploads and saves.";
  }

  private static String percentSaved(double spent, double whole) {
    return spent < whole ? String.format(Locale.ROOT, "%.0f%%", 100 - 100 * spent / whole) : "none";
  }

  private String nextSteps(String domain) {
    return """
        STORE=%1$s/store
        %3$s get $STORE domains %2$s
        %3$s submit $STORE %1$s/day-3
        %3$s run $STORE
        %3$s changes $STORE pages | head
        %3$s serve $STORE    # the API, and a console in your browser
        """
        .formatted(folder, domain, System.getProperty("deltaforge.command", "deltaforge"));
  }

  private void tell(String heading, String text) {
    progress.close();
    story.println(heading);
    story.println(text.indent(3).replaceAll("(?m)^ +$", ""));
  }
}
