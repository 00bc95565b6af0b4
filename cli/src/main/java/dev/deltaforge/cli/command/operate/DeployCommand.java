package dev.deltaforge.cli.command.operate;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.deltaforge.cli.command.Subcommand;
import dev.deltaforge.cli.terminal.ProgressLine;
import dev.deltaforge.cli.text.BackfillText;
import dev.deltaforge.cli.text.ProgressDisplay;
import dev.deltaforge.cli.text.RunText;
import dev.deltaforge.engine.job.JobCode;
import dev.deltaforge.errors.PoisonRecordException;
import dev.deltaforge.lifecycle.backfill.BackfillReport;
import dev.deltaforge.lifecycle.deploy.Deployer;
import dev.deltaforge.lifecycle.deploy.JobSpec;
import dev.deltaforge.protocol.Hold;
import dev.deltaforge.store.Store;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "deploy",
    header = "Give a store other code to run.",
    description =
        "The old job goes on publishing until a server, or else the next run, has backfilled the steps that the change can affect.")
public final class DeployCommand extends Subcommand {
  @Option(
      names = "--pipeline",
      paramLabel = "NAME",
      description =
          "A built-in job, such as webindex or wordcount, or a class in JAR. Default: the live job's.")
  Optional<String> named;

  @Mixin JobOptions job;

  @Option(
      names = "--dry-run",
      description =
          "Deploy nothing. Show which steps would be backfilled, why, and at about what cost.")
  boolean dryRun;

  @Option(
      names = "--keep-answers",
      paramLabel = "MAP",
      description =
          "A costly map whose saved answers are still right, although its function may have changed.")
  List<String> keptAnswers = List.of();

  @Option(
      names = "--reread",
      paramLabel = "INPUT",
      description =
          "An input whose function may change, although the store has kept only the fetches that the live function could tell apart.")
  List<String> reread = List.of();

  @Option(
      names = "--hold",
      description =
          "Build the job, but let it go live only after `approve`. Until then, `changes --to candidate` shows its rows.")
  boolean holds;

  @Option(
      names = "--wait",
      description =
          "Return once the job is live or held, and fail if its build does. Without a server, a local store is built here.")
  boolean waits;

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Deployed(String pipeline, boolean changed, Hold hold) {}

  @Override
  public Integer call() {
    try (Store store = Store.open(job.storage())) {
      JobSpec spec = job.bundle.compiled(named);
      String pipeline = job.bundle.jobOf(named).orElseGet(() -> Deployer.livePipeline(store, spec));
      Deployer deployer =
          Deployer.following(store, pipeline, spec)
              .keepingAnswersOf(keptAnswers)
              .rereading(reread)
              .holding(holds);
      if (dryRun) {
        BackfillReport plan = deployer.preview(store);
        return report(plan, () -> BackfillText.of(plan));
      }
      JobCode code = deployer.deployTo(store);
      boolean changed = !code.identity().equals(store.head().job());
      String name = job.bundle.sql().map(Object::toString).orElse(pipeline);
      if (waits && changed) {
        return await(store, code, name, deployer.number());
      }
      return report(
          new Deployed(code.className(), changed, null),
          () ->
              "Deployed %s. %s"
                  .formatted(
                      name,
                      changed
                          ? "A server will now build it, or else the next run. See: deltaforge status "
                              + job.store
                          : "It is the code that made the newest version."));
    }
  }

  private int await(Store store, JobCode code, String name, long number) {
    err().println("Waiting for the build of deployment " + number + ".");
    Optional<Hold> hold;
    try (ProgressLine line = new ProgressLine(err())) {
      hold =
          new DeploymentWait(store, job.store, number).await(new ProgressDisplay(line, "Building"));
    }
    report(
        new Deployed(code.className(), true, hold.orElse(null)),
        () ->
            hold.map(RunText::of)
                .map(
                    it ->
                        it.replace(
                            Hold.COMMAND,
                            Hold.COMMAND.replace(
                                "TARGET", PoisonRecordException.quoted(job.store))))
                .orElse("Deployed " + name + ", which is now live."));
    return hold.map(Hold::waitsOnlyForReview).orElse(true) ? DONE : FAILED;
  }
}
